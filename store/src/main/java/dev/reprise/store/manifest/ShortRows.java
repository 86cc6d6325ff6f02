package dev.reprise.store.manifest;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows of CSV that lacked cells, and were filled up with NULLs. Such a row may be a title.
 *
 * @param first where the first of them is, such as {@code a.csv line 1 of sales}
 */
public record ShortRows(long count, String first) {
  /** Null if there are none. */
  public static @Nullable ShortRows in(List<TaskSnapshot> snapshots) {
    ShortRows all = null;
    for (TaskSnapshot snapshot : snapshots) {
      all = sum(all, snapshot.shortRows());
    }
    return all;
  }

  /** Null stands for none. */
  public static @Nullable ShortRows sum(@Nullable ShortRows earlier, @Nullable ShortRows later) {
    if (earlier == null || later == null) {
      return earlier == null ? later : earlier;
    }
    return new ShortRows(earlier.count + later.count, earlier.first);
  }
}
