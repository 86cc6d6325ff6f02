package dev.reprise.sql.runtime.tables;

import dev.reprise.sql.runtime.functions.Micros;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decimals and times as Debezium spells them by default. */
public final class DebeziumValues {
  private static final long MICROS_UNTIL_YEAR_10000 = 253_402_300_800_000_000L;
  private static final Pattern BASE64 = Pattern.compile("[A-Za-z0-9+/]+={0,2}");
  private static final String KNOWN = "\0=";

  private DebeziumValues() {}

  /** The text of a decimal whose own message has said how it is spelt. */
  static String known(BigDecimal value) {
    return KNOWN + value;
  }

  /**
   * Reads a decimal, or with {@code ignoring} gives null for a bad one.
   *
   * @param mode the table's {@code decimal.handling.mode}, which is empty if it has none
   */
  public static @Nullable BigDecimal decimal(
      String text, int scale, String mode, boolean ignoring) {
    if (mode.isEmpty() && text.length() % 4 == 0 && BASE64.matcher(text).matches()) {
      throw new Misdeclared(
          "the decimal '%s' may be in Base64; give the table Debezium's 'debezium-json.decimal.handling.mode', which by default is 'precise'"
              .formatted(text));
    }
    try {
      if (text.startsWith(KNOWN)) {
        return new BigDecimal(text.substring(KNOWN.length()));
      }
      return mode.equals("precise") ? unpacked(text, scale) : new BigDecimal(text.trim());
    } catch (IllegalArgumentException e) {
      if (ignoring) {
        return null;
      }
      throw new IllegalArgumentException("'" + text + "' is not a decimal", e);
    }
  }

  static BigDecimal unpacked(String base64, int scale) {
    return new BigDecimal(new BigInteger(Base64.getDecoder().decode(base64)), scale);
  }

  public static int date(long days) {
    if (Math.absExact(days) >= MICROS_UNTIL_YEAR_10000 / Micros.DAY) {
      throw new IllegalArgumentException(days + " is too large for a date's count of days");
    }
    return (int) days;
  }

  /** Gives microseconds. {@code digits} is how many of the count's are a fraction of a second. */
  public static long timestamp(long count, int digits) {
    return micros(count, digits, MICROS_UNTIL_YEAR_10000);
  }

  /** Gives milliseconds. */
  public static int time(long count, int digits) {
    return (int) (micros(count, digits, TimeUnit.DAYS.toMicros(1)) / 1000);
  }

  private static long micros(long count, int digits, long bound) {
    long micros =
        digits == 3
            ? TimeUnit.MILLISECONDS.toMicros(count)
            : Math.floorDiv(count, digits == 9 ? 1000 : 1);
    if (micros <= -bound || micros >= bound) {
      throw new IllegalArgumentException(
          count
              + " is too large for its kind of time; declare the precision that the column has in"
              + " its database");
    }
    return micros;
  }
}
