package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Weighted;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides each key of a table that several INSERTs update. It keeps each INSERT's row, shows the
 * newest, and deletes the key only when none is left. So it does not matter whether a row reaches
 * one INSERT before it leaves another.
 *
 * <p>It passes on a deletion if it has no row, since the table may have an earlier one.
 */
public final class MergedUpserts<R extends Weighted<R>> {
  private final Class<R> type;
  private final ToIntFunction<R> insertOf;
  private final @Nullable String question;
  private final StateField<ListState<R>> hidden;

  /**
   * @param question if given, a key that is {@link Weighted#IN_DOUBT} is not passed on. It fails
   *     unless another INSERT gives it a row, so the operator must be among {@link
   *     Scripted#settledAtBarriers}
   */
  public MergedUpserts(Class<R> type, ToIntFunction<R> insertOf, @Nullable String question) {
    this.type = type;
    this.insertOf = insertOf;
    this.question = question;
    hidden = StateField.list("hidden", type);
  }

  public <K> Flow<R> of(KeyedFlow<K, R> upserts, String name, StateTtl ttl) {
    return new ExpiringKeys<K, R, R, R, R, R>(
            Incoming.plain(upserts), Outgoing.plain(type), ttl, this::take)
        .keeping(List.of(hidden))
        .onTimer((_, _, _) -> {
          throw new IllegalArgumentException(question);
        })
        .process(name, type);
  }

  private void take(R change, KeyState<R> state, Emitter<R> out) {
    R shown = state.get();
    if (change.weight() == Weighted.UNSEEN_REPLACED) {
      return;
    } else if (shown == null && change.weight() == Weighted.IN_DOUBT && question != null) {
      state.wakeAt(Scripted.UNSETTLED);
      return;
    } else if (shown == null) {
      state.cancelWake();
      out.emit(change.weight() > 0 ? state.set(change.withWeight(1)) : change);
      return;
    }
    List<R> rows = new ArrayList<>();
    for (R row; (row = state.get(hidden).removeFirst()) != null; ) {
      rows.add(row);
    }
    rows.add(shown);
    int insert = insertOf.applyAsInt(change);
    if (change.weight() != Weighted.UNCHANGED
        || rows.stream().noneMatch(it -> insertOf.applyAsInt(it) == insert)) {
      rows.removeIf(it -> insertOf.applyAsInt(it) == insert);
      if (change.weight() > 0) {
        rows.add(change.withWeight(1));
      }
    }
    if (rows.isEmpty()) {
      state.remove();
      out.emit(change.withWeight(-1));
      return;
    }
    R newest = state.set(rows.removeLast());
    rows.forEach(state.get(hidden)::add);
    Weights.emit(out, newest.equals(shown) ? null : newest);
  }
}
