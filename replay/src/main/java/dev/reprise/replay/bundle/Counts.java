package dev.reprise.replay.bundle;

import java.util.Locale;

/** Numbers of things, for people. */
public final class Counts {
  private Counts() {}

  /** Such as "1 event" or "18,204 events". */
  public static String of(long count, String noun) {
    return String.format(Locale.ROOT, "%,d %s%s", count, noun, count == 1 ? "" : "s");
  }
}
