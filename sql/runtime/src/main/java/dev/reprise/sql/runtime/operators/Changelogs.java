package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.sql.runtime.Dates;
import dev.reprise.sql.runtime.Weighted;
import java.util.stream.Stream;

/** Converts between retractions, which repeat the old row, and upserts, which only name its key. */
public final class Changelogs {
  private Changelogs() {}

  /**
   * Turns upserts into retractions, by keeping each key's row. A row of weight 1 replaces that row,
   * and one of weight -1 deletes it, whatever its other columns hold. An unchanged row only renews
   * itself and its later copies.
   *
   * @param givesUnseen whether to give the retractions of {@link UnseenRows} too
   */
  public static <K, R extends Weighted<R>, D> Flow<D> normalize(
      KeyedFlow<K, R> upserts,
      String name,
      StateTtl ttl,
      Class<R> type,
      Outgoing<R, D> results,
      boolean givesUnseen) {
    if (results.dated() && !ttl.expires()) {
      return upserts.process(
          name,
          type,
          results.type(),
          (row, state, out) -> {
            if (!replace(row, state, givesUnseen, it -> out.emit(results.record().of(it, null)))) {
              out.emit(results.record().of(row.withWeight(1), Dates.REPEAT));
            }
          });
    }
    KeyedFlow.OnRecord<R, R, R> take =
        (row, state, out) -> {
          if (!replace(row, state, givesUnseen, out) && ttl.expires()) {
            state.set(row.withWeight(1));
          }
        };
    return new ExpiringKeys<>(Incoming.plain(upserts), results, ttl, take)
        .showing((row, _, out) -> out.emit(row.withWeight(1)))
        .process(name, type);
  }

  /** Returns false if the key already has this row. */
  private static <R extends Weighted<R>> boolean replace(
      R change, KeyState<R> state, boolean givesUnseen, Emitter<R> out) {
    R old = state.get();
    if (change.weight() > 0) {
      R row = change.withWeight(1);
      if (row.equals(old)) {
        return false;
      }
      Weights.emit(out, old == null ? null : old.withWeight(-1));
      out.emit(state.set(row));
      if (old == null && change.weight() == Weighted.REPLACES_UNKNOWN) {
        out.emit(row.withWeight(Weighted.UNSEEN_REPLACED));
      }
    } else if (old == null) {
      Weights.emit(out, givesUnseen ? UnseenRows.marked(change) : null);
    } else if (!UnseenRows.is(change.weight())) {
      state.remove();
      out.emit(old.withWeight(-1));
    }
    return true;
  }

  /**
   * Turns retractions into upserts. After a shuffle on another key, a key's new row can arrive
   * before its old one is retracted. So all of its live rows are kept, and the newest is shown.
   */
  public static <K, I, R extends Weighted<R>> Flow<R> upserts(
      Incoming<K, I, R> changes, String name, StateTtl ttl, Class<R> type) {
    LiveRows<R> hidden = new LiveRows<>("hidden", type);
    var deadlines = new RowDeadlines(ttl, changes.dated() && ttl.expires());
    return forOutput(
        changes,
        name,
        ttl,
        type,
        hidden,
        deadlines,
        (row, state, out) -> {
          R shown = state.get();
          if (row.weight() > 0) {
            if (shown != null) {
              hidden.add(state, shown);
            }
            out.emit(state.set(row));
            return;
          }
          if (shown == null) {
            out.emit(row); // The state has expired, but the table still has the row.
            return;
          } else if (UnseenRows.is(row.weight())) {
            return;
          }
          R retracted = row.withWeight(1);
          if (hidden.remove(state, retracted) || !retracted.equals(shown)) {
            return;
          }
          R newest = hidden.removeLast(state);
          while (newest != null && deadlines.lapses(newest, state)) {
            newest = hidden.removeLast(state);
          }
          if (newest == null) {
            state.remove();
            out.emit(row);
          } else {
            out.emit(state.set(newest));
          }
        });
  }

  /**
   * Passes changes on, so that a reader who keeps only each key's last one ends right too. When a
   * retraction comes after its key's new row, that row is retracted and added again.
   */
  public static <K, I, R extends Weighted<R>> Flow<R> endingWithLiveRows(
      Incoming<K, I, R> changes, String name, StateTtl ttl, Class<R> type) {
    LiveRows<R> live = new LiveRows<>("live", type);
    var deadlines = new RowDeadlines(ttl, changes.dated() && ttl.expires());
    return forOutput(
        changes,
        name,
        ttl,
        type,
        live,
        deadlines,
        (row, state, out) -> {
          if (UnseenRows.is(row.weight()) && state.get() != null) {
            return;
          }
          out.emit(row);
          if (row.weight() > 0) {
            live.add(state, state.set(row));
            return;
          }
          R retracted = row.withWeight(1);
          live.remove(state, retracted);
          R newest = live.last(state);
          while (newest != null
              && retracted.equals(state.get())
              && deadlines.lapses(newest, state)) {
            var _ = live.removeLast(state);
            newest = live.last(state);
          }
          if (newest == null) {
            state.remove();
          } else {
            out.emit(newest.withWeight(-1));
            out.emit(state.set(newest));
          }
        });
  }

  /** An output forgets no row, so it must not get a renewed one again. */
  private static <K, I, R> Flow<R> forOutput(
      Incoming<K, I, R> changes,
      String name,
      StateTtl ttl,
      Class<R> type,
      LiveRows<R> rows,
      RowDeadlines deadlines,
      KeyedFlow.OnRecord<R, R, R> take) {
    return new ExpiringKeys<>(changes, Outgoing.plain(type), ttl, take)
        .keeping(Stream.concat(rows.fields().stream(), deadlines.fields().stream()).toList())
        .noting(deadlines)
        .restoring((row, state) -> take.handle(row, state, _ -> {}))
        .process(name, type);
  }
}
