package dev.reprise.bench.referee;

import java.util.Arrays;
import java.util.UUID;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * Random choices that are hashes of the seed and of what is chosen, so any thread can make them.
 */
final class Dice {
  private final long start;
  private final int choiceBits;

  /** Takes choices from one enum, of at most {@code 1 << choiceBits} constants. */
  Dice(long seed, int choiceBits) {
    start = mix(seed);
    this.choiceBits = choiceBits;
  }

  /** The index is below 16. */
  @SuppressWarnings("EnumOrdinal") // Reordering the choices would change the input.
  long bits(Enum<?> choice, long subject, int index) {
    return mix(start + (subject << (choiceBits + 4) | choice.ordinal() << 4 | index));
  }

  /** Uniform in [0, 1). */
  double unit(Enum<?> choice, long subject, int index) {
    return (bits(choice, subject, index) >>> 11) * 0x1p-53;
  }

  int below(int bound, Enum<?> choice, long subject, int index) {
    return (int) (unit(choice, subject, index) * bound);
  }

  int pick(double[] cumulative, Enum<?> choice, long subject, int index) {
    int at =
        Arrays.binarySearch(
            cumulative, unit(choice, subject, index) * cumulative[cumulative.length - 1]);
    return at < 0 ? -at - 1 : at;
  }

  static double[] zipf(int ranks, double skew) {
    return cumulative(
        IntStream.rangeClosed(1, ranks).mapToDouble(rank -> StrictMath.pow(rank, -skew)));
  }

  static double[] cumulative(DoubleStream weights) {
    double[] sums = weights.toArray();
    for (int i = 1; i < sums.length; i++) {
      sums[i] += sums[i - 1];
    }
    return sums;
  }

  /** A random UUID's text. */
  static String uuid(long high, long low) {
    return new UUID((high & ~0xF000L) | 0x4000, low >>> 2 | Long.MIN_VALUE).toString();
  }

  static long mix(long x) {
    for (int round = 0; round < 3; round++) {
      x = (x ^ x >>> 31) * 0x9E3779B97F4A7C15L + 1;
    }
    return x;
  }
}
