package dev.reprise.cli.terminal;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The values of an option that takes {@code NAME=VALUE}. */
public final class Pairs {
  private Pairs() {}

  public static Map<String, String> of(String option, List<String> values) {
    Map<String, String> pairs = new LinkedHashMap<>();
    for (String value : values) {
      Map.Entry<String, String> pair = split(option, value);
      if (pairs.put(pair.getKey(), pair.getValue()) != null) {
        throw new IllegalArgumentException("%s gives '%s' twice".formatted(option, pair.getKey()));
      }
    }
    return pairs;
  }

  public static Map.Entry<String, String> split(String option, String value) {
    String[] pair = value.split("=", 2);
    if (pair.length < 2 || pair[0].isEmpty()) {
      throw new IllegalArgumentException("%s takes NAME=VALUE, not '%s'".formatted(option, value));
    }
    return Map.entry(pair[0], pair[1]);
  }
}
