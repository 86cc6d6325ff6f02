package dev.reprise.effects;

/**
 * The functions of {@link Math} whose results depend on the CPU and the JDK, taken from {@link
 * StrictMath}. A log of release 0.1.0 is replayed as it was recorded, with Math's own.
 */
public final class PortableMath {
  private PortableMath() {}

  private static boolean asIs() {
    Outside outside = Outside.current();
    return outside != null && outside.predatesRedirects();
  }

  public static double sin(double x) {
    return asIs() ? Math.sin(x) : StrictMath.sin(x);
  }

  public static double cos(double x) {
    return asIs() ? Math.cos(x) : StrictMath.cos(x);
  }

  public static double tan(double x) {
    return asIs() ? Math.tan(x) : StrictMath.tan(x);
  }

  public static double sinh(double x) {
    return asIs() ? Math.sinh(x) : StrictMath.sinh(x);
  }

  public static double tanh(double x) {
    return asIs() ? Math.tanh(x) : StrictMath.tanh(x);
  }

  public static double exp(double x) {
    return asIs() ? Math.exp(x) : StrictMath.exp(x);
  }

  public static double log(double x) {
    return asIs() ? Math.log(x) : StrictMath.log(x);
  }

  public static double log10(double x) {
    return asIs() ? Math.log10(x) : StrictMath.log10(x);
  }

  public static double cbrt(double x) {
    return asIs() ? Math.cbrt(x) : StrictMath.cbrt(x);
  }

  public static double pow(double x, double y) {
    return asIs() ? Math.pow(x, y) : StrictMath.pow(x, y);
  }
}
