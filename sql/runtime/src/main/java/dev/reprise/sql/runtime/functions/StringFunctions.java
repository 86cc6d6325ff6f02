package dev.reprise.sql.runtime.functions;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Functions of text. Positions start at 1 and count code points, except that padding and OVERLAY
 * count UTF-16 units, as Flink's do.
 */
public final class StringFunctions {
  private StringFunctions() {}

  /** Compares by code points, which is the order of SQL's text. */
  public static int compare(String a, String b) {
    int shared = Math.min(a.length(), b.length());
    for (int i = 0; i < shared; i++) {
      if (a.charAt(i) != b.charAt(i)) {
        return a.codePointAt(i) - b.codePointAt(i);
      }
    }
    return a.length() - b.length();
  }

  @SqlFunction("CHAR_LENGTH(STRING) INT")
  @SqlFunction("CHARACTER_LENGTH(STRING) INT")
  public static int length(String text) {
    return text.codePointCount(0, text.length());
  }

  @SqlFunction("UPPER(STRING) STRING")
  public static String upper(String text) {
    return text.toUpperCase(Locale.ROOT);
  }

  @SqlFunction("LOWER(STRING) STRING")
  public static String lower(String text) {
    return text.toLowerCase(Locale.ROOT);
  }

  /** A word is a run of ASCII letters and digits. */
  @SqlFunction("INITCAP(STRING) STRING")
  public static String initcap(String text) {
    char[] chars = text.toCharArray();
    boolean inWord = false;
    for (int i = 0; i < chars.length; i++) {
      boolean wordly = chars[i] < 128 && Character.isLetterOrDigit(chars[i]);
      if (wordly) {
        chars[i] = inWord ? Character.toLowerCase(chars[i]) : Character.toUpperCase(chars[i]);
      }
      inWord = wordly;
    }
    return new String(chars);
  }

  @SqlFunction("CONCAT(STRING...) STRING")
  public static String concat(String... parts) {
    return String.join("", parts);
  }

  @SqlFunction("CONCAT_WS(STRING, STRING...) STRING")
  public static String concatWs(String separator, @Nullable String... parts) {
    return Arrays.stream(parts).filter(Objects::nonNull).collect(joining(separator));
  }

  @SqlFunction("SUBSTRING(STRING, INT) STRING")
  @SqlFunction("SUBSTR(STRING, INT) STRING")
  public static String substring(String text, int start) {
    int length = length(text);
    int skipped = start < 0 ? length + start : Math.max(start - 1, 0);
    return skipped < 0 || skipped >= length
        ? ""
        : text.substring(text.offsetByCodePoints(0, skipped));
  }

  @SqlFunction("SUBSTRING(STRING, INT, INT) STRING")
  @SqlFunction("SUBSTR(STRING, INT, INT) STRING")
  public static @Nullable String substring(String text, int start, int length) {
    return length < 0 ? null : left(substring(text, start), length);
  }

  @SqlFunction("LEFT(STRING, INT) STRING")
  public static String left(String text, int count) {
    return text.substring(0, text.offsetByCodePoints(0, Math.clamp(count, 0, length(text))));
  }

  @SqlFunction("RIGHT(STRING, INT) STRING")
  public static String right(String text, int count) {
    return text.substring(
        text.offsetByCodePoints(text.length(), -Math.clamp(count, 0, length(text))));
  }

  @SqlFunction("BTRIM(STRING) STRING")
  public static String trim(String text) {
    return trim(text, " ");
  }

  @SqlFunction("BTRIM(STRING, STRING) STRING")
  public static String trim(String text, String characters) {
    return ltrim(rtrim(text, characters), characters);
  }

  @SqlFunction("LTRIM(STRING) STRING")
  public static String ltrim(String text) {
    return ltrim(text, " ");
  }

  @SqlFunction("LTRIM(STRING, STRING) STRING")
  public static String ltrim(String text, String characters) {
    int start = 0;
    while (start < text.length() && characters.indexOf(text.codePointAt(start)) >= 0) {
      start = text.offsetByCodePoints(start, 1);
    }
    return text.substring(start);
  }

