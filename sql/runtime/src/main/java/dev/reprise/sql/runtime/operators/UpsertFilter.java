package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.sql.runtime.Weighted;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Filters upserts. A row that fails the test deletes its key, if the output may have a row for it.
 *
 * <p>A key's value is the row that has passed. With the weight {@link Weighted#UNSEEN_OLD}, it is
 * an earlier row that would have passed. With -1, it says that the output has no row.
 *
 * @param exact whether each change has its whole old row, so that a key which fails needs no value
 * @param ttl a row of a key that has no value may replace one that has expired
 * @param deletesInDoubt whether to delete a key for a row that fails, if nothing says whether its
 *     old row passed. That is wrong if another INSERT may have written the key
 */
public record UpsertFilter<R extends Weighted<R>>(
    Predicate<R> test, boolean exact, StateTtl ttl, boolean deletesInDoubt) {
  public <K> Flow<R> of(KeyedFlow<K, R> upserts, String name, Class<R> type) {
    return new ExpiringKeys<K, R, R, R, R, R>(
            Incoming.plain(upserts), Outgoing.plain(type), ttl, this::take)
        .process(name, type);
  }

  private void take(R change, KeyState<R> state, Emitter<R> out) {
    R held = state.get();
    if (UnseenRows.is(change.weight())) {
      if (held == null && test.test(change)) {
        state.set(change);
      } else if (held == null && !exact) {
        state.set(change.withWeight(-1));
      }
    } else if (change.weight() > 0 && test.test(change)) {
      R row = state.set(change.withWeight(1));
      Weights.emit(out, row.equals(held) ? null : row);
    } else {
      if (mayBeShown(change, held)) {
        out.emit((held == null ? change : held).withWeight(-1));
      }
      if (ttl.expires() || (change.weight() > 0 && !exact)) {
        state.set(change.withWeight(-1));
      } else {
        state.remove();
      }
    }
  }

  private boolean mayBeShown(R change, @Nullable R held) {
    if (held != null) {
      return held.weight() != -1;
    } else if (change.weight() < 0) {
      return !exact || test.test(change);
    }
    return deletesInDoubt && (ttl.expires() || change.weight() == Weighted.REPLACES_UNKNOWN);
  }
}
