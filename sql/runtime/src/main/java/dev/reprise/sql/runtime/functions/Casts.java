package dev.reprise.sql.runtime.functions;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.Locale;

/** Casts of numbers, booleans, text and bytes. Bad text throws, which TRY_CAST turns into NULL. */
public final class Casts {
  private Casts() {}

  @SqlFunction("CAST(STRING) BOOLEAN")
  public static boolean toBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "t", "true", "y", "yes", "1" -> true;
      case "f", "false", "n", "no", "0" -> false;
      default -> throw cannotCast(text, "BOOLEAN");
    };
  }

  @SqlFunction("CAST(BIGINT) BOOLEAN")
  public static boolean toBoolean(long value) {
    return value != 0;
  }

  @SqlFunction("CAST(STRING) TINYINT")
  public static byte toTinyint(String text) {
    return (byte) whole(text, Byte.MAX_VALUE, "TINYINT");
  }

  @SqlFunction("CAST(STRING) SMALLINT")
  public static short toSmallint(String text) {
    return (short) whole(text, Short.MAX_VALUE, "SMALLINT");
  }

  @SqlFunction("CAST(STRING) INT")
  public static int toInt(String text) {
    return (int) whole(text, Integer.MAX_VALUE, "INT");
  }

  @SqlFunction("CAST(STRING) BIGINT")
  public static long toBigint(String text) {
    return whole(text, Long.MAX_VALUE, "BIGINT");
  }

  @SqlFunction("CAST(STRING) FLOAT")
  public static float toFloat(String text) {
    try {
      return Float.parseFloat(text);
    } catch (NumberFormatException e) {
      throw cannotCast(text, "FLOAT");
    }
  }

  @SqlFunction("CAST(STRING) DOUBLE")
  public static double toDouble(String text) {
    try {
      return Double.parseDouble(text);
    } catch (NumberFormatException e) {
      throw cannotCast(text, "DOUBLE");
    }
  }

  @SqlFunction("CAST(STRING) DECIMAL")
  public static BigDecimal toDecimal(String text) {
    try {
      return new BigDecimal(text.trim());
    } catch (NumberFormatException e) {
      throw cannotCast(text, "DECIMAL");
    }
  }

  @SqlFunction("CAST(STRING) BYTES")
  public static byte[] toBytes(String text) {
    return text.getBytes(UTF_8);
  }

  @SqlFunction("CAST(BOOLEAN) STRING")
  public static String toText(boolean value) {
    return value ? "TRUE" : "FALSE";
  }

  @SqlFunction("CAST(BIGINT) STRING")
  public static String toText(long value) {
    return Long.toString(value);
  }

  @SqlFunction("CAST(FLOAT) STRING")
  public static String toText(float value) {
    return Float.toString(value);
  }

  @SqlFunction("CAST(DOUBLE) STRING")
  public static String toText(double value) {
    return Double.toString(value);
  }

  @SqlFunction("CAST(DECIMAL) STRING")
  public static String toText(BigDecimal value) {
    return value.toPlainString();
  }

  @SqlFunction("CAST(BYTES) STRING")
  public static String toText(byte[] value) {
    return new String(value, UTF_8);
  }

  /** Text from which the same bytes can be had again. */
  public static String exactText(byte[] bytes, String complaint) {
    try {
      return UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw new IllegalArgumentException(complaint);
    }
  }

  /** Cuts text to the length of a VARCHAR. */
  public static String toVarchar(String text, int length) {
    return text.length() <= length ? text : StringFunctions.left(text, length);
  }

  /** Cuts or pads text to the length of a CHAR. */
  public static String toChar(String text, int length) {
    int missing = length - StringFunctions.length(text);
    return missing < 0 ? StringFunctions.left(text, length) : text + " ".repeat(missing);
  }

  static IllegalArgumentException cannotCast(String text, String type) {
    return new IllegalArgumentException(
        "can't cast '" + text + "' to " + type + "; TRY_CAST gives NULL for such values");
  }

  /** Reads a whole number, and drops any fraction. */
  private static long whole(String text, long max, String type) {
    String digits = StringFunctions.trim(text);
    int point = digits.indexOf('.');
    if (point >= 0 && digits.chars().skip(point + 1L).allMatch(c -> c >= '0' && c <= '9')) {
      boolean bare = point == 0 || (point == 1 && "+-".indexOf(digits.charAt(0)) >= 0);
      digits = bare ? "0" : digits.substring(0, point);
    }
    try {
      long value = Long.parseLong(digits);
      if (value > max || value < -max - 1) {
        throw cannotCast(text, type);
      }
      return value;
    } catch (NumberFormatException e) {
      throw cannotCast(text, type);
    }
  }
}
