package dev.reprise.sql.runtime.functions;

import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A pattern of SIMILAR TO, which is a regular expression with the wildcards of LIKE. */
public final class SimilarPattern {
  private static final Pattern SPECIAL = Pattern.compile("\\[:(\\w+):]|[_%\\\\$]");
  private static final Map<String, String> CLASSES =
      Map.of(
          "ALPHA",
          "\\p{Alpha}",
          "UPPER",
          "\\p{Upper}",
          "LOWER",
          "\\p{Lower}",
          "DIGIT",
          "\\d",
          "SPACE",
          " ",
          "WHITESPACE",
          "\\s",
          "ALNUM",
          "\\p{Alnum}");

  private final Pattern pattern;

  private SimilarPattern(Pattern pattern) {
    this.pattern = pattern;
  }

  public static SimilarPattern of(String text) {
    String regex =
        SPECIAL
            .matcher(text)
            .replaceAll(found ->
                Matcher.quoteReplacement(
                    switch (found.group()) {
                      case "_" -> ".";
                      case "%" -> "(?s:.*)";
                      case "\\", "$" -> "\\" + found.group();
                      default ->
                          CLASSES.getOrDefault(
                              StringFunctions.upper(found.group(1)), found.group());
                    }));
    return new SimilarPattern(Pattern.compile(regex));
  }

  boolean matches(String text) {
    return DeepStack.match(pattern, () -> pattern.matcher(text).matches());
  }
}
