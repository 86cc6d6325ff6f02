package dev.reprise.sql.runtime.functions;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Arithmetic on DECIMAL, which rounds half up. */
public final class DecimalMath {
  private static final MathContext QUOTIENT = new MathContext(38, RoundingMode.HALF_UP);

  private DecimalMath() {}

  /** The value at this scale, or null if it then has too many digits. */
  public static @Nullable BigDecimal fit(BigDecimal value, int precision, int scale) {
    // Rescaling a number such as 1e99999999 from an input would take minutes.
    long digits = value.signum() == 0 ? Long.MIN_VALUE : (long) value.precision() - value.scale();
    if (digits > precision) {
      return null;
    }
    BigDecimal scaled =
        (digits < -scale ? BigDecimal.ZERO : value).setScale(scale, RoundingMode.HALF_UP);
    return scaled.precision() > precision ? null : scaled;
  }

  /** The quotient to 38 digits, which has yet to be fitted to its type. */
  public static BigDecimal divide(BigDecimal a, BigDecimal b) {
    return a.divide(b, QUOTIENT);
  }
}
