package dev.reprise.api.internal.decimal;

import java.math.BigDecimal;
import java.math.RoundingMode;

/** {@link BigDecimal#setScale} can take hours for a short number with a huge exponent. */
public final class Rescaling {
  /** Far more than any column with a declared scale has. */
  private static final int MOST_WHOLE_DIGITS = 10_000;

  private Rescaling() {}

  /** A number that no column could hold comes back as it is, with its own scale. */
  public static BigDecimal to(int scale, BigDecimal number, RoundingMode mode) {
    long wholeDigits = (long) number.precision() - number.scale();
    if (number.signum() == 0 || wholeDigits < -scale) {
      // All numbers of one sign that are under a tenth of the last place round alike.
      return BigDecimal.valueOf(number.signum(), scale + 2).setScale(scale, mode);
    }
    return wholeDigits > MOST_WHOLE_DIGITS ? number : number.setScale(scale, mode);
  }
}
