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
 * @param wholeDeletions whether a deletion has its whole row
 * @param notesFailures whether a key that fails gets a value, since its next change may not say
 *     what it replaces
 * @param repeats whether to give a row that passes again, as {@link Weighted#UNCHANGED}
 * @param ttl a row of a key that has no value may replace one that has expired
 */
public record UpsertFilter<R extends Weighted<R>>(
    Predicate<R> test,
    boolean wholeDeletions,
    boolean notesFailures,
    boolean repeats,
    StateTtl ttl) {
  /** Some results are {@link Weighted#IN_DOUBT}, and each output settles those for itself. */
  public <K> Flow<R> of(KeyedFlow<K, R> upserts, String name, Class<R> type) {
    return new ExpiringKeys<K, R, R, R, R, R>(
            Incoming.plain(upserts), Outgoing.plain(type), ttl, this::take)
        .process(name, type);
  }

  private void take(R change, KeyState<R> state, Emitter<R> out) {
    R held = state.get();
    int weight = change.weight();
    if (weight == Weighted.UNSEEN_REPLACED) {
      Weights.emit(out, test.test(change) ? null : change.withWeight(Weighted.IN_DOUBT));
    } else if (weight == Weighted.EARLIER_DELETED) {
      if (held == null || held.weight() != 1) {
        state.remove();
        out.emit(change.withWeight(-1));
      }
    } else if (weight == Weighted.UNSEEN_OLD || weight == Weighted.EARLIER_ROW) {
      // A row or a deletion follows, which decides.
      if ((held == null || held.weight() == -1) && test.test(change)) {
        state.set(change.withWeight(Weighted.UNSEEN_OLD));
      } else if (held == null && notesFailures) {
        state.set(change.withWeight(-1));
      }
    } else if (weight > 0 && test.test(change)) {
      R row = state.set(change.withWeight(1));
      if (!row.equals(held)) {
        out.emit(row);
      } else if (repeats) {
        out.emit(row.withWeight(Weighted.UNCHANGED));
      }
    } else {
      Weights.emit(out, held == null ? deletionOfUnknown(change) : deletionOf(held));
      if (notesFailures && (weight > 0 || ttl.expires())) {
        state.set(change.withWeight(-1));
      } else if (held != null) {
        state.remove();
      }
    }
  }

  private @Nullable R deletionOf(R held) {
    return held.weight() == -1 ? null : held.withWeight(-1);
  }

  private @Nullable R deletionOfUnknown(R change) {
    return switch (change.weight()) {
      case -1 -> !wholeDeletions || test.test(change) ? change : null;
      case Weighted.REPLACES_UNKNOWN, Weighted.IN_DOUBT -> change.withWeight(Weighted.IN_DOUBT);
      default -> ttl.expires() ? change.withWeight(Weighted.IN_DOUBT) : null;
    };
  }
}
