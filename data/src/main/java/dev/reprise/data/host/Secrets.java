package dev.reprise.data.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Resolves references such as {@code ${secret:kafka-password}}, which are all that is ever stored.
 *
 * <p>A secret is the file of its name in the folder that {@code REPRISE_SECRETS} (or the system
 * property {@code reprise.secrets}) names, or else the variable {@code
 * REPRISE_SECRET_KAFKA_PASSWORD}. It is read at each use, so a file can be replaced at any time.
 */
public final class Secrets {
  private static final Pattern REFERENCE = Pattern.compile("\\$\\{secret:([^}]*)}");
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]*");

  /** Longest first, since one may hold another. */
  private static final Set<String> RESOLVED =
      new ConcurrentSkipListSet<>(
          Comparator.comparingInt(String::length).reversed().thenComparing(value -> value));

  private Secrets() {}

  public static boolean isReferredTo(String text) {
    return REFERENCE.matcher(text).find();
  }

  /** The text, with each reference replaced by its secret. */
  public static String resolve(String text) throws IOException {
    var resolved = new StringBuilder();
    Matcher reference = REFERENCE.matcher(text);
    while (reference.find()) {
      reference.appendReplacement(resolved, Matcher.quoteReplacement(get(reference.group(1))));
    }
    return reference.appendTail(resolved).toString();
  }

  /** A secret's present value, less any line ending at the end of its file. */
  public static String get(String name) throws IOException {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException(
          "'%s' can't name a secret: use letters, digits, '.', '_' and '-'".formatted(name));
    }
    String folder = System.getProperty("reprise.secrets", System.getenv("REPRISE_SECRETS"));
    String variable = "REPRISE_SECRET_" + name.toUpperCase(Locale.ROOT).replaceAll("[.-]", "_");
    String value =
        folder != null && Files.exists(Path.of(folder, name))
            ? Files.readString(Path.of(folder, name)).replaceFirst("\r?\n\\z", "")
            : System.getenv(variable);
    if (value == null) {
      throw new IOException(
          "the node has no secret called '%s': put a file of that name in the folder that its REPRISE_SECRETS names, or set %s"
              .formatted(name, variable));
    }
    if (!value.isBlank()) {
      RESOLVED.add(value);
    }
    return value;
  }

  /** Hides every secret that this process has resolved, as a library's message may quote one. */
  public static String redact(String text) {
    for (String value : RESOLVED) {
      text = text.replace(value, "[secret]");
    }
    return text;
  }
}
