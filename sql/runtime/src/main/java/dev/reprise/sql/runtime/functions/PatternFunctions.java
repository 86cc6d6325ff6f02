package dev.reprise.sql.runtime.functions;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** LIKE, and the functions of regular expressions. */
public final class PatternFunctions {
  private static final Regex COMMA = Regex.of(",");
  private static final Regex EQUALS = Regex.of("=");

  private PatternFunctions() {}

  @SqlFunction("LIKE(STRING, STRING) BOOLEAN")
  public static boolean like(String text, LikePattern pattern) {
    return pattern.matches(text);
  }

  @SqlFunction("LIKE(STRING, STRING, STRING) BOOLEAN")
  public static boolean like(String text, String pattern, String escape) {
    return LikePattern.escaping(pattern, escape).matches(text);
  }

  @SqlFunction("SIMILAR_TO(STRING, STRING) BOOLEAN")
  public static boolean similarTo(String text, SimilarPattern pattern) {
    return pattern.matches(text);
  }

  @SqlFunction("REGEXP(STRING, STRING) BOOLEAN")
  public static boolean regexp(String text, Regex regex) {
    return Boolean.TRUE.equals(
        regex.match(text, it -> !it.pattern().pattern().isEmpty() && it.find()));
  }

  /** The replacement is plain text, in which {@code $1} means nothing. */
  @SqlFunction("REGEXP_REPLACE(STRING, STRING, STRING) STRING")
  public static @Nullable String replace(String text, Regex regex, String replacement) {
    return regex.match(text, it -> it.replaceAll(Matcher.quoteReplacement(replacement)));
  }

  @SqlFunction("REGEXP_EXTRACT(STRING, STRING) STRING")
  @SqlFunction("REGEXP_SUBSTR(STRING, STRING) STRING")
  public static @Nullable String extract(String text, Regex regex) {
    return extract(text, regex, 0);
  }

  @SqlFunction("REGEXP_EXTRACT(STRING, STRING, INT) STRING")
  public static @Nullable String extract(String text, Regex regex, int group) {
    Matcher found = regex.first(text);
    return found != null && hasGroup(found, group) ? found.group(group) : null;
  }

  @SqlFunction("REGEXP_EXTRACT_ALL(STRING, STRING) ARRAY<STRING>")
  public static @Nullable List<@Nullable String> extractAll(String text, Regex regex) {
    return extractAll(text, regex, 1);
  }

  @SqlFunction("REGEXP_EXTRACT_ALL(STRING, STRING, INT) ARRAY<STRING>")
  public static @Nullable List<@Nullable String> extractAll(String text, Regex regex, int group) {
    return regex.match(text, it -> hasGroup(it, group) ? allOf(it, group) : null);
  }

  private static List<@Nullable String> allOf(Matcher matcher, int group) {
    List<@Nullable String> found = new ArrayList<>();
    while (matcher.find()) {
      found.add(matcher.group(group));
    }
    return found;
  }

  @SqlFunction("REGEXP_COUNT(STRING, STRING) INT")
  public static @Nullable Integer count(String text, Regex regex) {
    return regex.match(text, it -> (int) it.results().count());
  }

  @SqlFunction("REGEXP_INSTR(STRING, STRING) INT")
  public static @Nullable Integer instr(String text, Regex regex) {
    return regex.match(text, it -> it.find() ? it.start() + 1 : 0);
  }

  @SqlFunction("STR_TO_MAP(STRING) MAP<STRING, STRING>")
  public static Map<String, @Nullable String> toMap(String text) {
    return toMap(text, COMMA, EQUALS);
  }

  @SqlFunction("STR_TO_MAP(STRING, STRING, STRING) MAP<STRING, STRING>")
  public static Map<String, @Nullable String> toMap(String text, Regex betweenPairs, Regex inPair) {
    Map<String, @Nullable String> map = new LinkedHashMap<>();
    if (!text.isEmpty()) {
      for (String pair : betweenPairs.split(text, 0)) {
        String[] halves = inPair.split(pair, 2);
        map.put(halves[0], halves.length == 2 ? halves[1] : null);
      }
    }
    return map;
  }

  private static boolean hasGroup(Matcher matcher, int group) {
    return group >= 0 && group <= matcher.groupCount();
  }
}
