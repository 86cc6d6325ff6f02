package dev.reprise.host;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** The ways in which a library's message may quote a secret: encoded, escaped or cut short. */
final class SecretSpellings {
  /**
   * A run of this many characters is taken for part of the secret, and a shorter one for chance.
   */
  private static final int PIECE = 12;

  /** An encoding of a very short secret would be found in ordinary words. */
  private static final int SHORTEST = 6;

  private static final Pattern ESCAPE = Pattern.compile("%\\p{XDigit}{2}");

  private final List<String> spellings;

  SecretSpellings(String secret) {
    String form = URLEncoder.encode(secret, UTF_8);
    List<String> all =
        new ArrayList<>(
            List.of(
                secret,
                form,
                form.replace("+", "%20"),
                secret.replace(" ", "%20"),
                Secrets.escaped(secret)));
    for (int before = 0; before < 3; before++) {
      // Characters at either end also depend on what surrounds the secret, such as a user's name.
      byte[] bytes = (" ".repeat(before) + secret).getBytes(UTF_8);
      for (var base64 : List.of(Base64.getEncoder(), Base64.getUrlEncoder())) {
        all.add(base64.encodeToString(bytes).substring((before * 4 + 2) / 3, bytes.length * 4 / 3));
      }
    }
    spellings =
        all.stream()
            .filter(it -> it.length() >= SHORTEST)
            .map(SecretSpellings::withUpperCaseEscapes)
            .distinct()
            .toList();
  }

  /** Marks the characters of the text that belong to the secret. */
  void mark(String text, BitSet hidden) {
    String plain = withUpperCaseEscapes(text);
    for (String spelling : spellings) {
      int length = Math.min(PIECE, spelling.length());
      for (int start = 0; start + length <= plain.length(); start++) {
        if (spelling.contains(plain.substring(start, start + length))) {
          hidden.set(start, start + length);
        }
      }
    }
  }

  private static String withUpperCaseEscapes(String text) {
    return ESCAPE.matcher(text).replaceAll(escape -> escape.group().toUpperCase(Locale.ROOT));
  }
}
