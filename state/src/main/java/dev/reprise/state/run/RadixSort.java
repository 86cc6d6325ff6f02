package dev.reprise.state.run;

import dev.reprise.host.Background;
import dev.reprise.host.SpareBuffers;

/** A stable sort of numbers by their high bits, which carry a payload in their low ones. */
public final class RadixSort {
  private static final int MAX_DIGIT_BITS = 11;

  private static final int LEAST_SPARE_ITEMS = 16 << 10;
  private static final SpareBuffers<long[]> ARRAYS = new SpareBuffers<>();

  private RadixSort() {}

  /** An array for at least so many items, with any content. */
  public static long[] take(int count) {
    return count < LEAST_SPARE_ITEMS
        ? new long[count]
        : ARRAYS.take(array -> array.length >= count, () -> new long[count + count / 4]);
  }

  /** Takes back an array that its holder will not touch again. */
  public static void give(long[] array) {
    if (array.length >= LEAST_SPARE_ITEMS) {
      ARRAYS.give(array);
    }
  }

  /**
   * Sorts the first {@code count} items by their bits from {@code lowestBit} up, unsigned.
   *
   * @return the sorted items, in the same array, or in another that takes its place
   */
  public static long[] sort(long[] items, int count, int lowestBit) {
    long varying = 0;
    for (int i = 1; i < count; i++) {
      varying |= items[i] ^ items[0];
    }
    int bits = 64 - Long.numberOfLeadingZeros(varying) - lowestBit;
    if (bits <= 0) {
      return items;
    }
    int digitBits = Math.ceilDiv(bits, Math.ceilDiv(bits, MAX_DIGIT_BITS));
    long[] from = items;
    long[] to = take(count);
    for (int shift = lowestBit; shift < lowestBit + bits; shift += digitBits) {
      scatter(from, to, count, shift, (1 << digitBits) - 1);
      Background.giveWay();
      long[] filled = to;
      to = from;
      from = filled;
    }
    give(to);
    return from;
  }

  private static void scatter(long[] from, long[] to, int count, int shift, int mask) {
    int[] starts = new int[mask + 2];
    for (int i = 0; i < count; i++) {
      starts[((int) (from[i] >>> shift) & mask) + 1]++;
    }
    Background.giveWay();
    for (int digit = 1; digit <= mask; digit++) {
      starts[digit] += starts[digit - 1];
    }
    for (int i = 0; i < count; i++) {
      to[starts[(int) (from[i] >>> shift) & mask]++] = from[i];
    }
  }
}
