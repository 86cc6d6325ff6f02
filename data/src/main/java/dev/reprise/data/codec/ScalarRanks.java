package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.DateTimeException;
import java.time.Year;
import java.time.YearMonth;
import java.time.temporal.ChronoField;
import org.jspecify.annotations.Nullable;

/**
 * The ranks of scalars, for {@link SortKeys}.
 *
 * <pre>
 * whole number = 0x80 + n if it is under 120, or else 0xF7 + width | bytes, highest first
 * float        = its bits as a signed number that sorts as it does, with the sign bit flipped
 * string       = each UTF-16 unit as UTF-8, with 1 added to each byte | 0
 * bytes        = each byte, with 0 as 1 1 and 1 as 1 2 | 0
 * decimal      = 0x80 for zero, or 0x81 | exponent | digits + 1, without trailing zeros | 0
 * </pre>
 *
 * A negative whole number n has the inverted bytes of ~n, and a negative decimal those of its
 * magnitude. Dates and times are whole numbers, with the instant before the offset.
 */
final class ScalarRanks {
  private static final int ZERO = 0x80;
  private static final int SMALL = 120;

  /** More than the bytes of a key can stand for. */
  private static final int MOST_TRAILING_ZEROS = 200_000;

  private ScalarRanks() {}

  static void rank(Kind kind, ByteReader avro, ByteWriter out, @Nullable ByteWriter scales) {
    switch (kind) {
      case BOOLEAN -> out.writeByte(avro.readByte());
      case BYTE, SHORT, CHAR, INT, LONG, ENUM, LOCAL_DATE, LOCAL_TIME ->
          writeWhole(avro.readZigzag(), out);
      case INSTANT, DURATION, LOCAL_DATE_TIME -> {
        writeWhole(avro.readZigzag(), out);
        writeWhole(avro.readZigzag(), out);
      }
      case FLOAT -> out.writeFixedInt(Integer.reverseBytes(sortable(avro.readFixedInt())) ^ ZERO);
      case DOUBLE -> out.writeFixedLong(Long.reverseBytes(sortable(avro.readFixedLong())) ^ ZERO);
      case UUID -> flipSigns(avro, out);
      case STRING, MONTH_DAY -> writeString(avro, out);
      case BYTES -> writeBytes(avro, out);
      case DECIMAL -> writeDecimal(Decimals.read(avro), out, scales);
      case BIG_INTEGER -> writeDecimal(Decimals.read(avro), out, null);
      case OFFSET_DATE_TIME -> {
        long localSeconds = avro.readZigzag();
        long nanos = avro.readZigzag();
        long offset = avro.readZigzag();
        writeWhole(localSeconds - offset, out);
        writeWhole(nanos, out);
        writeWhole(offset, out);
      }
      case ZONED_DATE_TIME -> {
        rank(Kind.OFFSET_DATE_TIME, avro, out, null);
        writeString(avro, out);
      }
      case YEAR -> writeWhole(((Year) Scalars.read(kind, avro)).getValue(), out);
      case YEAR_MONTH ->
          writeWhole(
              ((YearMonth) Scalars.read(kind, avro)).getLong(ChronoField.PROLEPTIC_MONTH), out);
      default -> throw new IllegalArgumentException(kind + " has no rank");
    }
  }

  /** With no {@code scales}, decimals have no trailing zeros. */
  static void unrank(Kind kind, ByteReader key, ByteWriter avro, @Nullable ByteReader scales) {
    try {
      switch (kind) {
        case BOOLEAN -> avro.writeByte(key.readByte());
        case BYTE, SHORT, CHAR, INT, LONG, ENUM, LOCAL_DATE, LOCAL_TIME ->
            avro.writeZigzag(readWhole(key, 0));
        case INSTANT, DURATION, LOCAL_DATE_TIME -> {
          avro.writeZigzag(readWhole(key, 0));
          avro.writeZigzag(readWhole(key, 0));
        }
        case FLOAT -> avro.writeFixedInt(sortable(Integer.reverseBytes(key.readFixedInt() ^ ZERO)));
        case DOUBLE -> avro.writeFixedLong(sortable(Long.reverseBytes(key.readFixedLong() ^ ZERO)));
        case UUID -> flipSigns(key, avro);
        case STRING, MONTH_DAY -> Scalars.writeString(readString(key), avro);
        case BYTES -> unrankBytes(key, avro);
        case DECIMAL -> Decimals.write(readDecimal(key, scales), avro);
        case BIG_INTEGER -> Decimals.write(withScale(readDecimal(key, null), 0), avro);
        case OFFSET_DATE_TIME -> {
          long seconds = readWhole(key, 0);
          long nanos = readWhole(key, 0);
          long offset = readWhole(key, 0);
          avro.writeZigzag(seconds + offset);
          avro.writeZigzag(nanos);
          avro.writeZigzag(offset);
        }
        case ZONED_DATE_TIME -> {
          unrank(Kind.OFFSET_DATE_TIME, key, avro, null);
          Scalars.writeString(readString(key), avro);
        }
        case YEAR -> Scalars.write(kind, Year.of(Math.toIntExact(readWhole(key, 0))), avro);
        case YEAR_MONTH ->
            Scalars.write(kind, YearMonth.of(0, 1).plusMonths(readWhole(key, 0)), avro);
        default -> throw new IllegalArgumentException(kind + " has no rank");
      }
    } catch (ArithmeticException | DateTimeException | NumberFormatException e) {
      throw new Malformed("a sort key is damaged: " + e.getMessage());
    }
  }

