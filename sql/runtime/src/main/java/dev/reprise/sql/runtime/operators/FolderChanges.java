package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.sql.runtime.Weighted;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Orders the changes of a table that lies in several folders. */
public final class FolderChanges {
  /** Stands for the time of a snapshot's row that has none. It is before any that is given. */
  public static final long UNTIMED_SNAPSHOT = -1;

  private FolderChanges() {}

  /**
   * As {@link Changelogs#normalize}, for a partitioned table that is read a folder at a time. Of
   * the folders' last changes to a key, the one with the latest time counts.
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
}
