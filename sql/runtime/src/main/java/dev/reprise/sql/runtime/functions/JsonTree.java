package dev.reprise.sql.runtime.functions;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** JSON as objects: a map, a list, a string, an {@link Atom}, or null. */
public final class JsonTree {
  private static final Pattern ATOM =
      Pattern.compile(
          "true|false|null|-?(?:0|[1-9]\\d{0,999})(?:\\.\\d{1,1000})?(?:[eE][+-]?\\d{1,9})?");
  private static final Pattern NOT_FINITE = Pattern.compile("NaN|-?Infinity");
  private static final String ESCAPED = "\"\\\b\f\n\r\t";
  private static final String ESCAPES = "\"\\bfnrt";
  private static final int MAX_DEPTH = 250;

  /** A number or a boolean, as it was written. */
  public record Atom(String text) {
    /** Whether it is a number with a point or an exponent. */
    public boolean isFraction() {
      return text.charAt(0) <= '9' && text.chars().anyMatch(it -> it == '.' || it > '9');
    }

    /** The text, with a number spelled as {@link BigDecimal} spells it. */
    String canonical() {
      return Character.isLetter(text.charAt(0)) ? text : new BigDecimal(text).toString();
    }
  }

  private final String text;
  private final boolean lenient;
  private int at;

  private JsonTree(String text, boolean lenient) {
    this.lenient = lenient;
    this.text = text;
  }

  /**
   * Reads the one value in a text.
   *
   * @throws IllegalArgumentException if the text is anything else
   */
  public static @Nullable Object parse(String text) {
    return parse(text, false);
  }

  /**
   * With {@code lenient}, a comma may follow the last item, and a bare {@code NaN} or {@code
   * Infinity} is read as that string.
   */
  public static @Nullable Object parse(String text, boolean lenient) {
    var in = new JsonTree(text, lenient);
    Object value = in.root();
    check(text.substring(in.at).isBlank());
    return value;
  }

  /** As {@link #parse}, but like Flink's functions it ignores what follows the value. */
  public static @Nullable Object parseFirst(String text) {
    var in = new JsonTree(text, false);
    Object value = in.root();
    boolean closed = value != null && !(value instanceof Atom);
    check(closed || in.at == text.length() || Character.isWhitespace(text.charAt(in.at)));
    return value;
  }

  private @Nullable Object root() {
    try {
      return value(0);
    } catch (IndexOutOfBoundsException e) {
      throw new IllegalArgumentException("not JSON", e);
    }
  }

  public static String print(@Nullable Object value) {
    return print(value, new StringBuilder()).toString();
  }

  private static StringBuilder print(@Nullable Object value, StringBuilder out) {
    String comma = "";
    switch (value) {
      case null -> out.append("null");
      case Atom atom -> out.append(atom.text);
      case List<?> array -> {
        out.append('[');
        for (Object element : array) {
          print(element, out.append(comma));
          comma = ",";
        }
        out.append(']');
      }
      case Map<?, ?> object -> {
        out.append('{');
        for (Map.Entry<?, ?> member : object.entrySet()) {
          print(member.getValue(), print(member.getKey(), out.append(comma)).append(':'));
          comma = ",";
        }
        out.append('}');
      }
      default -> printString(value.toString(), out);
    }
    return out;
  }

  private static void printString(String text, StringBuilder out) {
    out.append('"');
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c >= ' ' && c != '"' && c != '\\') {
        out.append(c);
      } else if (ESCAPED.indexOf(c) >= 0) {
        out.append('\\').append(ESCAPES.charAt(ESCAPED.indexOf(c)));
      } else {
        out.append("\\u").append(HexFormat.of().withUpperCase().toHexDigits(c));
      }
    }
    out.append('"');
  }

  private @Nullable Object value(int depth) {
    check(depth < MAX_DEPTH);
    if (take('{')) {
      Map<String, @Nullable Object> object = new LinkedHashMap<>();
      for (boolean more = !take('}'); more; more = hasMore('}')) {
        check(take('"'));
        String name = restOfString();
        check(take(':'));
        object.put(name, value(depth + 1));
      }
      return object;
    } else if (take('[')) {
      List<@Nullable Object> array = new ArrayList<>();
      for (boolean more = !take(']'); more; more = hasMore(']')) {
        array.add(value(depth + 1));
      }
      return array;
    } else if (take('"')) {
      return restOfString();
    }
    Matcher atom = ATOM.matcher(text).region(at, text.length());
    if (!atom.lookingAt()) {
      check(lenient && atom.usePattern(NOT_FINITE).lookingAt());
      at = atom.end();
      return atom.group();
    }
    at = atom.end();
    return atom.group().equals("null") ? null : new Atom(atom.group());
  }

  private String restOfString() {
    var read = new StringBuilder();
    for (char c = text.charAt(at++); c != '"'; c = text.charAt(at++)) {
      if (c != '\\') {
        read.append(c);
      } else if (text.charAt(at) == 'u') {
        read.append((char) HexFormat.fromHexDigits(text, at + 1, at + 5));
        at += 5;
      } else {
        read.append((ESCAPED + "/").charAt((ESCAPES + "/").indexOf(text.charAt(at++))));
      }
    }
    return read.toString();
  }

  private boolean hasMore(char closing) {
    boolean more = take(',');
    check(more || take(closing));
    return more && !(lenient && take(closing));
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
