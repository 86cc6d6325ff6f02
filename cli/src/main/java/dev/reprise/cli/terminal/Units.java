package dev.reprise.cli.terminal;

import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Durations and sizes as people write them. */
public final class Units {
  public record Size(long bytes) {}

  private static final Pattern QUANTITY =
      Pattern.compile("([0-9]{1,15}(?:\\.[0-9]{1,9})?) ?([a-z]*)");
  private static final Map<String, Long> MILLIS =
      Map.of("ms", 1L, "s", 1_000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final Map<String, Long> BYTES =
      Map.of("", 1L, "k", 1L << 10, "m", 1L << 20, "g", 1L << 30, "t", 1L << 40);

  private Units() {}

  public static Duration duration(String text) {
    return Duration.ofMillis(
        amount(text, text, MILLIS, "a duration such as 500ms, 30s, 5m, 72h or 7d"));
  }

  public static Size size(String text) {
    String bare = text.toLowerCase(Locale.ROOT).replaceFirst("i?b$", "");
    return new Size(amount(text, bare, BYTES, "a size such as 512M, 20G or 2T"));
  }

  private static long amount(String typed, String text, Map<String, Long> units, String expected) {
    Matcher quantity = QUANTITY.matcher(text);
    Long unit = quantity.matches() ? units.get(quantity.group(2)) : null;
    long amount = unit == null ? 0 : Math.round(Double.parseDouble(quantity.group(1)) * unit);
    if (amount <= 0 || amount == Long.MAX_VALUE) {
      throw new IllegalArgumentException("'%s' is not %s".formatted(typed, expected));
    }
    return amount;
  }
}
