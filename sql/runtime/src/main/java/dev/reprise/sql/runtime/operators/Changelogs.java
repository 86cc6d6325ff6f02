package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.sql.runtime.Weighted;
import java.util.List;

/** Converts between retractions, which repeat the old row, and upserts, which only name its key. */
public final class Changelogs {
  private Changelogs() {}

  /**
   * Turns upserts into retractions, by keeping each key's row. A row of weight 1 replaces that row,
   * and one of weight -1 deletes it, whatever its other columns hold.
   *
   * @param renews whether a row that has not changed is sent again, so that later state lasts
   */
  public static <K, R extends Weighted<R>> Flow<R> normalize(
      KeyedFlow<K, R> upserts, String name, StateTtl ttl, boolean renews, Class<R> type) {
    return ttl.process(
        upserts,
        List.of(),
        name,
        type,
        type,
        (row, state, out) -> {
          R old = state.get();
          if (!renews && row.equals(old)) {
            return;
          }
          if (old != null) {
            out.emit(old.withWeight(-1));
          }
          if (row.weight() > 0) {
            out.emit(state.set(row));
          } else {
            state.remove();
          }
        });
  }

  /**
   * Turns retractions into upserts. After a shuffle on another key, a key's new row can arrive
   * before its old one is retracted. So all of its live rows are kept, and the newest is shown.
   */
  public static <K, R extends Weighted<R>> Flow<R> upserts(
      KeyedFlow<K, R> changes, String name, StateTtl ttl, Class<R> type) {
    LiveRows<R> hidden = new LiveRows<>("hidden", type);
    return ttl.process(
        changes,
        hidden.fields(),
        name,
        type,
        type,
        (row, state, out) -> {
          if (Weights.onlyRenews(row)) {
            ttl.renew(state);
            return;
          }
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
  public static <K, R extends Weighted<R>> Flow<R> endingWithLiveRows(
      KeyedFlow<K, R> changes, String name, StateTtl ttl, Class<R> type) {
    LiveRows<R> live = new LiveRows<>("live", type);
    return ttl.process(
        changes,
        live.fields(),
        name,
        type,
        type,
        (row, state, out) -> {
          if (Weights.onlyRenews(row)) {
            ttl.renew(state);
            return;
          }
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
}