  /** Negative floats sort against their bits. This is its own inverse. */
  private static int sortable(int bits) {
    return bits ^ (bits >> 31 >>> 1);
  }

  private static long sortable(long bits) {
    return bits ^ (bits >> 63 >>> 1);
  }

  /** A UUID compares as two signed numbers. */
  private static void flipSigns(ByteReader in, ByteWriter out) {
    out.writeFixedLong(in.readFixedLong() ^ ZERO);
    out.writeFixedLong(in.readFixedLong() ^ ZERO);
  }

  private static void writeWhole(long number, ByteWriter out) {
    long sign = number >> 63;
    long magnitude = number ^ sign;
    if (magnitude < SMALL) {
      out.writeByte(ZERO + (int) number);
      return;
    }
    int width = Long.BYTES - Long.numberOfLeadingZeros(magnitude) / Byte.SIZE;
    out.writeByte((ZERO + SMALL - 1 + width) ^ (int) sign);
    out.writeLowBytes(Long.reverseBytes(number) >>> (-Byte.SIZE * width), width);
  }

  /** {@code inverted} is 0xFF if the bytes are, and otherwise 0. */
  private static long readWhole(ByteReader key, int inverted) {
    int first = (key.readByte() ^ inverted) - ZERO;
    int width = (first ^ (first >> 31)) - SMALL + 1;
    long number = width > 0 ? first >> 31 : first;
    for (int i = 0; i < width; i++) {
      number = number << Byte.SIZE | (key.readByte() ^ inverted);
    }
    return number;
  }

  private static void writeString(ByteReader avro, ByteWriter out) {
    byte[] text = avro.array();
    int start = out.size();
    for (int at = avro.skip(Scalars.readLength(avro)); at < avro.position(); ) {
      if ((text[at] & 0xFF) < 0xF0) {
        out.writeByte(text[at++]);
      } else { // Java sorts a surrogate pair before the last 8,192 single units.
        for (char half : Character.toChars(Utf8.codePointAt(text, at, avro.position()))) {
          Utf8.encode(String.valueOf(half), out);
        }
        at += 4;
      }
    }
    for (int at = start; at < out.size(); at++) {
      out.array()[at]++;
    }
    out.writeByte(0);
  }

  private static String readString(ByteReader key) {
    var text = new ByteWriter();
    for (int next = key.readByte(); next != 0; next = key.readByte()) {
      text.writeByte(next - 1);
    }
    return Utf8.decode(text.array(), 0, text.size());
  }

  private static void writeBytes(ByteReader avro, ByteWriter out) {
    for (int at = avro.skip(Scalars.readLength(avro)); at < avro.position(); at++) {
      int next = avro.array()[at] & 0xFF;
      if (next <= 1) {
        out.writeByte(1);
        next++;
      }
      out.writeByte(next);
    }
    out.writeByte(0);
  }

  private static void unrankBytes(ByteReader key, ByteWriter avro) {
    int from = key.position();
    int length = 0;
    for (int next = key.readByte(); next != 0; next = key.readByte(), length++) {
      if (next == 1) {
        key.readByte();
      }
    }
    avro.writeZigzag(length);
    byte[] rank = key.array();
    byte[] to = avro.reserve(length);
    int end = avro.size() + length;
    for (int at = avro.size(); at < end; at++) {
      byte next = rank[from++];
      to[at] = next == 1 ? (byte) (rank[from++] - 1) : next;
    }
    avro.size(end);
  }

  private static void writeDecimal(BigDecimal number, ByteWriter out, @Nullable ByteWriter scales) {
    if (scales != null) {
      scales.writeZigzag(number.scale());
    }
    if (number.signum() == 0) {
      out.writeByte(ZERO);
      return;
    }
    int start = out.size();
    String digits = number.unscaledValue().abs().toString();
    out.writeByte(ZERO + 1);
    writeWhole((long) digits.length() - number.scale(), out);
    int end = digits.length();
    while (digits.charAt(end - 1) == '0') {
      end--;
    }
    for (int i = 0; i < end; i++) {
      out.writeByte(digits.charAt(i) - '0' + 1);
    }
    out.writeByte(0);
    if (number.signum() < 0) {
      for (int at = start; at < out.size(); at++) {
        out.array()[at] ^= (byte) 0xFF;
      }
    }
  }

  private static BigDecimal readDecimal(ByteReader key, @Nullable ByteReader scales) {
    int sign = key.readByte() - ZERO;
    BigDecimal number = BigDecimal.ZERO;
    if (sign != 0) {
      int inverted = sign < 0 ? 0xFF : 0;
      long exponent = readWhole(key, inverted);
      var digits = new StringBuilder();
      for (int next = key.readByte() ^ inverted; next != 0; next = key.readByte() ^ inverted) {
        digits.append((char) ('0' + next - 1));
      }
      var unscaled = new BigInteger(digits.toString());
      number =
          new BigDecimal(
              sign < 0 ? unscaled.negate() : unscaled, Math.toIntExact(digits.length() - exponent));
    }
    return scales == null ? number : withScale(number, Scalars.readInt(scales));
  }

  private static BigDecimal withScale(BigDecimal number, int scale) {
    if (number.signum() != 0 && Math.abs((long) scale - number.scale()) > MOST_TRAILING_ZEROS) {
      throw new Malformed("a sort key's decimal has a scale of " + scale);
    }
    return number.setScale(scale);
  }
}
