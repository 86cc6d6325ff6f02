package dev.reprise.cli.terminal;

import java.util.regex.Pattern;

/** Keeps text that may quote a record or a file's name from steering a terminal. */
public final class Harmless {
  /**
   * Characters that reorder text, and controls but for tabs, ends of lines and a message's mark.
   */
  private static final Pattern STEERING =
      Pattern.compile("(?!\\r\\n)[\\p{Cc}\\u202a-\\u202e\\u2066-\\u2069&&[^\\t\\n\\x1e]]");

  private Harmless() {}

  public static String lines(String text) {
    return STEERING
        .matcher(text)
        .replaceAll(it -> "\\\\u%04x".formatted((int) it.group().charAt(0)));
  }

  /** Also marks each line after the first, so that none passes for an entry of its own. */
  public static String entry(String text) {
    return lines(text).replace("\n", "\n          | ");
  }
}
