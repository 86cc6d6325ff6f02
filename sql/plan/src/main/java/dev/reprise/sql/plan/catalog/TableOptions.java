package dev.reprise.sql.plan.catalog;

import dev.reprise.sql.plan.syntax.Place;
import dev.reprise.sql.plan.syntax.SqlRefused;
import dev.reprise.sql.plan.syntax.Statement;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A table's options, or a script's settings. It notes which of them have been asked for, so that
 * none is ignored by accident.
 */
public final class TableOptions {
  private static final Pattern DURATION = Pattern.compile("\\s*([0-9]{1,12})\\s*([a-z]*)\\s*");

  private final Place place;
  private final Map<String, Statement.Setting> settings = new LinkedHashMap<>();
  private final Set<String> asked = new HashSet<>();

  /**
   * {@code place} is blamed for an option that is missing. Of two with one key, the later counts.
   */
  public TableOptions(Place place, List<Statement.Setting> options) {
    this.place = place;
    options.forEach(it -> settings.put(it.key(), it));
  }

  public @Nullable String get(String key) {
    asked.add(key);
    Statement.Setting setting = settings.get(key);
    return setting == null ? null : setting.value();
  }

  public String get(String key, String fallback) {
    return Objects.requireNonNullElse(get(key), fallback);
  }

  public String required(String key) {
    String value = get(key);
    if (value == null) {
      throw new SqlRefused(place, "the option '" + key + "' is missing");
    }
    return value;
  }

  /** One of the choices, in any case. The first is the default. */
  public String oneOf(String key, String... choices) {
    String value = get(key, choices[0]);
    return Stream.of(choices)
        .filter(value::equalsIgnoreCase)
        .findFirst()
        .orElseThrow(() ->
            refusal(key, "can't be '" + value + "'; it supports " + String.join(", ", choices)));
  }

  public boolean flag(String key) {
    return oneOf(key, "false", "true").equals("true");
  }

  public long number(String key, long fallback) {
    String value = get(key);
    try {
      return value == null ? fallback : Long.parseLong(value.strip());
    } catch (NumberFormatException _) {
      throw refusal(key, "must be a whole number, not '" + value + "'");
    }
  }

  /** A duration as Flink writes them, such as {@code 5 s}, or zero if the option is absent. */
  public Duration duration(String key) {
    String value = get(key, "0");
    Matcher parts = DURATION.matcher(value.toLowerCase(Locale.ROOT));
    Duration unit =
        switch (parts.matches() ? parts.group(2) : "?") {
          case "", "ms", "milli", "millis", "millisecond", "milliseconds" -> Duration.ofMillis(1);
          case "s", "sec", "secs", "second", "seconds" -> Duration.ofSeconds(1);
          case "m", "min", "minute", "minutes" -> Duration.ofMinutes(1);
          case "h", "hour", "hours" -> Duration.ofHours(1);
          case "d", "day", "days" -> Duration.ofDays(1);
          default -> throw refusal(key, "must be a duration such as '5 s', not '" + value + "'");
        };
    return unit.multipliedBy(Long.parseLong(parts.group(1)));
  }

  /** The options whose keys start so, by the rest of their keys. */
  public Map<String, String> under(String prefix) {
    Map<String, String> found = new TreeMap<>();
    settings.keySet().stream()
        .filter(it -> it.startsWith(prefix))
        .forEach(it -> found.put(it.substring(prefix.length()), required(it)));
    return found;
  }

  /** Lets these options pass. One that ends with a dot stands for all that start so. */
  public void ignore(String... keys) {
    asked.addAll(List.of(keys));
    Stream.of(keys).filter(it -> it.endsWith(".")).forEach(this::under);
  }

  /** Refuses the first option that nothing has asked for. */
  public void refuseTheRest() {
    for (String key : settings.keySet()) {
      if (!asked.contains(key)) {
        throw refusal(key, "is not supported");
      }
    }
  }

  public SqlRefused refusal(String key, String predicate) {
    Statement.Setting setting = settings.get(key);
    return new SqlRefused(
        setting == null ? place : setting.place(), "the option '" + key + "' " + predicate);
  }
}
