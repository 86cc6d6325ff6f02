package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyState;
import dev.reprise.api.StateField;
import java.util.Arrays;
import java.util.stream.Stream;

/**
 * The two ways in which a join's side may store its rows. An upgrade can change which one it uses,
 * so rows move from the other at their key's next row or timer.
 *
 * @param graceMillis how much later a row is due once it has moved to the dated ones
 */
record SideRows<R>(JoinedRows<R> plain, DatedRows<R> dated, boolean usesDated, long graceMillis) {
  JoinedRows<R> current() {
    return usesDated ? dated : plain;
  }

  StateField<?>[] fields() {
    return dated.ttl().expires()
        ? Stream.of(plain, dated)
            .flatMap(it -> Arrays.stream(it.fields()))
            .toArray(StateField<?>[]::new)
        : plain.fields();
  }

  /** Must precede each row of the key, on either side. */
  void adopt(KeyState<?> state) {
    JoinedRows<R> former = usesDated ? plain : dated;
    if (!dated.ttl().expires() || former.isEmpty(state)) {
      return;
    }
    if (usesDated) {
      dated.copyFrom(plain, graceMillis, state);
    } else {
      dated.copyTo(plain, state);
    }
    former.expire(state, Long.MAX_VALUE);
  }

  /** As {@link StateTtl.Sweep#remove}. */
  long expire(KeyState<?> state, long now) {
    adopt(state);
    return current().expire(state, now);
  }
}
