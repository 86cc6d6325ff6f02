package dev.reprise.sql.runtime.functions;

import java.util.Arrays;

/** A pattern of LIKE. Matching takes at most the product of the two lengths. */
public final class LikePattern {
  private static final int ANY_ONE = -1;
  private static final int ANY_RUN = -2;
  private static final int NO_ESCAPE = -1;

  private final int[] parts;

  private LikePattern(String pattern, int escape) {
    int[] points = pattern.codePoints().toArray();
    int size = 0;
    boolean escaped = false;
    for (int c : points) {
      if (escaped && c != '%' && c != '_' && c != escape) {
        break;
      } else if (escaped || c != escape) {
        points[size++] = escaped ? c : c == '%' ? ANY_RUN : c == '_' ? ANY_ONE : c;
      }
      escaped = !escaped && c == escape;
    }
    if (escaped) {
      throw new IllegalArgumentException(
          "in the LIKE pattern '" + pattern + "', only %, _ or itself may follow the escape");
    }
    parts = Arrays.copyOf(points, size);
  }

  public static LikePattern of(String pattern) {
    return new LikePattern(pattern, NO_ESCAPE);
  }

  static LikePattern escaping(String pattern, String escape) {
    if (escape.length() != 1) {
      throw new IllegalArgumentException("ESCAPE takes one character, not '" + escape + "'");
    }
    return new LikePattern(pattern, escape.charAt(0));
  }

  boolean matches(String text) {
    int part = 0;
    int at = 0;
    int afterRun = -1;
    int runEnd = 0;
    while (at < text.length()) {
      int c = text.codePointAt(at);
      if (part < parts.length && parts[part] == ANY_RUN) {
        afterRun = ++part;
        runEnd = at;
      } else if (part < parts.length && (parts[part] == c || parts[part] == ANY_ONE)) {
        part++;
        at += Character.charCount(c);
      } else if (afterRun >= 0) {
        part = afterRun;
        runEnd = text.offsetByCodePoints(runEnd, 1);
        at = runEnd;
      } else {
        return false;
      }
    }
    while (part < parts.length && parts[part] == ANY_RUN) {
      part++;
    }
    return part == parts.length;
  }
}
