package dev.reprise.data.json;

import static dev.reprise.data.bytes.Unchecked.getLong;
import static dev.reprise.data.json.JsonInput.abbreviated;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.reprise.data.bytes.Ascii;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.Unchecked;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Reads JSON's numbers. Generated readers call these methods by name. */
final class JsonNumbers {
  private static final int MAX_CHARS = 1000;
  private static final long[] POWERS = {1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000};

  private JsonNumbers() {}

  /** Unlike a long, an int is often a small count. */
  static int readInt(JsonInput in) {
    int at = in.position();
    int digit = (Unchecked.getInt(in.array(), at) & 0xFFFF) ^ (',' << 8 | '0');
    if (digit < 10) {
      in.position(at + 1);
      return digit;
    }
    long value = readLong(in);
    if (value != (int) value) {
      throw outOfRange(value, "int");
    }
    return (int) value;
  }

  static long readLong(JsonInput in) {
    long value = readPlain(in);
    return value >= 0 ? value : readOther(in);
  }

  /** Reads up to 15 digits with no sign, space, fraction or exponent, or else returns -1. */
  private static long readPlain(JsonInput in) {
    byte[] array = in.array();
    int at = in.position();
    long word = getLong(array, at);
    long notDigits = Digits.others(word);
    if ((word & 0xF0FF) == 0x3030 || (byte) notDigits != 0) { // A leading zero, or no digit.
      return -1;
    }
    if (notDigits != 0) {
      int count = Long.numberOfTrailingZeros(notDigits) >>> 3;
      return endsAt(in, array, at + count) ? Digits.valueOf(word << (-8 * count)) : -1;
    }
    long rest = getLong(array, at + 8L);
    int count = Long.numberOfTrailingZeros(Digits.others(rest)) >>> 3;
    return count < 8 && endsAt(in, array, at + 8 + count)
        ? Digits.valueOf(word) * POWERS[count] + Digits.valueOf(rest << 8 << (56 - 8 * count))
        : -1;
  }

  /** Moves to the end of some digits, unless a fraction or an exponent follows. */
  private static boolean endsAt(JsonInput in, byte[] array, int end) {
    int after = Unchecked.getByte(array, end);
    if (after != ',' && (after == '.' || (after | 0x20) == 'e')) {
      return false;
    }
    in.position(end);
    return true;
  }

  private static long readOther(JsonInput in) {
    boolean negative = in.peek() == '-';
    int start = in.position();
    in.position(negative ? start + 1 : start);
    long value = readPlain(in);
    if (value >= 0) {
      return negative ? -value : value;
    }
    in.position(start);
    String text = readText(in, "a whole number");
    if (in.plainOnly && text.chars().anyMatch(it -> it == '.' || it > '9')) {
      throw new BadLine("expected a whole number, but found " + abbreviated(text));
    }
    return exactly(text);
  }

  private static long exactly(String text) {
    BigDecimal number = decimal(text);
    try {
      return number.longValueExact();
    } catch (ArithmeticException e) {
      throw number.abs().compareTo(BigDecimal.valueOf(Long.MAX_VALUE)) > 0
          ? outOfRange(abbreviated(text), "long")
          : new BadLine("expected a whole number, but found " + abbreviated(text));
    }
  }

  static BigInteger readBigInteger(JsonInput in) {
    String text = readText(in, "a whole number");
    BigDecimal number = in.isOwn ? decimal(text) : decimal(text).stripTrailingZeros();
    if (number.scale() > 0 || number.scale() < -MAX_CHARS) {
      throw new BadLine("expected a whole number, but found " + abbreviated(text));
    }
    return number.toBigInteger();
  }

  static BigDecimal readDecimal(JsonInput in) {
    return decimal(readText(in, "a number"));
  }

  private static BigDecimal decimal(String text) {
    try {
      return new BigDecimal(text);
    } catch (NumberFormatException e) {
      throw new BadLine("the exponent of " + abbreviated(text) + " is too large");
    }
  }

  static double readDouble(JsonInput in) {
    if (isWord(in)) {
      return readNotFinite(in);
    }
    String text = readText(in, "a number");
    double value = NumberInput.parseDouble(text, true);
    if (Double.isInfinite(value)) {
      throw outOfRange(abbreviated(text), "double");
    }
    return value;
  }

  static float readFloat(JsonInput in) {
    if (isWord(in)) {
      return (float) readNotFinite(in);
    }
    String text = readText(in, "a number");
    float value = NumberInput.parseFloat(text, true);
    if (Float.isInfinite(value)) {
      throw outOfRange(abbreviated(text), "float");
    }
    return value;
  }

  /** Whether a string comes next that is not taken for a number in quotes. */
  private static boolean isWord(JsonInput in) {
    return in.peek() == '"' && !isQuotedNumber(in);
  }

  private static boolean isQuotedNumber(JsonInput in) {
    byte[] array = in.array();
    int first = array[in.position() + 1] == '-' ? in.position() + 2 : in.position() + 1;
    return !in.hasOldRules() && array[first] >= '0' && array[first] <= '9';
  }

  /** Whether text names one of the numbers that JSON has to hold as strings. */
  static boolean isNotFinite(String text) {
    return text.equals("NaN") || text.equals("Infinity") || text.equals("-Infinity");
  }

  private static double readNotFinite(JsonInput in) {
    int start = in.position();
    String text = JsonStrings.readString(in);
    if (!isNotFinite(text)) {
      in.position(start);
      throw in.expected("a number");
    }
    return Double.parseDouble(text);
  }

  private static String readText(JsonInput in, String description) {
    return in.peek() == '"' && isQuotedNumber(in)
        ? readQuoted(in, description)
        : readBare(in, description);
  }

  private static String readQuoted(JsonInput in, String description) {
    int quote = in.position();
    in.position(quote + 1);
    try {
      String text = readBare(in, description);
      if (in.array()[in.position()] == '"') {
        in.position(in.position() + 1);
        return text;
      }
    } catch (BadLine _) {
      // The error below shows the whole string.
    }
    in.position(quote);
    throw in.expected(description);
  }

  private static String readBare(JsonInput in, String description) {
    int start = in.position();
    skip(in, description);
    if (in.position() - start > MAX_CHARS && !in.isOwn) {
      throw new BadLine("a number is longer than " + MAX_CHARS + " characters");
    }
    return Ascii.string(in.array(), start, in.position() - start);
  }

  /** Checks the number that starts at the cursor, and passes over it. */
  static void skip(JsonInput in, String description) {
    byte[] array = in.array();
    int first = array[in.position()] == '-' ? in.position() + 1 : in.position();
    int at = skipDigits(in, first, description);
    if (array[first] == '0' && at > first + 1) {
      throw in.expected("a number without leading zeros");
    }
    if (array[at] == '.') {
      at = skipDigits(in, at + 1, description);
    }
    if ((array[at] | 0x20) == 'e') {
      boolean signed = array[at + 1] == '+' || array[at + 1] == '-';
      at = skipDigits(in, signed ? at + 2 : at + 1, description);
    }
    in.position(at);
  }

  private static int skipDigits(JsonInput in, int from, String description) {
    int at = from;
    long notDigits = Digits.others(getLong(in.array(), at));
    while (notDigits == 0) {
      at += 8;
      notDigits = Digits.others(getLong(in.array(), at));
    }
    at += Long.numberOfTrailingZeros(notDigits) >>> 3;
    if (at == from) {
      throw in.expected(description);
    }
    return at;
  }

  static BadLine outOfRange(Object value, String type) {
    return new BadLine(value + " is out of range for the type " + type);
  }
}
