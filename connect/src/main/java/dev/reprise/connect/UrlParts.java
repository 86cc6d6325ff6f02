package dev.reprise.connect;

import static java.util.stream.Collectors.joining;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The URL of an input or an output, which may be a path with a question mark in it.
 *
 * @param options in their order, each with its last value as it is spelt
 */
public record UrlParts(String place, Map<String, String> options) {
  private static final Pattern QUERY = Pattern.compile("\\?([\\w.-]+=.*)", Pattern.DOTALL);

  public static UrlParts of(String url) {
    Matcher query = QUERY.matcher(url);
    Map<String, String> options = new LinkedHashMap<>();
    if (!query.find()) {
      return new UrlParts(url, options);
    }
    for (String option : query.group(1).split("&(?=[\\w.-]+=)", -1)) {
      String[] pair = option.split("=", 2);
      options.put(pair[0], pair[1]);
    }
    return new UrlParts(url.substring(0, query.start()), options);
  }

  public UrlParts only(Predicate<String> names) {
    Map<String, String> kept = new LinkedHashMap<>(options);
    kept.keySet().removeIf(names.negate());
    return new UrlParts(place, kept);
  }

  /** With the changes of options that lead from one other URL to a second. */
  public UrlParts edited(UrlParts from, UrlParts to) {
    UrlParts result = only(name -> !from.options.containsKey(name) || to.options.containsKey(name));
    result.options.putAll(
        to.only(name -> !Objects.equals(from.options.get(name), to.options.get(name))).options);
    return result;
  }

  @Override
  public String toString() {
    return options.isEmpty()
        ? place
        : options.entrySet().stream()
            .map(it -> it.getKey() + "=" + it.getValue())
            .collect(joining("&", place + "?", ""));
  }
}
