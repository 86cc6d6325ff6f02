package dev.reprise.sql.runtime.functions;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.regex.PatternSyntaxException;
import org.jspecify.annotations.Nullable;

/** A compiled regular expression. As in Flink, one that is not valid gives NULL and no error. */
public final class Regex {
  private final @Nullable Pattern pattern;

  private Regex(@Nullable Pattern pattern) {
    this.pattern = pattern;
  }

  public static Regex of(String text) {
    try {
      return new Regex(Pattern.compile(text));
    } catch (PatternSyntaxException e) {
      return new Regex(null);
    }
  }

  /** Null if the expression is not valid. */
  @Nullable Matcher matcher(String text) {
    return pattern == null ? null : pattern.matcher(text);
  }

  String[] split(String text, int limit) {
    if (pattern == null) {
      throw new IllegalArgumentException("a delimiter is not a valid regular expression");
    }
    return pattern.split(text, limit);
  }
}
