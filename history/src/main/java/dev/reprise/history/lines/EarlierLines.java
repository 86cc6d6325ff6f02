package dev.reprise.history.lines;

import dev.reprise.connect.sink.EpochOrder;
import dev.reprise.connect.sink.OutgoingPart;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.replay.Progress;
import dev.reprise.replay.stored.Archive;
import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/**
 * What a pipeline published before a range, an epoch at a time and the newest first. It ends at an
 * epoch with no capture, unless it published nothing. Such a one keeps no output, or stands for a
 * repair or a fork, before which the sinks hold other lines than the store does.
 */
final class EarlierLines {
  interface Listener {
    /** {@code text} lacks its line feed. */
    void line(RouteIds route, long number, Bytes text) throws IOException;
  }

  private final Archive archive;
  private final KeySpaces spaces;
  private final OutputTables tables;
  private final long firstOfRange;
  private final Progress progress;
  private long epoch;
  private Set<String> wanted = Set.of();

  /** The tables that had another kind of key, so that the search for their keys has ended. */
  private final Set<String> rekeyed = new HashSet<>();

  EarlierLines(Archive archive, KeySpaces spaces, long firstOfRange, Progress progress) {
    this.archive = archive;
    this.firstOfRange = firstOfRange;
    this.spaces = spaces;
    this.tables = spaces.tables;
    this.progress = progress;
    this.epoch = firstOfRange;
  }

  /** Moves to these tables' lines of the epoch before, and says whether there is one to read. */
  boolean stepBack(Set<String> wanted) {
    if (rekeyed.containsAll(wanted)
        || archive
            .history()
            .epoch(epoch - 1)
            .filter(it -> it.status() == Epoch.Status.LISTED || isSilentGap(it))
            .isEmpty()) {
      return false;
    }
    epoch--;
    this.wanted = Set.copyOf(wanted);
    progress.counted(
        "looking for keys' earlier values, epoch", firstOfRange - epoch, firstOfRange - 1);
    return true;
  }

  private boolean isSilentGap(Epoch epoch) {
    return epoch.status() == Epoch.Status.GAP
        && !archive.history().replacesState(epoch)
        && epoch.sizes().outputBytes() == 0;
  }

  /** Whether every line has been given that the pipeline wrote to a table before the range. */
  boolean hasGivenAll(String table) {
    return epoch == 1 && !rekeyed.contains(table);
  }

  /**
   * Gives each task's lines in the order that it wrote them, and then once more those that won over
   * a later task's.
   */
  void forEachLine(Listener listener) throws IOException {
    Epoch at = archive.history().epoch(epoch).orElseThrow();
    if (isSilentGap(at)) {
      return;
    }
    Version version = archive.history().version(at.attempt());
    List<TaskSnapshot> tasks = archive.manifest().snapshots(at);
    var outputs = OutgoingPart.of(version.submission().name(), version.plan(), at, tasks);
    for (var staged : outputs.entrySet()) {
      String output = staged.getKey();
      for (String table : tables.holding(archive.history(), at, output)) {
        if (!wanted.contains(table) || rekeyed.contains(table)) {
          continue;
        }
        if (!spaces.canTellKeys(spaces.of(table), version, output)) {
          rekeyed.add(table);
          continue;
        }
        for (TaskSnapshot task : tasks) {
          read(at, task, output, table, listener);
        }
        for (OutgoingPart part :
            EpochOrder.settle(archive.store(), Runnable::run, staged.getValue(), null, null)) {
          if (part.selection() != null && part.selection().round() > 0) {
            readAgain(
                part, part.selection().toBits(), new Route(output, table, part.ids()), listener);
          }
        }
      }
    }
  }

  private static void readAgain(OutgoingPart part, BitSet lines, Route route, Listener listener)
      throws IOException {
    route.unread.add(part.object());
    while (!lines.isEmpty()
        && route.passOne((ids, index, text) -> {
          if (lines.get((int) index)) {
            listener.line(ids, part.first() + index, text);
          }
        })) {}
  }

  private void read(Epoch at, TaskSnapshot task, String output, String table, Listener listener)
      throws IOException {
    Map<Integer, Route> routes = new TreeMap<>();
    StoredObject order = null;
    for (StagedPart part : task.staged()) {
      if (part.output().equals(output)) {
        String ids =
            Layout.outputIds(task.operator(), task.index(), at.attempt(), epoch, part.route());
        routes
            .computeIfAbsent(part.route(), _ -> new Route(output, table, ids))
            .unread
            .add(part.object());
        order = part.order();
      }
    }
    var turns = new ByteReader(order == null ? new byte[0] : Checked.read(archive.store(), order));
    while (turns.remaining() > 0) {
      Route route = routes.get((int) turns.readVarint());
      for (long left = turns.readVarint(); left > 0; left--) {
        if (route == null || !route.passOne(listener)) {
          throw new Damaged("the order of " + output + " in epoch " + epoch + " does not fit it");
        }
      }
    }
    for (Route route : routes.values()) {
      while (route.passOne(listener)) {}
    }
  }

  private final class Route {
    final Queue<StoredObject> unread = new ArrayDeque<>();
    private final RouteIds ids;
    private Bytes rest = Bytes.EMPTY;
    private long number;

    /** Lines that an output has left behind are corrected under the name that has their place. */
    Route(String output, String table, String published) {
      String name = tables.of(output).equals(table) ? output : table;
      this.ids = new RouteIds(name, spaces.of(name), published, "", null);
    }

    boolean passOne(Listener listener) throws IOException {
      while (rest.length() == 0) {
        if (unread.isEmpty()) {
          return false;
        }
        rest = Bytes.of(Checked.read(archive.store(), unread.remove()));
      }
      Bytes line = new SourceLines(rest).next();
      rest = new Bytes(rest.array(), line.to(), rest.to());
      listener.line(ids, number++, new Bytes(line.array(), line.from(), line.to() - 1));
      return true;
    }
  }
}
