package dev.reprise.sql.runtime.functions;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Stops a script of an earlier plan version just where that would give a wrong answer. It can't
 * give the right one, since its stored rows would then not match their retractions.
 */
public final class CutValues {
  private CutValues() {}

  /**
   * Text that is about to take a number's type, and must not become equal to it by that.
   *
   * @param harmless the sign of the text less the number, if it compares as an equal does, or 0
   */
  public static String comparedWith(
      String text, BigDecimal number, int scale, boolean rounds, int harmless) {
    if (isFraction(text.strip())) {
      var exact = new BigDecimal(text.strip());
      BigDecimal cut = exact.setScale(scale, rounds ? RoundingMode.HALF_UP : RoundingMode.DOWN);
      int side = exact.compareTo(number);
      if (cut.compareTo(number) == 0 && side != 0 && side != harmless) {
        throw stop("text would lose its fraction as it is compared with a number", "cast the text");
      }
    }
    return text;
  }

  /** Whether it is like {@code -12.50}. This runs for each row, where a pattern is too slow. */
  private static boolean isFraction(String text) {
    int point = text.indexOf('.');
    if (point < 0 || point == text.length() - 1) {
      return false;
    }
    for (int at = 0; at < text.length(); at++) {
      char it = text.charAt(at);
      boolean sign = at == 0 && (it == '-' || it == '+');
      if (!sign && at != point && (it < '0' || it > '9')) {
        return false;
      }
    }
    return true;
  }

  /** LAG's default in its column's type. It is {@code whole} if a cast back gives it again. */
  public static <T> @Nullable T ofLag(@Nullable T cut, boolean whole) {
    if (!whole) {
      throw stop("LAG's default would be cut to its column's type", "cast the column");
    }
    return cut;
  }

  /** Returns true, or else stops. */
  public static boolean areWholeMillis(long amount, long inAMillisecond) {
    if (amount % inAMillisecond != 0) {
      throw stop("TIMESTAMPADD would drop part of a millisecond", "round the amount");
    }
    return true;
  }

  private static IllegalArgumentException stop(String fault, String remedy) {
    return new IllegalArgumentException(
        "%s; move the script to the newest plan version, or %s".formatted(fault, remedy));
  }
}
