package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Weighted;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Converts between retractions, which repeat the old row, and upserts, which only name its key. */
public final class Changelogs {
  /** Stands for the time of a snapshot's row that has none. It is before any that is given. */
  public static final long UNTIMED_SNAPSHOT = -1;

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
   * As {@link #normalize}, for a partitioned table that is read a folder at a time. Of the folders'
   * last changes to a key, the one with the latest time counts.
   *
   * <p>What SQL writes has no times, and deletes each row in the folder that added it. So a key's
   * row in an earlier folder stays, unless a later one adds another, or deletes what it never
   * added. Changes that have one time go by that rule too.
   *
   * <p>A snapshot's row with no time is the start of its key's changes if those lack one. Otherwise
   * it is from a new snapshot, and counts until its folder changes it.
   *
   * @param time when a change was sent, or null
   */
  public static <K, R extends Weighted<R>> Flow<R> acrossFolders(
      KeyedFlow<K, R> changes,
      String name,
      Function<R, ?> folder,
      Function<R, @Nullable Long> time,
      Class<R> type) {
    StateField<ListState<R>> before = StateField.list("hidden", type);
    StateField<ListState<Boolean>> lacksStart =
        StateField.list(Scripted.OPTIONAL_FIELD + "lacks_start", Boolean.class);
    return changes
        .keeping(before, lacksStart)
        .process(
            name,
            type,
            type,
            (row, state, out) -> {
              R last = state.get();
              R earlier = state.get(before).removeFirst();
              boolean whole = state.get(lacksStart).first() == null;
              boolean oldest = last == null;
              if (last != null) {
                R shown = prevailing(earlier, last, whole, time);
                if (shown.weight() > 0) {
                  out.emit(shown.withWeight(-1));
                }
                if (!folder.apply(last).equals(folder.apply(row))) {
                  oldest = precedes(row, shown, time);
                  earlier = row.weight() < 0 && !oldest ? null : shown;
                }
              }
              if (whole && oldest && row.weight() < 0) {
                state.get(lacksStart).add(true);
                whole = false;
              }
              if (earlier != null && follows(row, earlier, time)) {
                earlier = null;
              }
              R next = prevailing(earlier, state.set(row), whole, time);
              if (earlier != null) {
                state.get(before).add(earlier);
              }
              if (next.weight() > 0) {
                out.emit(next);
              }
            });
  }

  /** Of two snapshots that have no times, the one that is read last is the later. */
  private static <R> boolean follows(R change, R other, Function<R, @Nullable Long> time) {
    Long own = time.apply(change);
    long others = Objects.requireNonNullElse(time.apply(other), Long.MIN_VALUE);
    return own != null && (own > others || (own == UNTIMED_SNAPSHOT && own == others));
  }

  private static <R> boolean precedes(R change, R other, Function<R, @Nullable Long> time) {
    Long own = time.apply(change);
    return own != null && own < Objects.requireNonNullElse(time.apply(other), Long.MIN_VALUE);
  }

  /** {@code earlier} is what the earlier folders left, if the last change does not follow it. */
  private static <R extends Weighted<R>> R prevailing(
      @Nullable R earlier, R last, boolean whole, Function<R, @Nullable Long> time) {
    Long own = time.apply(last);
    boolean newSnapshot = whole && own != null && own <= 0;
    return earlier == null || (last.weight() > 0 && (newSnapshot || !precedes(last, earlier, time)))
        ? last
        : earlier;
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
