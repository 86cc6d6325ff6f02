package dev.reprise.data.json;

import dev.reprise.data.bytes.Ascii;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Days;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.codec.WriterGenerator;
import java.util.HexFormat;
import java.util.stream.LongStream;

/**
 * Writes JSON's scalar values. Generated writers call the put methods by name; each takes an array
 * with room enough and an offset, and returns the offset after what it put.
 */
public final class JsonOutput {
  /** With a greater scale, a small decimal has an exponent. */
  public static final int MAX_PLAIN_SCALE = 6;

  private static final long YEAR_0 = Days.of(0, 1, 1) * 86_400L;
  private static final long YEAR_10000 = Days.of(10_000, 1, 1) * 86_400L;
  private static final long ZEROS = '0' * LittleEndian.ONES;
  private static final long EIGHT_DIGITS = 100_000_000;
  static final long[] POWERS = LongStream.iterate(1, x -> x * 10).limit(19).toArray();

  /** The digits of each number below 1,000, in four bytes. A table of fours misses the cache. */
  private static final byte[] THREES = threes();

  private JsonOutput() {}

  /** Puts the lowest {@code count} bytes of a word. */
  static int putText(long word, int count, byte[] to, int at) {
    Unchecked.putLong(to, at, word);
    return at + count;
  }

  private static int putAscii(String text, byte[] to, int at) {
    for (int i = 0; i < text.length(); i++) {
      to[at + i] = (byte) text.charAt(i);
    }
    return at + text.length();
  }

  static void writeAscii(String text, ByteWriter out) {
    out.size(putAscii(text, out.reserve(text.length()), out.size()));
  }

  public static int putBoolean(boolean value, byte[] to, int at) {
    return value ? putText(0x65757274L, 4, to, at) : putText(0x65736C6166L, 5, to, at);
  }

  /** Unlike a long, an int is often a small count. */
  public static int putInt(int value, byte[] to, int at) {
    if (value >= 0 && value < 10) {
      Unchecked.putByte(to, at, '0' + value);
      return at + 1;
    }
    return putLong(value, to, at);
  }

  public static int putLong(long value, byte[] to, int at) {
    if (value < 0 || value >= EIGHT_DIGITS * EIGHT_DIGITS) {
      return putRareLong(value, to, at);
    }
    if (value < EIGHT_DIGITS) {
      return putWithoutZeros(value, to, at);
    }
    long high = value / EIGHT_DIGITS;
    return putText(
        digits(value - high * EIGHT_DIGITS) | ZEROS, 8, to, putWithoutZeros(high, to, at));
  }

  private static int putRareLong(long value, byte[] to, int at) {
    if (value < 0 && value > -EIGHT_DIGITS) {
      to[at] = '-';
      return putWithoutZeros(-value, to, at + 1);
    }
    long low = Math.abs(value % EIGHT_DIGITS);
    return putText(digits(low) | ZEROS, 8, to, putLong(value / EIGHT_DIGITS, to, at));
  }

  private static int putWithoutZeros(long value, byte[] to, int at) {
    long digits = digits(value);
    int zeroBits = Long.numberOfTrailingZeros(digits | 1L << 56) & ~7;
    return putText((digits | ZEROS) >>> zeroBits, 8 - (zeroBits >>> 3), to, at);
  }

  /** Puts a number that has at most so many digits, with zeros before it if it has fewer. */
  static int putPadded(long value, int count, byte[] to, int at) {
    if (count > 8) {
      long high = value / EIGHT_DIGITS;
      return putText(
          digits(value - high * EIGHT_DIGITS) | ZEROS, 8, to, putPadded(high, count - 8, to, at));
    }
    return putText((digits(value) | ZEROS) >>> (64 - 8 * count), count, to, at);
  }

  /** Puts a number that is not negative, with a point before its last 0 to 18 digits. */
  static int putScaled(long digits, int scale, byte[] to, int at) {
    if (scale == 0) {
      return putLong(digits, to, at);
    }
    long whole = digits / POWERS[scale];
    int point = putLong(whole, to, at);
    to[point] = '.';
    return putPadded(digits - whole * POWERS[scale], scale, to, point + 1);
  }

  /** Puts a decimal of up to 18 digits, whose scale is at most {@link #MAX_PLAIN_SCALE}. */
  public static int putDecimal(long digits, int scale, byte[] to, int at) {
    return putScaled(Math.abs(digits), scale, to, putText('-', (int) (digits >>> 63), to, at));
  }

  public static boolean hasUsualYear(long seconds) {
    return seconds >= YEAR_0 && seconds < YEAR_10000;
  }

