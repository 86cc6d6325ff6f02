package dev.reprise.sql.runtime.functions;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Arithmetic on DECIMAL. Results are rounded half up, and one with too many digits is NULL. */
public final class DecimalMath {
  private static final MathContext QUOTIENT = new MathContext(38, RoundingMode.HALF_UP);

  private DecimalMath() {}

  public static @Nullable BigDecimal fit(@Nullable BigDecimal value, int precision, int scale) {
    if (value == null) {
      return null;
    }
    // Rescaling a number such as 1e99999999 from an input would take minutes.
    long digits = value.signum() == 0 ? Long.MIN_VALUE : (long) value.precision() - value.scale();
    if (digits > precision) {
      return null;
    }
    BigDecimal scaled =
        (digits < -scale ? BigDecimal.ZERO : value).setScale(scale, RoundingMode.HALF_UP);
    return scaled.precision() > precision ? null : scaled;
  }

  public static @Nullable BigDecimal add(BigDecimal a, BigDecimal b, int precision, int scale) {
    return fit(a.add(b), precision, scale);
  }

  public static @Nullable BigDecimal subtract(
      BigDecimal a, BigDecimal b, int precision, int scale) {
    return fit(a.subtract(b), precision, scale);
  }

  public static @Nullable BigDecimal multiply(
      BigDecimal a, BigDecimal b, int precision, int scale) {
    return fit(a.multiply(b), precision, scale);
  }

  public static @Nullable BigDecimal divide(BigDecimal a, BigDecimal b, int precision, int scale) {
    return fit(a.divide(b, QUOTIENT), precision, scale);
  }

  public static @Nullable BigDecimal mod(BigDecimal a, BigDecimal b, int precision, int scale) {
    return fit(a.remainder(b), precision, scale);
  }
}
