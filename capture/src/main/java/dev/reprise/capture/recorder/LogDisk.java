package dev.reprise.capture.recorder;

import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;

/**
 * Where a node's logs wait once its memory is short. It is only a cache: it may refuse a write, and
 * what it gives back is checked.
 *
 * @param bytes the most that may wait there
 */
public record LogDisk(Store files, long bytes) {
  public static final LogDisk NONE = new LogDisk(new MemoryStore(), 0);
}
