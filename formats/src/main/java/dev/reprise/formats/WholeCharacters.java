package dev.reprise.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.Utf8;
import dev.reprise.data.json.LineWriter;

/** Refuses half a surrogate pair, in place of which UTF-8 would get a question mark. */
final class WholeCharacters {
  private WholeCharacters() {}

  static byte[] utf8(String text, String what) {
    for (int at = 0; at < text.length(); ) {
      int point = text.codePointAt(at);
      if (Utf8.isSurrogate(point)) {
        throw refusal(what);
      }
      at += Character.charCount(point);
    }
    return text.getBytes(UTF_8);
  }

  /** For values that are staged as JSON, which escapes no other character from U+D000 on. */
  static <T> LineWriter<T> only(LineWriter<T> json) {
    return (value, out) -> {
      int at = out.size();
      json.write(value, out);
      byte[] line = out.array();
      for (; (at = TextLines.find(line, at, out.size(), '\\', '\\')) < out.size(); at += 2) {
        if (line[at + 1] == 'u' && line[at + 2] == 'D') {
          throw refusal("a field");
        }
      }
    };
  }

  static IllegalArgumentException refusal(String what) {
    return new IllegalArgumentException(
        what + " has half a surrogate pair, which UTF-8 can't hold. Cut texts between code points");
  }
}
