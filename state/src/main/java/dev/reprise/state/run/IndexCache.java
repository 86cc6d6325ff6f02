package dev.reprise.state.run;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * Bounds the partition indexes that runs keep in memory. A hit does not come here: an index lives
 * in its run's {@link RunIndexes}, and this class only puts it there and takes it away. A run's
 * indexes are all equally wanted, so they go together, from the runs that are asked least for their
 * size.
 */
public final class IndexCache {
  /** Finding that no run is colder takes time, so a full cache looks at one offer in this many. */
  private static final int CONSIDER_ONE_IN = 16;

  private static final int RUNS_SAMPLED = 12;

  private final LongSupplier limit;
  private final LongConsumer charge;

  /** The runs that have indexes here, each of which knows its position. */
  private final List<OpenRun> holders = new ArrayList<>();

  private volatile long bytes;
  private long offers;

  /** {@code charge} is told each change in the bytes held. */
  public IndexCache(long limit, LongConsumer charge) {
    this(() -> limit, charge);
  }

  /** After the limit has fallen, {@link #trim} meets it. */
  public IndexCache(LongSupplier limit, LongConsumer charge) {
    this.limit = limit;
    this.charge = charge;
  }

  /** The size of the indexes. */
  public long bytes() {
    return bytes;
  }

  /** Whether lookups are likely to be reading indexes that it has no room for. */
  public boolean isFull() {
    return bytes > limit.getAsLong() / 8 * 7;
  }

  /** Counts memory that a run holds for as long as it is open. */
  void opened(OpenRun run) {
    charge.accept(run.indexes.heapBytes());
  }

  synchronized void close(OpenRun run) {
    if (!run.closed) {
      run.closed = true;
      charge.accept(-run.indexes.heapBytes());
      drop(run);
    }
  }

  /** Whether so many indexes, of this size in all, would push no other out. */
  boolean hasRoom(int indexes, long size) {
    return bytes + size + (long) indexes * RunIndexes.OVERHEAD_BYTES <= limit.getAsLong();
  }

  void offer(OpenRun run, int partition, byte[] index) {
    byte[] packed = makeRoom(run, index.length) ? PackedIndex.pack(index) : null;
    if (packed != null) {
      synchronized (this) {
        if (!run.closed && run.indexes.slot(partition) == 0) {
          change(run, () -> run.indexes.put(partition, packed, PartitionIndex.filterWords(index)));
        }
      }
    }
  }

  private synchronized boolean makeRoom(OpenRun run, int size) {
    if (!hasRoom(1, size) && !holders.isEmpty() && ++offers % CONSIDER_ONE_IN == 0) {
      long now = System.nanoTime();
      OpenRun coldest = coldest(now);
      if (2 * coldest.heat(now) < run.heat(now)) {
        drop(coldest);
      }
    }
    return hasRoom(1, size);
  }

  private OpenRun coldest(long now) {
    OpenRun coldest = holders.getFirst();
    for (int i = 0; i < RUNS_SAMPLED; i++) {
      OpenRun run = holders.get(ThreadLocalRandom.current().nextInt(holders.size()));
      coldest = run.heat(now) < coldest.heat(now) ? run : coldest;
    }
    return coldest;
  }

  /** Drops the coldest indexes until the rest are within the limit. */
  public void trim() {
    if (bytes > limit.getAsLong()) {
      synchronized (this) {
        while (bytes > limit.getAsLong() && !holders.isEmpty()) {
          drop(coldest(System.nanoTime()));
        }
      }
    }
  }

  /** Gives a run that has no indexes those of another holder, which is left with none. */
  synchronized void inherit(OpenRun run, RunIndexes from) {
    if (hasRoom(0, from.indexBytes())) {
      change(run, () -> run.indexes.takeFrom(from));
    } else {
      from.release();
    }
  }

  /** Moves a run's indexes to a new holder, and counts them no longer. */
  synchronized RunIndexes take(OpenRun run) {
    var taken = new RunIndexes(run.directory);
    change(run, () -> taken.takeFrom(run.indexes));
    return taken;
  }

  synchronized void drop(OpenRun run) {
    change(run, run.indexes::release);
  }

  private void change(OpenRun run, Runnable change) {
    long before = run.indexes.indexBytes();
    change.run();
    long after = run.indexes.indexBytes();
    if (before == 0 && after > 0) {
      run.position = holders.size();
      holders.add(run);
    } else if (before > 0 && after == 0) {
      holders.set(run.position, holders.getLast());
      holders.removeLast().position = run.position;
    }
    count(after - before);
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Its callers lock.
  private void count(long change) {
    bytes += change;
    charge.accept(change);
  }
}
