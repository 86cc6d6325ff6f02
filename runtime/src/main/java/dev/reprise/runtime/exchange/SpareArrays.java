package dev.reprise.runtime.exchange;

import dev.reprise.host.SpareBuffers;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The arrays of batches that have been handled. Batches wait in queues for longer than a young
 * collection's period, so fresh ones would be nearly all that the collector copies and promotes.
 */
final class SpareArrays {
  private static final int SMALLEST_BYTES = 512;
  private static final int SIZES = 8;

  /** A full batch is a power of two, and the record that went over it. */
  private static final int SLACK_BYTES = 256;

  private static final long KEPT_BYTES_A_SIZE =
      Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 16 / SIZES);

  private static final List<SpareBuffers<byte[]>> SPARE =
      IntStream.range(0, SIZES)
          .mapToObj(size -> new SpareBuffers<byte[]>(Math.ceilDiv(KEPT_BYTES_A_SIZE, length(size))))
          .toList();

  private SpareArrays() {}

  static boolean holds(int length) {
    return length > SMALLEST_BYTES / 2 && sizeFor(length) < SIZES;
  }

  /** An array of any content, for a length that this {@link #holds}. */
  static byte[] take(int length) {
    int size = sizeFor(length);
    byte[] array = SPARE.get(size).poll();
    return array != null ? array : new byte[length(size)];
  }

  static void give(byte[] array) {
    SPARE.get(sizeFor(array.length)).give(array);
  }

  private static int length(int size) {
    return (SMALLEST_BYTES << size) + SLACK_BYTES;
  }

  private static int sizeFor(int length) {
    return Integer.SIZE - Integer.numberOfLeadingZeros((length - SLACK_BYTES - 1) / SMALLEST_BYTES);
  }
}
