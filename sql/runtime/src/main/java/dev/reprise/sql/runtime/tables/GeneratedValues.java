package dev.reprise.sql.runtime.tables;

import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * The values of the connector {@code datagen}. Each follows from a seed, so a row is the same
 * whenever it is read.
 */
public final class GeneratedValues {
  private GeneratedValues() {}

  /** The seed of a row, of a column within a row, or of an element within a column. */
  public static long seed(long outer, long index) {
    return new SplittableRandom(outer * 31 + index).nextLong();
  }

  /** Both bounds are included. */
  public static long whole(long seed, long least, long most) {
    long range = most - least + 1;
    return range == 0 ? seed : least + Long.remainderUnsigned(seed, range);
  }

  public static double fraction(long seed, double least, double most) {
    double share = new SplittableRandom(seed).nextDouble();
    return least * (1 - share) + most * share;
  }

  public static byte[] bytes(long seed, int length) {
    var bytes = new byte[length];
    new SplittableRandom(seed).nextBytes(bytes);
    return bytes;
  }

  public static String text(long seed, int length) {
    return HexFormat.of().formatHex(bytes(seed, (length + 1) / 2)).substring(0, length);
  }

  public static <E> List<E> list(long seed, int length, Function<Long, E> element) {
    return LongStream.range(0, length).mapToObj(i -> element.apply(seed(seed, i))).toList();
  }
}
