package dev.reprise.sql.runtime.operators;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.MapState;
import dev.reprise.api.SortedMapState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.CurrentPartition;
import dev.reprise.sql.runtime.Weighted;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a folder's changes are read in their order, wherever that decides what a temporal
 * join gives, and sees to it in the first plan version.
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
   * A change's file, its time as {@link FolderChanges#time} gives that, and its {@link LogPlace}.
   */
  public record Sent(long file, @Nullable Long time, @Nullable String place) {
    boolean isBefore(@Nullable Sent other) {
      return other != null
          && file != other.file
          && LogPlace.isBefore(time, place, other.time, other.place);
    }

    Sent orLater(@Nullable Sent other) {
      return other != null && isBefore(other) ? other : this;
    }
  }

  /** A key's latest change and its latest deletion, if deletions have no times of their own. */
  record Latest(Sent change, @Nullable Sent deletion) {}

  /**
   * The latest of a key's versions of one event time, and whether an earlier one has replaced it.
   */
  record Tie(Sent latest, boolean replaced) {}

  /**
   * Fails if the files' names overrule what a key's changes say of their order: between an undated
   * deletion and another change, or between versions of one event time. For those it waits until
   * the join would use one, since a file that repeats changes may yet put the latest back.
   *
   * @param changes keyed by the table's key
   */
  public static <K, C extends Weighted<C>> void requireForEachKey(
      KeyedFlow<K, C> changes,
      TemporalJoins.Timing timing,
      String name,
      String table,
      Function<C, Sent> sentOf) {
    StateField<SortedMapState<Long, Tie>> ties =
        StateField.sortedMap("ties", Long.class, Tie.class);
    long lead = timing.leadMillis();
    changes
        .keeping(ties)
        .process(
            name,
            Latest.class,
            Boolean.class,
            (change, state, _) -> {
              Sent sent = sentOf.apply(change);
              boolean deletes = change.weight() < 0;
              if (sent.time == null && sent.place == null) {
                return;
              } else if (timing.undatedDeletions()) {
                Latest seen = state.orElse(new Latest(sent, null));
                if (sent.isBefore(deletes ? seen.change : seen.deletion)) {
                  throw misordered(table);
                }
                state.set(new Latest(sent.orLater(seen.change), deletes ? sent : seen.deletion));
              }
              if (!(deletes && timing.undatedDeletions())
                  && state.time() - lead > state.watermark()) {
                SortedMapState<Long, Tie> open = state.get(ties);
                Tie tie = open.get(state.time());
                Sent latest = tie == null ? null : tie.latest;
                open.put(state.time(), new Tie(sent.orLater(latest), sent.isBefore(latest)));
                state.wakeAt(requireNonNull(open.firstEntry()).getKey() - lead);
              }
            },
            (_, state, _) -> {
              SortedMapState<Long, Tie> open = state.get(ties);
              Map.Entry<Long, Tie> due = requireNonNull(open.firstEntry());
              if (due.getValue().replaced) {
                throw misordered(table);
              }
              open.remove(due.getKey());
              Map.Entry<Long, Tie> next = open.firstEntry();
              if (next != null) {
                state.wakeAt(next.getKey() - lead);
              }
            });
  }

  /** The file of the record that is being read, or 0 on a node that does not say. */
  public static long currentFile() {
    return NodeAbilities.KNOWS_PARTITIONS ? CurrentPartition.id() : 0;
  }

  /**
   * For a script that takes the change which it has read last for a key's latest. It leaves out a
   * change if an earlier file had a later one of its key.
   *
   * @param changes all of a folder's, under one key, so that they stay in order
   */
  public static <K, C, I, R> Flow<R> withoutOvertaken(
      KeyedFlow<K, C> changes,
      String name,
      Class<I> idType,
      Function<C, I> idOf,
      Function<C, Sent> sentOf,
      Class<R> type,
      Function<C, R> rowOf) {
    StateField<MapState<I, Sent>> latest = StateField.map("latest", idType, Sent.class);
    return changes
        .keeping(latest)
        .process(
            name,
            Boolean.class,
            type,
            (change, state, out) -> {
              I id = idOf.apply(change);
              Sent sent = sentOf.apply(change);
              if (!sent.isBefore(state.get(latest).get(id))) {
                state.get(latest).put(id, sent);
                out.emit(rowOf.apply(change));
              }
            });
  }

  private static IllegalArgumentException misordered(String table) {
    return new IllegalArgumentException(
        ("the files of %s do not sort by time, so a temporal join would take a key's change for"
             + " later than one that followed it, going by their ts_ms or their places in the log;"
             + " name the files in the order of their changes, or, if those differ in ts_ms, put"
             + " the table's WATERMARK on a column that is METADATA FROM 'ingestion-timestamp'")
            .formatted(table));
  }

  /**
   * Checks what {@link TemporalJoins#datingDeletions} relies on. It fails if a deletion and a
   * change in another file are read in the opposite order to their times. A file's own lines are in
   * order whatever their times say.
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
