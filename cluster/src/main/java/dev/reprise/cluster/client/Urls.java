package dev.reprise.cluster.client;

import dev.reprise.data.host.Secrets;
import dev.reprise.runtime.connect.Connectors;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/**
 * Makes the URLs that a user typed fit for the manifest, which nodes and readers of captures see.
 */
final class Urls {
  private static final Pattern REMOTE = Pattern.compile("[a-zA-Z][a-zA-Z0-9+.-]*://");

  /** A user name before any host, an endpoint's too. */
  private static final Pattern USER =
      Pattern.compile("(://|%3A%2F%2F)([^/?&]*|[^/?&]*:[^?&]*)(@|%40)", Pattern.CASE_INSENSITIVE);

  /**
   * An option, or a field within its value, that is named like a credential and is no reference.
   */
  private static final Pattern CREDENTIAL =
      Pattern.compile(
          "(secret|password|token|credential|signature|key|user.info)[\\w.-]*"
              + "(?<!\\.(location|type|url|class|algorithm|file|ms|seconds|name|source|keys))"
              + "(\\s|%20)*(=|%3D)(?!(\\s|[\"']|%2[027])*\\$\\{)",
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
    if (Connectors.isFolder(url) && Secrets.isReferredTo(url)) {
      throw new IllegalArgumentException(
          what + " is a folder, whose credentials nodes take from their environment, not its URL");
    }
    String query = url.substring(url.indexOf('?') < 0 ? url.length() : url.indexOf('?'));
    if (USER.matcher(url).find() || CREDENTIAL.matcher(query).find()) {
      throw new IllegalArgumentException(
          "the URL of %s holds credentials, which would be stored with the pipeline; refer to a secret that the nodes hold, as in password=${secret:NAME}, or for S3 give them to the nodes in their environment"
              .formatted(what));
    }
    return url;
  }
}
