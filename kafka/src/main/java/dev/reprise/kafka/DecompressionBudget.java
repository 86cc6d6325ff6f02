package dev.reprise.kafka;

import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a task's half-read compressed batches keep in memory. A decompressor's size is the
 * producer's choice, and can be megabytes for a batch of a few kilobytes.
 */
final class DecompressionBudget {
  private static final int MOST_KEPT_OPEN = 2;
  private static final int AHEAD_BYTES_IN_ALL = 16 << 20;
  private static final int LEAST_AHEAD_BYTES = 128 << 10;
  private static final int WINDOW_BYTES = 32 << 10;

  final BufferSupplier buffers;
  private int partitions;
  private int keptOpen;
  private byte @Nullable [] spareWindow;

  DecompressionBudget(BufferSupplier buffers) {
    this.buffers = buffers;
  }

  /** An array to decompress into. */
  byte[] takeWindow() {
    byte[] window = spareWindow == null ? new byte[WINDOW_BYTES] : spareWindow;
    spareWindow = null;
    return window;
  }

  void giveBack(byte[] window) {
    spareWindow = window.length == WINDOW_BYTES ? window : spareWindow;
  }

  void addPartition() {
    partitions++;
  }

  /** Asks to keep a decompressor open between reads. A yes must be followed by {@link #release}. */
  boolean tryKeepOpen() {
    if (keptOpen == MOST_KEPT_OPEN) {
      return false;
    }
    keptOpen++;
    return true;
  }

  void release() {
    keptOpen--;
  }

  /** How much a partition that must close its decompressor may decode beforehand. */
  int aheadBytes() {
    return Math.max(LEAST_AHEAD_BYTES, AHEAD_BYTES_IN_ALL / partitions);
  }
}
