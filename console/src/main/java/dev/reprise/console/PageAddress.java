package dev.reprise.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.net.URI;
import java.util.List;

/** A path of the console, and its parameters. */
record PageAddress(QueryStringDecoder parts) {
  static PageAddress of(URI target) {
    return new PageAddress(new QueryStringDecoder(target, UTF_8));
  }

  /** A relative link to {@code path}, with parameters given as names and values in turn. */
  static String link(String path, Object... namesAndValues) {
    var link = new QueryStringEncoder(path, UTF_8);
    for (int i = 0; i < namesAndValues.length; i += 2) {
      link.addParam(namesAndValues[i].toString(), namesAndValues[i + 1].toString());
    }
    return link.toString();
  }

  String path() {
    return parts.path();
  }

  /** Empty if it is absent. */
  String get(String name) {
    return parts.parameters().getOrDefault(name, List.of("")).getFirst();
  }

  long number(String name, long fallback) {
    String text = get(name).strip();
    if (!text.matches("[0-9]{0,18}")) {
      throw new IllegalArgumentException(name + " must be a whole number, not '" + text + "'");
    }
    return text.isEmpty() ? fallback : Long.parseLong(text);
  }
}