  @SqlFunction("RTRIM(STRING) STRING")
  public static String rtrim(String text) {
    return rtrim(text, " ");
  }

  @SqlFunction("RTRIM(STRING, STRING) STRING")
  public static String rtrim(String text, String characters) {
    int end = text.length();
    while (end > 0 && characters.indexOf(text.codePointBefore(end)) >= 0) {
      end = text.offsetByCodePoints(end, -1);
    }
    return text.substring(0, end);
  }

  @SqlFunction("LPAD(STRING, INT, STRING) STRING")
  public static @Nullable String lpad(String text, int length, String pad) {
    if (length < 0 || pad.isEmpty()) {
      return null;
    }
    return withWholePairs(
        length <= text.length()
            ? text.substring(0, length)
            : fill(pad, length - text.length()) + text);
  }

  @SqlFunction("RPAD(STRING, INT, STRING) STRING")
  public static @Nullable String rpad(String text, int length, String pad) {
    if (length < 0 || pad.isEmpty()) {
      return null;
    }
    return withWholePairs(
        length <= text.length()
            ? text.substring(0, length)
            : text + fill(pad, length - text.length()));
  }

  /** As in Flink, what a cut has left of a surrogate pair becomes a question mark. */
  private static String withWholePairs(String text) {
    return new String(text.getBytes(UTF_8), UTF_8);
  }

  @SqlFunction("REPEAT(STRING, INT) STRING")
  public static String repeat(String text, int times) {
    return text.repeat(Math.max(times, 0));
  }

  @SqlFunction("REVERSE(STRING) STRING")
  public static String reverse(String text) {
    return new StringBuilder(text).reverse().toString();
  }

  @SqlFunction("REPLACE(STRING, STRING, STRING) STRING")
  public static String replace(String text, String old, String replacement) {
    return text.replace(old, replacement);
  }

  @SqlFunction("TRANSLATE(STRING, STRING, STRING) STRING")
  @SqlFunction("TRANSLATE3(STRING, STRING, STRING) STRING")
  public static String translate(String text, @Nullable String from, @Nullable String to) {
    if (from == null) {
      return text;
    }
    int[] targets = to == null ? new int[0] : to.codePoints().toArray();
    StringBuilder result = new StringBuilder();
    text.codePoints()
        .forEach(c -> {
          int at = from.indexOf(c);
          if (at < 0) {
            result.appendCodePoint(c);
          } else if (from.codePointCount(0, at) < targets.length) {
            result.appendCodePoint(targets[from.codePointCount(0, at)]);
          }
        });
    return result.toString();
  }

  @SqlFunction("OVERLAY(STRING, STRING, INT) STRING")
  public static String overlay(String text, String placed, int start) {
    return overlay(text, placed, start, placed.length());
  }

  /** As in Flink, a length that is not positive drops the rest of the text. */
  @SqlFunction("OVERLAY(STRING, STRING, INT, INT) STRING")
  public static String overlay(String text, String placed, int start, int length) {
    if (start < 1 || start > text.length()) {
      return text;
    }
    boolean rest = length > 0 && length <= text.length() - start;
    return withWholePairs(
        text.substring(0, start - 1) + placed + (rest ? text.substring(start - 1 + length) : ""));
  }

  @SqlFunction("POSITION(STRING, STRING) INT")
  @SqlFunction("LOCATE(STRING, STRING) INT")
  public static int position(String sought, String text) {
    return position(sought, text, 1);
  }

  @SqlFunction("POSITION(STRING, STRING, INT) INT")
  @SqlFunction("LOCATE(STRING, STRING, INT) INT")
  public static int position(String sought, String text, int start) {
    if (sought.isEmpty()) {
      return 1;
    }
    int at =
        text.indexOf(sought, text.offsetByCodePoints(0, Math.clamp(start - 1L, 0, length(text))));
    return at < 0 ? 0 : text.codePointCount(0, at) + 1;
  }

