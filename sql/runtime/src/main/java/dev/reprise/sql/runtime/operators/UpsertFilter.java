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
 */
public record UpsertFilter<R extends Weighted<R>>(Predicate<R> test, boolean exact, StateTtl ttl) {
  /** Some results are {@link Weighted#IN_DOUBT}, and each output settles those for itself. */
  public <K> Flow<R> of(KeyedFlow<K, R> upserts, String name, Class<R> type) {
    return new ExpiringKeys<K, R, R, R, R, R>(
            Incoming.plain(upserts), Outgoing.plain(type), ttl, this::take)
        .process(name, type);
  }

  /** For a table that nothing else writes. */
  public static <R extends Weighted<R>> Flow<R> deletingInDoubt(Flow<R> rows, Class<R> type) {
    return rows.map(type, it -> it.weight() == Weighted.IN_DOUBT ? it.withWeight(-1) : it);
  }

  /** For a table in which the key may be another writer's. */
  public static <R extends Weighted<R>> Flow<R> sparingInDoubt(Flow<R> rows) {
    return rows.filter(it -> it.weight() != Weighted.IN_DOUBT);
  }

  /** For a table of which nobody has said either. */
  public static <R extends Weighted<R>> Flow<R> stoppingInDoubt(Flow<R> rows, String question) {
    return rows.filter(it -> {
      if (it.weight() == Weighted.IN_DOUBT) {
        throw new IllegalArgumentException(question);
      }
      return true;
    });
  }

  private void take(R change, KeyState<R> state, Emitter<R> out) {
    R held = state.get();
    if (UnseenRows.is(change.weight()) && change.weight() != Weighted.IN_DOUBT) {
      if (held == null && test.test(change)) {
        state.set(change);
      } else if (held == null && !exact) {
        state.set(change.withWeight(-1));
      }
    } else if (change.weight() > 0 && test.test(change)) {
      R row = state.set(change.withWeight(1));
      Weights.emit(out, row.equals(held) ? null : row);
    } else {
      Weights.emit(out, held == null ? deletionOfUnknown(change) : deletionOf(held));
      if (ttl.expires() || (change.weight() > 0 && !exact)) {
        state.set(change.withWeight(-1));
      } else {
        state.remove();
      }
    }
  }

  private @Nullable R deletionOf(R held) {
    return held.weight() == -1 ? null : held.withWeight(-1);
  }

  private @Nullable R deletionOfUnknown(R change) {
    if (change.weight() == -1) {
      return !exact || test.test(change) ? change : null;
    }
    return ttl.expires() || change.weight() != 1 ? change.withWeight(Weighted.IN_DOUBT) : null;
  }
}
