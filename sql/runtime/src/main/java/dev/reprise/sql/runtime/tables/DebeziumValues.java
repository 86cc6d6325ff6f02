package dev.reprise.sql.runtime.tables;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.runtime.functions.JsonTree;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Decimals and times as Debezium spells them by default. */
public final class DebeziumValues {
  private static final long MICROS_UNTIL_YEAR_10000 = 253_402_300_800_000_000L;

  private DebeziumValues() {}

  /** {@code text} is the digits in Base64, or an object that also has their scale. */
  public static BigDecimal decimal(String text, int scale) {
    if (text.startsWith("{") && JsonTree.parse(text) instanceof Map<?, ?> parts) {
      return decimal(
          (String) requireNonNull(parts.get("value")),
          Integer.parseInt(JsonTree.print(parts.get("scale"))));
    }
    return new BigDecimal(new BigInteger(Base64.getDecoder().decode(text)), scale);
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
