package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyState;
import dev.reprise.api.KeyedFlow;
import dev.reprise.sql.runtime.Dates;
import dev.reprise.sql.runtime.Weighted;
import java.util.function.Predicate;

/** Converts between retractions, which repeat the old row, and upserts, which only name its key. */
public final class Changelogs {
  private Changelogs() {}

  /**
   * Turns upserts into retractions, by keeping each key's row. A row of weight 1 replaces that row,
   * and one of weight -1 deletes it, whatever its other columns hold. An unchanged row only renews
   * itself and its later copies.
   */
  public static <K, R extends Weighted<R>, D> Flow<D> normalize(
      KeyedFlow<K, R> upserts, String name, StateTtl ttl, Class<R> type, Outgoing<R, D> results) {
    if (results.dated() && !ttl.expires()) {
      return upserts.process(
          name,
          type,
          results.type(),
          (row, state, out) -> {
            if (!replace(row, state, it -> out.emit(results.record().of(it, null)))) {
              out.emit(results.record().of(row, Dates.REPEAT));
            }
          });
    }
    KeyedFlow.OnRecord<R, R, R> take =
        (row, state, out) -> {
          if (!replace(row, state, out) && ttl.expires()) {
            state.set(row);
          }
        };
    return new ExpiringKeys<>(Incoming.plain(upserts), results, ttl, take)
        .showing((row, _, out) -> out.emit(row))
        .process(name, type);
  }

  /**
   * Filters upserts. A row that fails the test deletes its key, if that has a row. Every row that
   * it gives has passed, even a deletion's.
   */
  public static <K, R extends Weighted<R>> Flow<R> filter(
      KeyedFlow<K, R> upserts, String name, StateTtl ttl, Class<R> type, Predicate<R> test) {
    KeyedFlow.OnRecord<R, R, R> take =
        (row, state, out) -> {
          R old = state.get();
          if (row.weight() > 0 && test.test(row)) {
            Weights.emit(out, state.set(row).equals(old) ? null : row);
          } else if (old != null) {
            state.remove();
            out.emit(old.withWeight(-1));
          }
        };
    return new ExpiringKeys<>(Incoming.plain(upserts), Outgoing.plain(type), ttl, take)
        .process(name, type);
  }

  /** Returns false if the key already has this row. */
  private static <R extends Weighted<R>> boolean replace(R row, KeyState<R> state, Emitter<R> out) {
    R old = state.get();
    if (row.equals(old)) {
      return false;
    }
    if (old != null) {
      out.emit(old.withWeight(-1));
    }
    if (row.weight() > 0) {
      out.emit(state.set(row));
    } else {
      state.remove();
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
    return forOutput(
        changes,
        name,
        ttl,
        type,
        hidden,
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
          }
          R retracted = row.withWeight(1);
          if (hidden.remove(state, retracted) || !retracted.equals(shown)) {
            return;
          }
          R newest = hidden.removeLast(state);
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
    return forOutput(
        changes,
        name,
        ttl,
        type,
        live,
        (row, state, out) -> {
          out.emit(row);
          if (row.weight() > 0) {
            live.add(state, state.set(row));
            return;
          }
          live.remove(state, row.withWeight(1));
          R newest = live.last(state);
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
      KeyedFlow.OnRecord<R, R, R> take) {
    return new ExpiringKeys<>(changes, Outgoing.plain(type), ttl, take)
        .keeping(rows.fields())
        .restoring((row, state) -> take.handle(row, state, _ -> {}))
        .process(name, type);
  }
}
