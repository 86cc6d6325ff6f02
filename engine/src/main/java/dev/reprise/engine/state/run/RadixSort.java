package dev.reprise.engine.state.run;

/** A stable sort of numbers by their high bits, which carry a payload in their low ones. */
public final class RadixSort {
  private static final int MAX_DIGIT_BITS = 11;

  private RadixSort() {}

  /**
   * Sorts the first {@code count} items by their bits from {@code lowestBit} up, unsigned.
   *
   * @return the sorted items, in the same array or another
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
    long[] to = new long[count];
    for (int shift = lowestBit; shift < lowestBit + bits; shift += digitBits) {
      scatter(from, to, count, shift, (1 << digitBits) - 1);
      long[] filled = to;
      to = from;
      from = filled;
    }
    return from;
  }

  private static void scatter(long[] from, long[] to, int count, int shift, int mask) {
    int[] starts = new int[mask + 2];
    for (int i = 0; i < count; i++) {
      starts[((int) (from[i] >>> shift) & mask) + 1]++;
    }
    for (int digit = 1; digit <= mask; digit++) {
      starts[digit] += starts[digit - 1];
    }
    for (int i = 0; i < count; i++) {
      to[starts[(int) (from[i] >>> shift) & mask]++] = from[i];
    }
  }
}
