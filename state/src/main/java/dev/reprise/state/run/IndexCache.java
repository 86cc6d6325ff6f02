package dev.reprise.state.run;

import java.util.ArrayDeque;
import java.util.function.LongConsumer;

/**
 * Bounds the partition indexes that runs keep in memory. A hit takes no lock: an index lives in its
 * {@link OpenRun}, and this class only puts it there and takes it away, by the clock algorithm.
 */
public final class IndexCache {
  private static final int OVERHEAD_BYTES = 48;

  /**
   * A full cache takes one index in this many. Within a layer all are equally wanted, so taking
   * each would gain no hits and would churn the heap's old generation.
   */
  private static final int ADMIT_ONE_IN = 16;

  private record Slot(OpenRun run, int partition) {
    boolean isEmpty() {
      return run.indexes.get(partition) == null;
    }
  }

  private final long limit;
  private final LongConsumer charge;
  private final ArrayDeque<Slot> filled = new ArrayDeque<>();
  private long bytes;
  private long offers;
  private int dropped;

  /** {@code charge} is told each change in the bytes held. */
  public IndexCache(long limit, LongConsumer charge) {
    this.limit = limit;
    this.charge = charge;
  }

  /** Whether lookups are likely to be reading indexes that it has no room for. */
  public synchronized boolean isFull() {
    return bytes > limit / 8 * 7;
  }

  /** Counts memory that a run holds for as long as it is open. */
  synchronized void opened(OpenRun run) {
    charge.accept(run.ownBytes());
  }

  synchronized void close(OpenRun run) {
    if (!run.closed) {
      run.closed = true;
      charge.accept(-run.ownBytes());
      drop(run);
    }
  }

  /** Whether so many indexes, of this size in all, would push no other out. */
  synchronized boolean hasRoom(int indexes, long size) {
    return bytes + size + (long) indexes * OVERHEAD_BYTES <= limit;
  }

  synchronized void offer(OpenRun run, int partition, byte[] index) {
    int size = index.length + OVERHEAD_BYTES;
    if (run.closed
        || (bytes + size > limit && ++offers % ADMIT_ONE_IN != 0)
        || !run.indexes.compareAndSet(partition, null, index)) {
      return;
    }
    filled.add(new Slot(run, partition));
    count(size);
    while (bytes > limit) {
      Slot oldest = filled.remove();
      if (oldest.run.used[oldest.partition] && !oldest.isEmpty()) {
        oldest.run.used[oldest.partition] = false;
        filled.add(oldest);
      } else {
        empty(oldest.run, oldest.partition);
      }
    }
  }

  synchronized void drop(OpenRun run) {
    for (int partition = 0; partition < run.used.length; partition++) {
      empty(run, partition);
    }
    dropped += run.used.length;
    if (dropped > filled.size() / 4) {
      filled.removeIf(Slot::isEmpty);
      dropped = 0;
    }
  }

  private void empty(OpenRun run, int partition) {
    byte[] index = run.indexes.getAndSet(partition, null);
    if (index != null) {
      count(-index.length - OVERHEAD_BYTES);
    }
  }

  private void count(long change) {
    bytes += change;
    charge.accept(change);
  }
}
