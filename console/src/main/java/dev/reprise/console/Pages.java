package dev.reprise.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.io.StringWriter;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;

/** Fills in the console's templates, which escape every value. */
final class Pages {
  private static final Mustache.Compiler COMPILER =
      Mustache.compiler().nullValue("").emptyStringIsFalse(true).withLoader(Pages::source);
  private static final Map<String, Template> TEMPLATES = new ConcurrentHashMap<>();

  /** A tag, whose values must stay as they are, or a character that reorders the text after it. */
  private static final Pattern REORDERING =
      Pattern.compile("<[^>]*+>|([\\u202a-\\u202e\\u2066-\\u2069])");

  /** What surrounds every page. {@code pipeline} is empty on those that are about no one. */
  record Frame(String title, String pipeline, boolean live) {
    String time() {
      return QuantityText.time(System.currentTimeMillis());
    }
  }

  private Pages() {}

  static void send(Site.Reply reply, int status, String template, Frame frame, Object model)
      throws IOException {
    var html = new StringWriter();
    TEMPLATES
        .computeIfAbsent(template, name -> COMPILER.compile(source(name)))
        .execute(model, frame, html);
    reply
        .begin(new Site.Head(status, "text/html; charset=utf-8", null))
        .write(inOrder(html.toString()).getBytes(UTF_8));
  }

  private static String inOrder(String html) {
    return REORDERING
        .matcher(html)
        .replaceAll(
            it -> it.group(1) == null ? "$0" : "\\\\u%04x".formatted((int) it.group(1).charAt(0)));
  }

  static InputStream resource(String name) {
    return Objects.requireNonNull(Pages.class.getResourceAsStream(name), name);
  }

  private static Reader source(String template) {
    return new InputStreamReader(resource(template + ".html"), UTF_8);
  }
}
