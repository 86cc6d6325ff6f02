package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.sql.runtime.Weighted;
import java.util.ArrayList;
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
    StateField<ListState<R>> hidden = StateField.list("hidden", type);
    return ttl.process(
        changes,
        List.of(hidden),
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
              state.get(hidden).add(shown);
            }
            out.emit(state.set(row));
            return;
          }
          if (shown == null) {
            out.emit(row); // The state has expired, but the table still has the row.
            return;
          }
          ListState<R> older = state.get(hidden);
          List<R> live = new ArrayList<>();
          if (older.size() > 0) {
            older.forEach(live::add);
            older.clear();
          }
          live.add(shown);
          live.remove(row.withWeight(1));
          if (live.isEmpty()) {
            state.remove();
            out.emit(row);
            return;
          }
          R newest = live.removeLast();
          live.forEach(older::add);
          if (!newest.equals(shown)) {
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
    StateField<ListState<R>> field = StateField.list("live", type);
    return ttl.process(
        changes,
        List.of(field),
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
            state.get(field).add(state.set(row));
            return;
          }
          List<R> live = new ArrayList<>();
          state.get(field).forEach(live::add);
          live.remove(row.withWeight(1));
          state.get(field).clear();
          live.forEach(state.get(field)::add);
          if (live.isEmpty()) {
            state.remove();
          } else {
            out.emit(live.getLast().withWeight(-1));
            out.emit(state.set(live.getLast()));
          }
        });
  }
}
