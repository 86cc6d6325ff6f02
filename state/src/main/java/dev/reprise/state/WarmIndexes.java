package dev.reprise.state;

import dev.reprise.state.memory.MemoryBudget;
import dev.reprise.state.run.IndexCache;
import dev.reprise.state.run.RunIndexes;
import dev.reprise.state.run.RunReader;
import dev.reprise.state.run.RunSource;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The indexes of runs that are kept warm, within a small share of the node's memory. */
final class WarmIndexes {
  private static final int SHARE_OF_MEMORY = 32;

  private record Held(RunIndexes indexes, long bytes, RunKeeper keeper) {}

  private final MemoryBudget.Account account;
  private final long limit;
  private final Map<StoredObject, Held> held = new HashMap<>();
  private long bytes;

  WarmIndexes(MemoryBudget memory) {
    account = memory.shared();
    limit = Math.min(memory.limit(), 2 * Runtime.getRuntime().maxMemory()) / SHARE_OF_MEMORY;
  }

  /** Reads a run's indexes and holds them for their keeper, if there is room. */
  void read(Run run, int keyGroups, RunSource source, RunKeeper keeper) throws IOException {
    long room = roomFor(run);
    if (room > 0) {
      var reader = new RunReader(run, keyGroups, source, new IndexCache(room, _ -> {}));
      reader.preload();
      RunIndexes indexes = reader.takeIndexes();
      if (indexes != null) {
        hold(run, new Held(indexes, indexes.bytes(), keeper));
      }
    }
  }

  private synchronized long roomFor(Run run) {
    return held.containsKey(run.object()) ? 0 : limit - bytes;
  }

  private synchronized void hold(Run run, Held read) {
    if (roomFor(run) > 0) {
      held.put(run.object(), read);
      count(read.bytes);
    } else {
      read.indexes.release();
    }
  }

  /** Hands a run's indexes over to a task, if they are here. */
  synchronized @Nullable RunIndexes take(Run run) {
    Held taken = held.remove(run.object());
    if (taken == null) {
      return null;
    }
    count(-taken.bytes);
    return taken.indexes;
  }

  synchronized void forget(Run run, RunKeeper keeper) {
    Held known = held.get(run.object());
    if (known != null && known.keeper.equals(keeper)) {
      take(run);
      known.indexes.release();
    }
  }

  private void count(long change) {
    bytes += change;
    account.charge(change);
  }
}
