package dev.reprise.sql.runtime.operators;

import dev.reprise.api.KeyedFlow;
import dev.reprise.sql.runtime.Weighted;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks what {@link TemporalJoins#datingDeletions} relies on: that a deletion is read after the
 * changes that were sent before it, and before those that were sent after it.
 */
public final class FileOrder {
  private FileOrder() {}

  /** When the newest change and the newest deletion were sent, or 0 for none. */
  record Newest(long change, long deletion) {
    static final Newest NONE = new Newest(0, 0);
  }

  /** The file that is being read, what the files before it had, and what all have had. */
  record Progress(long file, Newest earlier, Newest all) {}

  /**
   * Fails if a deletion and a change in another file are read in the opposite order to their times.
   * A file's own lines are in order whatever their times say.
   *
   * @param changes all of a folder's, under one key
   * @param sent a change's time, as {@link FolderChanges#time} gives that
   */
  public static <K, C extends Weighted<C>> void require(
      KeyedFlow<K, C> changes,
      String name,
      String table,
      Function<C, Long> fileOf,
      Function<C, @Nullable Long> sent) {
    changes.process(
        name,
        Progress.class,
        Boolean.class,
        (change, state, _) -> {
          Long time = sent.apply(change);
          if (time == null || time <= 0) {
            return;
          }
          long file = fileOf.apply(change);
          Progress read = state.orElse(new Progress(file, Newest.NONE, Newest.NONE));
          Newest earlier = read.file == file ? read.earlier : read.all;
          boolean deletes = change.weight() < 0;
          long passed = deletes ? earlier.change : earlier.deletion;
          if (time < passed) {
            throw new IllegalArgumentException(
                ("the files of %s do not sort by time, so a temporal join can't tell from when a"
                        + " deletion counts: a change with ts_ms %d was read after one with %d; put"
                        + " the table's WATERMARK on a column that is METADATA FROM"
                        + " 'ingestion-timestamp', or name the files in the order of their changes")
                    .formatted(table, time, passed));
          }
          var all =
              new Newest(
                  Math.max(read.all.change, time), Math.max(read.all.deletion, deletes ? time : 0));
          state.set(new Progress(file, earlier, all));
        });
  }
}
