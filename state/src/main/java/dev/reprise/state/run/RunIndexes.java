package dev.reprise.state.run;

import dev.reprise.state.offheap.SharedBlocks;
import java.lang.ref.Cleaner;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * A run's directory, and those of its indexes that are in memory. One thread at a time may change
 * it. Indexes that are not {@link #release released} are freed some time after it is unreachable.
 */
public final class RunIndexes {
  private static final Cleaner CLEANER = Cleaner.create();

  /** What the allocator adds to each index. */
  static final int OVERHEAD_BYTES = 16;

  final RunDirectory directory;

  /** By partition, the {@link PackedIndex} slot or 0. */
  private final AtomicLongArray slots;

  private long indexBytes;
  private boolean hasCleaner;

  RunIndexes(RunDirectory directory) {
    this.directory = directory;
    slots = new AtomicLongArray(directory.partitions());
  }

  long slot(int partition) {
    return slots.get(partition);
  }

  /** Fills an empty slot. */
  void put(int partition, byte[] packed, int filterWords) {
    ensureCleaner();
    slots.set(partition, PackedIndex.place(packed, filterWords));
    indexBytes += packed.length + OVERHEAD_BYTES;
  }

  /** Takes all the indexes of the same run from another holder, while this one has none. */
  void takeFrom(RunIndexes other) {
    ensureCleaner();
    for (int partition = 0; partition < slots.length(); partition++) {
      slots.set(partition, other.slots.getAndSet(partition, 0));
    }
    indexBytes = other.indexBytes;
    other.indexBytes = 0;
  }

  private void ensureCleaner() {
    if (!hasCleaner) {
      hasCleaner = true;
      AtomicLongArray own = slots;
      CLEANER.register(this, () -> free(own));
    }
  }

  /** Frees the indexes. */
  public void release() {
    free(slots);
    indexBytes = 0;
  }

  private static void free(AtomicLongArray slots) {
    long[] addresses =
        IntStream.range(0, slots.length())
            .mapToLong(partition -> PackedIndex.address(slots.getAndSet(partition, 0)))
            .filter(address -> address != 0)
            .toArray();
    if (addresses.length > 0) {
      SharedBlocks.free(addresses);
    }
  }

  long indexBytes() {
    return indexBytes;
  }

  /** The directory and the slots, which are on the heap. */
  long heapBytes() {
    return (RunFormat.DIRECTORY_ROW_BYTES + 8L) * slots.length()
        + (long) RunFormat.DIRECTORY_ROW_BYTES * directory.timerBlocks();
  }

  /** About how much memory it takes. */
  public long bytes() {
    return heapBytes() + indexBytes;
  }
}
