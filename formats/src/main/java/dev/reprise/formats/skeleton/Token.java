package dev.reprise.formats.skeleton;

import dev.reprise.data.bytes.Digits;
import dev.reprise.data.json.BadLine;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value of a sampled line, or the end of an object or an array, with the text that leads to it.
 *
 * @param lead all since the value before, such as {@code , "depot": }
 * @param name a field's, decoded; otherwise empty
 * @param text as it was written, unless it has {@code inside}
 * @param inside an object's or an array's tokens, of which the last is its end
 */
record Token(String lead, String name, Sort sort, String text, List<Token> inside) {
  /** What a value looks like. Where two could match the same text, the narrower comes first. */
  enum Sort {
    NULL,
    FLAG,
    NUMBER,
    TIME,
    LOWER_UUID,
    UPPER_UUID,
    STRING,
    OBJECT,
    ARRAY,
    OTHER,
    END
  }

  /** Null unless the line has its line feed, and is an object with nothing before it. */
  static @Nullable Token of(byte[] text, LineCursor cursor) {
    if (text.length == 0 || text[text.length - 1] != '\n') {
      return null;
    }
    byte[] line = Arrays.copyOf(text, text.length + LineCursor.PADDING);
    try {
      if (line[0] != '{' || skipSpace(line, cursor.matchAny(line, 0)) != text.length - 1) {
        return null;
      }
    } catch (BadLine _) {
      return null;
    }
    return value("", "", line, 0, 0, cursor);
  }

  /** Leaves {@code cursor.end} after the value. */
  private static Token value(
      String lead, String name, byte[] line, int at, int depth, LineCursor cursor) {
    if ((line[at] == '{' || line[at] == '[') && depth < PackedLines.MAX_DEPTH) {
      Sort sort = line[at] == '{' ? Sort.OBJECT : Sort.ARRAY;
      return new Token(lead, name, sort, "", inside(line, at, depth, cursor));
    }
    int end = cursor.matchAny(line, at);
    cursor.end = end;
    return new Token(lead, name, sortOf(line, at, end, cursor), text(line, at, end), List.of());
  }

  private static List<Token> inside(byte[] line, int opening, int depth, LineCursor cursor) {
    List<Token> tokens = new ArrayList<>();
    for (int from = opening; ; from = cursor.end) {
      int at = skipSpace(line, from);
      if (line[at] != '}' && line[at] != ']') {
        at = skipSpace(line, at + 1);
      }
      if (line[at] == '}' || line[at] == ']') {
        cursor.end = depth == 0 ? skipSpace(line, at + 1) + 1 : at + 1; // With the line's end.
        tokens.add(new Token(text(line, from, cursor.end), "", Sort.END, "", List.of()));
        return tokens;
      }
      String name = "";
      if (line[opening] == '{') {
        name = cursor.general.string(line, at);
        at = skipSpace(line, skipSpace(line, cursor.general.end()) + 1);
      }
      tokens.add(value(text(line, from, at), name, line, at, depth + 1, cursor));
    }
  }

  private static Sort sortOf(byte[] line, int at, int end, LineCursor cursor) {
    return switch (line[at]) {
      case 'n' -> Sort.NULL;
      case 't', 'f' -> Sort.FLAG;
      case '"' -> sortOfString(line, at + 1, end - 1, cursor);
      default ->
          cursor.matchAnyInteger(line, at) == end || cursor.matchDecimal(line, at) == end
              ? Sort.NUMBER
              : Sort.OTHER;
    };
  }

  private static Sort sortOfString(byte[] line, int from, int to, LineCursor cursor) {
    if (to - from >= 19 && cursor.matchTime(line, from) == to) {
      return Sort.TIME;
    }
    if (to - from == 36 && cursor.matchUuid(line, from, Digits.LOWER_CASE) == to) {
      return Sort.LOWER_UUID;
    }
    return to - from == 36 && cursor.matchUuid(line, from, Digits.UPPER_CASE) == to
        ? Sort.UPPER_UUID
        : Sort.STRING;
  }

  private static int skipSpace(byte[] line, int from) {
    int at = from;
    while (line[at] == ' ' || line[at] == '\t' || line[at] == '\r') {
      at++;
    }
    return at;
  }

  private static String text(byte[] line, int from, int to) {
    return new String(line, from, to - from, StandardCharsets.ISO_8859_1);
  }

  /** Whether it is the first in its object or array. */
  boolean opens() {
    return lead.charAt(0) == '{' || lead.charAt(0) == '[';
  }
}
