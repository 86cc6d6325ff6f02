package dev.reprise.api.connect;

import dev.reprise.api.internal.decimal.Rescaling;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * What a column must be given, if a sink is ever to write it. See {@link TablePlace#limits}.
 *
 * @param path the column's name, and then those of any {@linkplain RowSchema.Type#parts parts}. If
 *     the records are not rows, it names a header
 * @param above with {@code below}, what is measured must lie strictly between them
 * @param type the column's, as a message should name it
 */
public record ColumnLimit(
    List<String> path, Measure measure, BigDecimal above, BigDecimal below, String type) {
  /** What is asked of a value. All but the first let a null pass. */
  public enum Measure {
    NOT_NULL,
    /** A number is within the bounds, or is not a number. */
    NUMBER,
    /** A number neither overflows nor becomes zero when it is rounded to a {@code float}. */
    FLOAT,
    /** The same for a {@code double}. */
    DOUBLE,
    /** The seconds since 1970 of a date or a timestamp, in UTC, are within the bounds. */
    SECONDS,
    /** A string's code points are within the bounds, and none is NUL or half a surrogate pair. */
    CHARACTERS,
    /** A partition's folder can be named for the value. */
    FOLDER_NAME,

    /** A string has no half of a surrogate pair. It holds from feature level 6 on. */
    UTF_8,

    /**
     * The bytes of a whole message as it is published, with 10 more for each header, are within the
     * bounds, if need be once they are compressed. Its path names Kafka's kind of compression. It
     * holds from feature level 8 on.
     */
    MESSAGE_BYTES
  }

  /** {@code setting} tells the user where the limit comes from. */
  public static ColumnLimit messageBytes(long most, String compression, String setting) {
    return new ColumnLimit(
        List.of(compression),
        Measure.MESSAGE_BYTES,
        BigDecimal.ONE.negate(),
        BigDecimal.valueOf(most + 1),
        setting);
  }

  public static ColumnLimit notNull(List<String> path) {
    return new ColumnLimit(path, Measure.NOT_NULL, BigDecimal.ZERO, BigDecimal.ZERO, "NOT NULL");
  }

  public static ColumnLimit utf8(List<String> path) {
    return new ColumnLimit(
        path,
        Measure.UTF_8,
        BigDecimal.ZERO,
        BigDecimal.ZERO,
        "UTF-8, with no half of a surrogate pair");
  }

  public static ColumnLimit folderName(String column) {
    return new ColumnLimit(
        List.of(column),
        Measure.FOLDER_NAME,
        BigDecimal.ZERO,
        BigDecimal.ZERO,
        "a folder's name, of up to 255 bytes of UTF-8");
  }

  /** Numbers that have at most so many digits once they are rounded half up to the scale. */
  public static ColumnLimit digits(List<String> path, int precision, int scale) {
    BigDecimal below =
        BigDecimal.ONE
            .scaleByPowerOfTen(precision - scale)
            .subtract(BigDecimal.valueOf(5, scale + 1));
    return new ColumnLimit(
        path, Measure.NUMBER, below.negate(), below, "decimal(" + precision + "," + scale + ")");
  }

  /** Numbers that round to a signed integer of so many bits. */
  public static ColumnLimit bits(List<String> path, int bits, String type) {
    BigDecimal below = BigDecimal.TWO.pow(bits - 1).subtract(new BigDecimal("0.5"));
    return new ColumnLimit(path, Measure.NUMBER, below.add(BigDecimal.ONE).negate(), below, type);
  }

  public static ColumnLimit floatRange(List<String> path, String type) {
    return new ColumnLimit(path, Measure.FLOAT, BigDecimal.ZERO, BigDecimal.ZERO, type);
  }

  public static ColumnLimit doubleRange(List<String> path, String type) {
    return new ColumnLimit(path, Measure.DOUBLE, BigDecimal.ZERO, BigDecimal.ZERO, type);
  }

  /** Dates or timestamps from the first to the last, both included. */
  public static ColumnLimit times(List<String> path, Instant first, Instant last) {
    var nanosecond = BigDecimal.valueOf(1, 9);
    return new ColumnLimit(
        path,
        Measure.SECONDS,
        seconds(first).subtract(nanosecond),
        seconds(last).add(nanosecond),
        "from " + first + " to " + last);
  }

  public static ColumnLimit characters(List<String> path, int most, String type) {
    return new ColumnLimit(
        path, Measure.CHARACTERS, BigDecimal.ONE.negate(), BigDecimal.valueOf(most + 1L), type);
  }

  /**
   * A number at a column's scale. {@link BigDecimal#setScale} can take hours for a short number
   * with a huge exponent. So one that no column could hold comes back as it is, with its own scale.
   */
  public static BigDecimal rescaled(BigDecimal number, int scale, RoundingMode mode) {
    return Rescaling.to(scale, number, mode);
  }

  /** What {@link Measure#SECONDS} measures. */
  public static BigDecimal seconds(Instant time) {
    return BigDecimal.valueOf(time.getEpochSecond()).add(BigDecimal.valueOf(time.getNano(), 9));
  }

  /** Gives the path and type of each scalar in these columns, however deep it lies. */
  public static void forEachScalar(
      List<RowSchema.Field> columns, BiConsumer<List<String>, RowSchema.Type> action) {
    for (RowSchema.Field column : columns) {
      if (column.type().parts().isEmpty()) {
        action.accept(List.of(column.name()), column.type());
      }
      forEachScalar(
          column.type().parts(),
          (inner, type) -> {
            var path = new ArrayList<>(inner);
            path.addFirst(column.name());
            action.accept(path, type);
          });
    }
  }
}
