package dev.reprise.host;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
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

  private static final int SPELT_VALUES = 8;

  private static final Set<String> RESOLVED = ConcurrentHashMap.newKeySet();

  /** Of each secret's newest values, since looking for their pieces takes time. */
  private static final Map<String, Queue<SecretSpellings>> SPELT = new ConcurrentHashMap<>();

  private Secrets() {}

  public static boolean isReferredTo(String text) {
    return REFERENCE.matcher(text).find();
  }

  /**
   * Whether {@code USER:PASSWORD}, or a login in one piece, has any of its password in the clear.
   */
  public static boolean showsPassword(String login) {
    String clear = REFERENCE.matcher(login).replaceAll("");
    return clear.indexOf(':') + 1 < clear.length();
  }

  public static List<String> namesIn(String text) {
    return REFERENCE.matcher(text).results().map(it -> it.group(1)).toList();
  }

  /** The text, with each reference replaced by its secret. */
  public static String resolve(String text) throws IOException {
    return resolve(text, false);
  }

  /** As {@link #resolve}, but a secret that follows a quote is escaped, as in a Java string. */
  public static String resolveInQuotes(String text) throws IOException {
    return resolve(text, true);
  }

  private static String resolve(String text, boolean escapes) throws IOException {
    var resolved = new StringBuilder();
    Matcher reference = REFERENCE.matcher(text);
    while (reference.find()) {
      String value = get(reference.group(1));
      int before = reference.start() - 1;
      boolean quoted = escapes && (text.startsWith("\"", before) || text.startsWith("'", before));
      reference.appendReplacement(
          resolved, Matcher.quoteReplacement(quoted ? escaped(value) : value));
    }
    return reference.appendTail(resolved).toString();
  }

  static String escaped(String value) {
    return value.replaceAll("[\\\\\"']", "\\\\$0").replace("\n", "\\n").replace("\r", "\\r");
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
      remember(name, value);
    }
    return value;
  }

  private static synchronized void remember(String name, String value) {
    if (RESOLVED.add(value)) {
      Queue<SecretSpellings> newest =
          SPELT.computeIfAbsent(name, _ -> new ConcurrentLinkedQueue<>());
      newest.add(new SecretSpellings(value));
      if (newest.size() > SPELT_VALUES) {
        newest.remove();
      }
    }
  }

  /** Hides every secret that this process has resolved, as a library's message may quote one. */
  public static String redact(String text) {
    return redact(text, SPELT.keySet());
  }

  /**
   * The same, for a text that a pipeline's code sees. Pieces and other spellings are hidden only of
   * the secrets with these names, since a neighbour's may have harmless parts, such as a host.
   */
  public static String redact(String text, Set<String> names) {
    var hidden = new BitSet();
    RESOLVED.forEach(value -> mark(text, value, hidden));
    names.stream()
        .map(SPELT::get)
        .filter(Objects::nonNull)
        .flatMap(Queue::stream)
        .forEach(value -> value.mark(text, hidden));
    var shown = new StringBuilder();
    int from = 0;
    for (int at; (at = hidden.nextSetBit(from)) >= 0; from = hidden.nextClearBit(at)) {
      shown.append(text, from, at).append("[secret]");
    }
    return shown.append(text, from, text.length()).toString();
  }

  private static void mark(String text, String piece, BitSet hidden) {
    for (int at = text.indexOf(piece); at >= 0; at = text.indexOf(piece, at + 1)) {
      hidden.set(at, at + piece.length());
    }
  }
}
