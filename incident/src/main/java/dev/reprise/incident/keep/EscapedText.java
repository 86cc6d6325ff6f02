package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A text as it reads once the escapes of JSON and of URLs are undone. */
final class EscapedText {
  private static final Pattern PIECE =
      Pattern.compile(
          "(?is)\\\\+u(\\p{XDigit}{4})|\\\\+([\"/])|(%[0-7]\\p{XDigit}|%[c-f]\\p{XDigit}(?:%[89ab]\\p{XDigit})+|\\+)");

  private EscapedText() {}

  static String plain(String text) {
    return PIECE.matcher(text).replaceAll(it -> Matcher.quoteReplacement(meaning(it)));
  }

  private static String meaning(MatchResult escape) {
    return escape.group(1) != null
        ? String.valueOf((char) Integer.parseInt(escape.group(1), 16))
        : escape.group(2) != null ? escape.group(2) : URLDecoder.decode(escape.group(), UTF_8);
  }

  /**
   * Edits what a text says. An escape stays where the edit, which must keep the length, has left
   * its character alone.
   */
  static String edit(String text, UnaryOperator<String> edit) {
    String was = plain(text);
    String is = was.equals(text) ? was : edit.apply(was);
    if (is.equals(was) || is.length() != was.length()) {
      return text;
    }
    var out = new StringBuilder();
    int read = 0;
    int at = 0;
    for (MatchResult escape : PIECE.matcher(text).results().toList()) {
      int start = at + escape.start() - read;
      String meant = meaning(escape);
      out.append(is, at, start);
      at = start + meant.length();
      out.append(is.startsWith(meant, start) ? escape.group() : is.substring(start, at));
      read = escape.end();
    }
    return out.append(is, at, is.length()).toString();
  }
}
