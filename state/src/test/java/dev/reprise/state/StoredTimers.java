package dev.reprise.state;

import dev.reprise.state.run.IndexCache;
import dev.reprise.state.run.RunReader;
import dev.reprise.state.run.RunSource;
import dev.reprise.state.run.Timer;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Run;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;

/** Reads runs by their timer sections, without a task. */
public final class StoredTimers {
  private StoredTimers() {}

  /** The cells that wake at or before {@code upTo}, in the order in which they would. */
  public static List<Cell> due(Store store, int keyGroups, List<Run> runs, long upTo)
      throws IOException {
    var keys = new TreeSet<Timer>();
    for (Run run : runs) {
      var source = RunSource.of(store, run.object());
      var cursor =
          new RunReader(run, keyGroups, source, new IndexCache(0, _ -> {}))
              .timers(Timer.before(Long.MIN_VALUE, 0));
      while (cursor.head().time() <= upTo && cursor.next() && cursor.head().time() <= upTo) {
        keys.add(new Timer(0, cursor.head().hash(), cursor.head().key()));
      }
    }
    return new SnapshotReader(store, keyGroups, runs)
        .getAll(keys.stream().map(Timer::key).toList()).stream()
            .filter(cell -> cell.wake() <= upTo && cell.wake() != KeyedState.NO_WAKE)
            .sorted(Comparator.comparingLong(Cell::wake))
            .toList();
  }
}
