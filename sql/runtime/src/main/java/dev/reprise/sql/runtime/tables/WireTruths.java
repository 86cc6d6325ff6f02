package dev.reprise.sql.runtime.tables;

import java.util.Locale;

/** Booleans as files and messages spell them. */
public final class WireTruths {
  private WireTruths() {}

  /** Unlike Flink, it takes no other text for false. */
  public static boolean read(String text) {
    return switch (text.trim().toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "1" -> true;
      case "false", "f", "no", "n", "0", "" -> false;
      default -> throw new IllegalArgumentException("'" + text + "' is neither true nor false");
    };
  }
}