  @SqlFunction("INSTR(STRING, STRING) INT")
  public static int instr(String text, String sought) {
    return position(sought, text);
  }

  @SqlFunction("INSTR(STRING, STRING, INT) INT")
  public static int instr(String text, String sought, int start) {
    return instr(text, sought, start, 1);
  }

  /** A negative start counts from the end, and the search then goes backwards. */
  @SqlFunction("INSTR(STRING, STRING, INT, INT) INT")
  public static int instr(String text, String sought, int start, int occurrence) {
    if (occurrence < 1) {
      throw new IllegalArgumentException("INSTR counts occurrences from 1, not " + occurrence);
    }
    int[] all = text.codePoints().toArray();
    int[] part = sought.codePoints().toArray();
    int last = all.length - part.length;
    return IntStream.iterate(
                start < 0 ? last + start + 1 : start - 1,
                at -> at >= 0 && at <= last,
                at -> at + Integer.signum(start))
            .filter(at -> Arrays.equals(all, at, at + part.length, part, 0, part.length))
            .skip(occurrence - 1L)
            .findFirst()
            .orElse(-1)
        + 1;
  }

  @SqlFunction("STARTSWITH(STRING, STRING) BOOLEAN")
  public static boolean startsWith(String text, String start) {
    return text.startsWith(start);
  }

  @SqlFunction("ENDSWITH(STRING, STRING) BOOLEAN")
  public static boolean endsWith(String text, String end) {
    return text.endsWith(end);
  }

  /** The first byte of the text's UTF-8, with its sign. */
  @SqlFunction("ASCII(STRING) INT")
  public static int ascii(String text) {
    return text.isEmpty() ? 0 : left(text, 1).getBytes(UTF_8)[0];
  }

  @SqlFunction("CHR(BIGINT) STRING")
  public static String chr(long code) {
    return code < 0 ? "" : Character.toString((int) (code % 256));
  }

  @SqlFunction("SPLIT_INDEX(STRING, INT, INT) STRING")
  public static @Nullable String splitIndex(String text, int separator, int index) {
    return separator < 1 || separator > 255
        ? null
        : splitIndex(text, Character.toString(separator), index);
  }

  /** Counts from 0. An empty separator stands for any white space. */
  @SqlFunction("SPLIT_INDEX(STRING, STRING, INT) STRING")
  public static @Nullable String splitIndex(String text, String separator, int index) {
    if (index < 0 || text.isEmpty()) {
      return null;
    }
    if (separator.isEmpty()) {
      return splitIndex(text.replaceAll("\\p{javaWhitespace}", " "), " ", index);
    }
    int start = 0;
    for (int i = 0; i < index; i++) {
      int at = text.indexOf(separator, start);
      if (at < 0) {
        return null;
      }
      start = at + separator.length();
    }
    int end = text.indexOf(separator, start);
    return text.substring(start, end < 0 ? text.length() : end);
  }

  @SqlFunction("SPLIT(STRING, STRING) ARRAY<STRING>")
  public static List<String> split(String text, String separator) {
    return separator.isEmpty() || text.isEmpty()
        ? text.codePoints().mapToObj(Character::toString).toList()
        : List.of(text.split(Pattern.quote(separator), -1));
  }

  @SqlFunction("IS_DIGIT(STRING) BOOLEAN")
  public static boolean isDigit(@Nullable String text) {
    return text != null && !text.isEmpty() && text.chars().allMatch(Character::isDigit);
  }

  @SqlFunction("IS_ALPHA(STRING) BOOLEAN")
  public static boolean isAlpha(@Nullable String text) {
    return text != null && !text.isEmpty() && text.chars().allMatch(Character::isLetter);
  }

  private static String fill(String pad, int length) {
    return pad.repeat(Math.ceilDiv(length, pad.length())).substring(0, length);
  }
}
