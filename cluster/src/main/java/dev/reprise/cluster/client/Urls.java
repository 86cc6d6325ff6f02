package dev.reprise.cluster.client;

import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Makes the URLs that a user typed fit for the manifest, which nodes and readers of captures see.
 */
final class Urls {
  private static final Pattern REMOTE = Pattern.compile("[a-zA-Z][a-zA-Z0-9+.-]*://");

  /** A user name before any host, an endpoint's too, or a parameter named like a credential. */
  private static final Pattern CREDENTIALS =
      Pattern.compile(
          "(://|%3A%2F%2F)([^/?&]*|[^/?&]*:[^?&]*)(@|%40)"
              + "|[?&][^=&]*(secret|password|token|credential|signature|key)[^=&]*=",
          Pattern.CASE_INSENSITIVE);

  private Urls() {}

  static Map<String, String> forNodes(String role, Map<String, String> urls) {
    Map<String, String> fit = new TreeMap<>();
    urls.forEach((name, url) -> fit.put(name, forNodes(role + " '" + name + "'", url)));
    return fit;
  }

  private static String forNodes(String what, String url) {
    if (url.isBlank()) {
      throw new IllegalArgumentException(what + " has an empty URL");
    }
    if (url.startsWith("file:")) {
      return url;
    }
    if (!REMOTE.matcher(url).lookingAt()) {
      return Path.of(url).toAbsolutePath().normalize().toString();
    }
    if (CREDENTIALS.matcher(url).find()) {
      throw new IllegalArgumentException(
          "the URL of %s holds credentials, which would be stored with the pipeline; give them to the nodes in their environment instead"
              .formatted(what));
    }
    return url;
  }
}
