package dev.reprise.engine.state.run;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A run whose directory has been read, with those of its indexes that are cached. Thread-safe. */
final class OpenRun {
  final RunSource source;
  final Directory directory;

  /** Changed only by the cache. */
  final AtomicReferenceArray<byte @Nullable []> indexes;

  /** Which indexes have been used since the cache last looked. Races cost only accuracy. */
  final boolean[] used;

  private final IndexCache cache;

  OpenRun(RunSource source, Directory directory, IndexCache cache) {
    this.source = source;
    this.directory = directory;
    this.cache = cache;
    indexes = new AtomicReferenceArray<>(directory.partitions());
    used = new boolean[directory.partitions()];
  }

  byte @Nullable [] cachedIndex(int partition) {
    used[partition] = true;
    return indexes.get(partition);
  }

  byte[] index(int partition) throws IOException {
    byte[] index = cachedIndex(partition);
    if (index == null) {
      long start = directory.indexStart(partition);
      long cellBytes = start - directory.start(partition);
      int length = (int) (directory.end(partition) - start);
      index = source.read(start, length, bytes -> PartitionIndex.verify(bytes, start, cellBytes));
      cache.offer(this, partition, index);
    }
    return index;
  }
}
