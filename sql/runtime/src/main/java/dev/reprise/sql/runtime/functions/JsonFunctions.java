package dev.reprise.sql.runtime.functions;

import java.math.BigDecimal;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads values out of JSON text, in one pass that builds only the value which is asked for. */
public final class JsonFunctions {
  private static final Pattern ATOM =
      Pattern.compile(
          "true|false|null|-?(?:0|[1-9]\\d{0,999})(?:\\.\\d{1,1000})?(?:[eE][+-]?\\d{1,9})?");
  private static final int MAX_DEPTH = 1000;

  private final String text;
  private final List<Object> path;
  private int at;
  private boolean exists;
  private @Nullable String scalar;

  private JsonFunctions(String text, JsonPath path) {
    this.text = text;
    this.path = path.steps();
    try {
      readValue(0, true);
    } catch (IllegalArgumentException | IndexOutOfBoundsException notJson) {
      exists = false;
      scalar = null;
    }
  }

  /** NULL unless the text is JSON, and has a string, a number or a boolean at the path. */
  @SqlFunction("JSON_VALUE(STRING, STRING) STRING")
  public static @Nullable String value(String text, JsonPath path) {
    return new JsonFunctions(text, path).scalar;
  }

  /** Whether the text is JSON, and has anything but null at the path. */
  @SqlFunction("JSON_EXISTS(STRING, STRING) BOOLEAN")
  public static boolean exists(String text, JsonPath path) {
    return new JsonFunctions(text, path).exists;
  }

  private void readValue(int depth, boolean onPath) {
    check(depth < MAX_DEPTH);
    Object step = onPath && depth < path.size() ? path.get(depth) : null;
    String read = null;
    boolean isNull = false;
    if (take('{')) {
      for (boolean more = !take('}'); more; more = hasMore('}')) {
        check(take('"'));
        String name = readString();
        check(take(':'));
        readValue(depth + 1, name.equals(step));
      }
    } else if (take('[')) {
      int index = 0;
      for (boolean more = !take(']'); more; more = hasMore(']')) {
        readValue(depth + 1, Integer.valueOf(index++).equals(step));
      }
    } else if (take('"')) {
      read = readString();
    } else {
      Matcher atom = ATOM.matcher(text).region(at, text.length());
      check(atom.lookingAt());
      isNull = text.charAt(at) == 'n';
      read =
          Character.isLetter(text.charAt(at))
              ? atom.group()
              : new BigDecimal(atom.group()).toString();
      at = atom.end();
    }
    if (onPath && depth == path.size()) {
      exists = !isNull;
      scalar = isNull ? null : read;
    }
  }

  /** Reads the rest of a string whose opening quote has been taken. */
  private String readString() {
    StringBuilder read = new StringBuilder();
    for (char c = text.charAt(at++); c != '"'; c = text.charAt(at++)) {
      check(c >= ' ');
      if (c != '\\') {
        read.append(c);
      } else if (text.charAt(at) == 'u') {
        read.append((char) HexFormat.fromHexDigits(text, at + 1, at + 5));
        at += 5;
      } else {
        read.append("\"\\/\b\f\n\r\t".charAt("\"\\/bfnrt".indexOf(text.charAt(at++))));
      }
    }
    return read.toString();
  }

  private boolean hasMore(char closing) {
    boolean more = take(',');
    check(more || take(closing));
    return more;
  }

  /** Skips white space, and then this character if it is next. */
  private boolean take(char c) {
    while (" \t\r\n".indexOf(text.charAt(at)) >= 0) {
      at++;
    }
    boolean next = text.charAt(at) == c;
    at += next ? 1 : 0;
    return next;
  }

  private static void check(boolean valid) {
    if (!valid) {
      throw new IllegalArgumentException("not JSON");
    }
  }
}