  /** Puts a time whose year has four digits, in quotes. */
  public static int putInstant(long seconds, long nanos, byte[] to, int start) {
    int at = putDateAndTime(seconds, 'T', to, putText('"', 1, to, start));
    // Of the point and nine digits, it keeps as many threes as are needed.
    long first = nanos / EIGHT_DIGITS;
    long rest = digits(nanos - first * EIGHT_DIGITS);
    putText(rest | ZEROS, 8, to, putText('.' | ('0' + first) << 8, 2, to, at));
    int kept = Long.signum(nanos) * 4 + Long.signum(rest >>> 16) * 3 + Long.signum(rest >>> 40) * 3;
    return putText('Z' | '"' << 8, 2, to, at + kept);
  }

  public static int putUuid(long high, long low, byte[] to, int start) {
    long second = hex(high);
    long third = hex(low >>> 32);
    int at = putText('"', 1, to, start);
    at = putText(hex(high >>> 32), 8, to, at);
    at = putText(second << 8 | '-', 5, to, at);
    at = putText(second >>> 32 << 8 | '-', 5, to, at);
    at = putText(third << 8 | '-', 5, to, at);
    at = putText(third >>> 32 << 8 | '-', 5, to, at);
    at = putText(hex(low), 8, to, at);
    return putText('"', 1, to, at);
  }

  /** The digits of the low 32 bits. */
  private static long hex(long bits) {
    return Digits.hex(Long.reverseBytes(Long.expand(bits, Digits.NIBBLES)), Digits.LOWER_CASE);
  }

  /** Puts seconds since 1970 as {@code 2027-01-31T03:00:00}. The year must have four digits. */
  static int putDateAndTime(long seconds, char between, byte[] to, int at) {
    long days = Math.floorDiv(seconds, 86_400);
    int second = (int) (seconds - days * 86_400);
    long date = digits(Days.date((int) days));
    long time = digits(second + second / 60 * 40L + second / 3600 * 4000L) >>> 16;
    // "0000-00-", "00T00:00" and ":00", with the digits spread over their zeros.
    putText(0x2D30302D30303030L | Long.expand(date, 0x00FFFF00FFFFFFFFL), 8, to, at);
    long middle = 0x30303A3030003030L | (long) between << 16 | date >>> 48;
    putText(middle | Long.expand(time, 0xFFFF00FFFF000000L), 8, to, at + 8);
    return putText(0x30303AL | time >>> 32 << 8, 3, to, at + 16);
  }

  /** Splits a number below 10^8 into a digit a byte. */
  private static long digits(long value) {
    long thousands = (value * 274_877_907) >>> 38; // value / 1,000
    long millions = (value * 1_125_899_907) >>> 50; // value / 1,000,000
    return three(millions) >>> 8
        | three(thousands - millions * 1000) << 16
        | three(value - thousands * 1000) << 40;
  }

  private static long three(long number) {
    return Unchecked.getInt(THREES, 4 * number);
  }

  private static byte[] threes() {
    var digits = new byte[4 * 1000];
    for (int number = 0; number < 1000; number++) {
      for (int place = 2, rest = number; place >= 0; place--, rest /= 10) {
        digits[4 * number + place] = (byte) (rest % 10);
      }
    }
    return digits;
  }

  public static int putFloat(float value, byte[] to, int at) {
    return putAscii(Float.isFinite(value) ? Float.toString(value) : "\"" + value + "\"", to, at);
  }

  public static int putDouble(double value, byte[] to, int at) {
    return putAscii(Double.isFinite(value) ? Double.toString(value) : "\"" + value + "\"", to, at);
  }

  /** Returns -1 unless the string is short and plain. */
  static int putString(String value, byte[] to, int at) {
    return value.length() <= WriterGenerator.SHORT_STRING ? putPlainString(value, to, at) : -1;
  }

  private static int putPlainString(String value, byte[] to, int at) {
    if (!Ascii.copy(value, to, at + 1, true)) {
      return -1;
    }
    Unchecked.putByte(to, at, '"');
    Unchecked.putByte(to, at + 1 + value.length(), '"');
    return at + value.length() + 2;
  }

  public static void writeString(String value, ByteWriter out) {
    int end = putPlainString(value, out.reserve(value.length() + 2), out.size());
    if (end >= 0) {
      out.size(end);
      return;
    }
    out.writeByte('"');
    for (int i = 0; (i = Utf8.encode(value, i, out, true)) < value.length(); i++) {
      writeEscape(value.charAt(i), out);
    }
    out.writeByte('"');
  }

  private static void writeEscape(char unit, ByteWriter out) {
    out.writeByte('\\');
    int simple = "\"\\\b\f\n\r\t".indexOf(unit);
    if (simple >= 0) {
      out.writeByte("\"\\bfnrt".charAt(simple));
    } else {
      writeAscii("u" + HexFormat.of().withUpperCase().toHexDigits(unit), out);
    }
  }
}
