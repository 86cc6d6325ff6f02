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

/** Fills in the console's templates, which escape every value. */
final class Pages {
  private static final Mustache.Compiler COMPILER =
      Mustache.compiler().nullValue("").emptyStringIsFalse(true).withLoader(Pages::source);
  private static final Map<String, Template> TEMPLATES = new ConcurrentHashMap<>();

  /** What surrounds every page. {@code pipeline} is empty on those that are about no one. */
  record Frame(String title, String pipeline, boolean live) {}

  private Pages() {}

  static void send(Site.Reply reply, int status, String template, Frame frame, Object model)
      throws IOException {
    var html = new StringWriter();
    TEMPLATES
        .computeIfAbsent(template, name -> COMPILER.compile(source(name)))
        .execute(model, frame, html);
    reply
        .begin(new Site.Head(status, "text/html; charset=utf-8", null))
        .write(html.toString().getBytes(UTF_8));
  }

  static InputStream resource(String name) {
    return Objects.requireNonNull(Pages.class.getResourceAsStream(name), name);
  }

  private static Reader source(String template) {
    return new InputStreamReader(resource(template + ".html"), UTF_8);
  }
}
