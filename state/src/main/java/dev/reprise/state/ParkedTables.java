package dev.reprise.state;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.reprise.state.memory.CellTable;
import dev.reprise.state.memory.MemoryBudget;
import dev.reprise.state.memory.TimerWheel;
import dev.reprise.state.run.HashRange;
import dev.reprise.state.run.RunIndexes;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.upload.Uploads;
import java.lang.ref.WeakReference;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The memory of tasks that ended at a barrier, which waits a few seconds for their successors.
 *
 * <p>A table is parked only if it has not changed since a snapshot, and is taken only by a task
 * that starts from exactly that snapshot's runs. So it holds nothing that the runs don't, whether
 * or not the snapshot committed.
 */
final class ParkedTables {
  /** Long enough for a new leader to take over. */
  private static final long WAIT_MILLIS = 8_000;

  /** Once one successor has come, the others are on their way, or have gone to other nodes. */
  private static final long STRAGGLER_MILLIS = 500;

  /**
   * One task's memory.
   *
   * @param complete whether the table has every cell
   */
  record Table(
      HashRange range,
      List<Run> runs,
      MemoryBudget.Account account,
      CellTable cells,
      TimerWheel wheel,
      boolean complete,
      Map<StoredObject, RunIndexes> indexes) {
    private void release() {
      wheel.clear();
      account.close();
      cells.release();
      indexes.values().forEach(RunIndexes::release);
    }
  }

  /** With each table, the uploads that its attempt's tasks shared, until a successor has come. */
  private final IdentityHashMap<Table, @Nullable Uploads> attempts = new IdentityHashMap<>();

  private boolean closed;

  synchronized void park(Table table, Uploads attempt) {
    attempts.put(table, attempt);
    if (closed) {
      release(table);
    } else {
      releaseAfter(WAIT_MILLIS, table);
    }
  }

  /** The table that holds the state that a task starts from, if there is one. */
  synchronized @Nullable Table take(StateSpec spec) {
    Set<StoredObject> wanted = new HashSet<>();
    spec.runs().forEach(run -> wanted.add(run.object()));
    Table found = null;
    for (Table table : List.copyOf(attempts.keySet())) {
      if (table.range.overlaps(spec.range()) && wanted.contains(table.runs.getFirst().object())) {
        hurryTheRestOf(attempts.get(table));
        if (!table.range.equals(spec.range())) {
          release(table);
        } else if (found == null && unmarked(table.runs).equals(unmarked(spec.runs()))) {
          attempts.remove(table);
          found = table;
        }
      }
    }
    return found;
  }

  /** The runs of an index of clock timers are marked as such only on their way to the manifest. */
  private static List<Run> unmarked(List<Run> runs) {
    return runs.stream().map(Run::ofClockTimers).toList();
  }

  private void hurryTheRestOf(@Nullable Uploads attempt) {
    if (attempt != null) {
      attempts.replaceAll((table, own) -> {
        if (attempt.equals(own)) {
          releaseAfter(STRAGGLER_MILLIS, table);
          return null;
        }
        return own;
      });
    }
  }

  private void releaseAfter(long millis, Table table) {
    var weakly = new WeakReference<>(table);
    CompletableFuture.delayedExecutor(millis, MILLISECONDS).execute(() -> release(weakly.get()));
  }

  private synchronized void release(@Nullable Table table) {
    if (table != null && attempts.keySet().remove(table)) {
      table.release();
    }
  }

  synchronized void close() {
    closed = true;
    List.copyOf(attempts.keySet()).forEach(this::release);
  }
}
