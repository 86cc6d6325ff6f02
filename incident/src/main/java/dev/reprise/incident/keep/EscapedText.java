package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.replay.describe.Trees;
import java.net.URLDecoder;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A text as it may read once the escapes of JSON, of URLs and of a hosted function's state are
 * undone, a layer at a time.
 */
final class EscapedText {
  private static final Pattern JSON = Pattern.compile("\\\\(?:u\\p{XDigit}{4}|[\"'/\\\\bfnrt])");
  private static final String PERCENT =
      "(?i)%[0-7]\\p{XDigit}|%[c-f]\\p{XDigit}(?:%[89ab]\\p{XDigit})+";

  /** A plus is itself in a URL's path, and a space in its query. */
  private static final List<Pattern> URLS =
      List.of(Pattern.compile(PERCENT), Pattern.compile(PERCENT + "|\\+"));

  /** How a hosted function's state has bytes, which can be searched but not edited. */
  private static final Pattern BYTES =
      Pattern.compile("\\('((?:[A-Za-z0-9+/]{4})*+(?:[A-Za-z0-9+/]{2,3})?)=*'\\)");

  /** Each may double the readings. */
  private static final int URL_LAYERS = 4;

  private EscapedText() {}

  /** All that a text may say, with the text itself. */
  static Set<String> readings(String text) {
    Set<String> readings = new HashSet<>();
    edit(
        text,
        it -> {
          readings.add(it);
          return it;
        });
    for (MatchResult found : BYTES.matcher(text).results().toList()) {
      byte[] bytes = Base64.getDecoder().decode(found.group(1));
      readings.add(new String(bytes, UTF_8));
      for (int i = 0; i < bytes.length; i++) {
        bytes[i] &= 0x7f; // Kryo marks the last byte of a string.
      }
      readings.add(new String(bytes, UTF_8));
    }
    return readings;
  }

  private static String meaning(MatchResult escape) {
    if (escape.group().equals("\\'")) {
      return "'";
    }
    return escape.group().startsWith("\\")
        ? Trees.of('"' + escape.group() + '"').asText()
        : URLDecoder.decode(escape.group(), UTF_8);
  }

  /**
   * Edits each reading of a text. An escape stays where the edit, which must keep the length, has
   * left its character alone.
   */
  static String edit(String text, UnaryOperator<String> edit) {
    return edit(text, URL_LAYERS, edit);
  }

  private static String edit(String text, int urlLayers, UnaryOperator<String> edit) {
    return throughJson(
        text,
        layer -> {
          String edited = edit.apply(layer);
          for (Pattern url : urlLayers == 0 ? List.<Pattern>of() : URLS) {
            edited = behind(url, edited, it -> edit(it, urlLayers - 1, edit));
          }
          return edited;
        });
  }

  private static String throughJson(String text, UnaryOperator<String> edit) {
    return behind(JSON, edit.apply(text), it -> throughJson(it, edit));
  }

  private static String behind(Pattern escapes, String text, UnaryOperator<String> edit) {
    String was = escapes.matcher(text).replaceAll(it -> Matcher.quoteReplacement(meaning(it)));
    String is = was.equals(text) ? was : edit.apply(was);
    if (is.equals(was) || is.length() != was.length()) {
      return text;
    }
    var out = new StringBuilder();
    int read = 0;
    int at = 0;
    for (MatchResult escape : escapes.matcher(text).results().toList()) {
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
