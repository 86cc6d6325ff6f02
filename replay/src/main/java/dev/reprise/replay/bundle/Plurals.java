package dev.reprise.replay.bundle;

import java.util.Locale;

/** Numbers of things, for people. */
public final class Plurals {
  private Plurals() {}

  /** Such as "1 event" or "18,204 events". */
  public static String of(long count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }

  /** Such as "1.5 KiB". */
  public static String ofBytes(long bytes) {
    int unit = Math.min(4, (63 - Long.numberOfLeadingZeros(bytes | 1)) / 10);
    return unit == 0
        ? bytes + " B"
        : String.format(
            Locale.ROOT,
            "%.1f %siB",
            bytes / (double) (1L << (10 * unit)),
            "KMGT".charAt(unit - 1));
  }
}
