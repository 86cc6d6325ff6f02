package dev.reprise.state.run;

import java.io.IOException;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A run whose directory has been read, with those of its indexes that are cached. Thread-safe. */
final class OpenRun {
  final RunSource source;
  final RunDirectory directory;

  /** Changed only by the cache. */
  final AtomicReferenceArray<byte @Nullable []> indexes;

  /** Which indexes have been used since the cache last looked. Races cost only accuracy. */
  final boolean[] used;

  /** Whether the cache takes no more of its indexes. Only the cache uses it. */
  boolean closed;

  private final IndexCache cache;

  /** Whether an index has been read alone since the summary last was. */
  private volatile boolean missed;

  OpenRun(RunSource source, RunDirectory directory, IndexCache cache) {
    this.source = source;
    this.directory = directory;
    this.cache = cache;
    indexes = new AtomicReferenceArray<>(directory.partitions());
    used = new boolean[directory.partitions()];
  }

  /** The directory, and the places for indexes. */
  long ownBytes() {
    return (RunFormat.DIRECTORY_ROW_BYTES + 5L) * used.length
        + (long) RunFormat.DIRECTORY_ROW_BYTES * directory.timerBlocks();
  }

  byte @Nullable [] cachedIndex(int partition) {
    used[partition] = true;
    return indexes.get(partition);
  }

  /** A reader of one key needs one index, so the summary waits for a second miss. */
  byte[] index(int partition) throws IOException {
    if (missed && cachedIndex(partition) == null) {
      readSummary(partition);
    }
    byte[] index = cachedIndex(partition);
    if (index == null) {
      missed = directory.summaryBytes() > 0;
      long start = directory.indexStart(partition);
      long cellBytes = start - directory.start(partition);
      int length = (int) (directory.end(partition) - start);
      index = source.read(start, length, bytes -> PartitionIndex.verify(bytes, start, cellBytes));
      cache.offer(this, partition, index);
    }
    return index;
  }

  /** Caches every index, if there is a summary and room for it, and {@code wanted} is missing. */
  synchronized void readSummary(int wanted) throws IOException {
    int length = directory.summaryBytes();
    if (length > 0 && indexes.get(wanted) == null && cache.hasRoom(used.length, length)) {
      byte[][] all = source.read(directory.summaryStart(), length, this::split);
      for (int partition = 0; partition < all.length; partition++) {
        cache.offer(this, partition, all[partition]);
      }
      missed = false;
    }
  }

  private byte[][] split(byte[] summary) {
    var all = new byte[directory.partitions()][];
    for (int partition = 0, at = 0; partition < all.length; at += all[partition++].length) {
      long start = directory.indexStart(partition);
      byte[] index = Arrays.copyOfRange(summary, at, at + (int) (directory.end(partition) - start));
      all[partition] = PartitionIndex.verify(index, start, start - directory.start(partition));
    }
    return all;
  }
}
