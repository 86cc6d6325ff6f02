package dev.reprise.client;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.rolling.RollingOptions;
import dev.reprise.host.Secrets;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Url;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.Submission;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.regex.Pattern;

/**
 * Makes the URLs that a user typed fit for the manifest, which nodes and readers of captures see.
 */
public final class Urls {
  /** A user name before any host, an endpoint's too. */
  private static final Pattern USER =
      Pattern.compile("(://|%3A%2F%2F)([^/?&]*|[^/?&]*:[^?&]*)(@|%40)", Pattern.CASE_INSENSITIVE);

  /**
   * An option, or a field within its value, that is named like a credential and is no reference.
   */
  private static final Pattern CREDENTIAL =
      Pattern.compile(
          "(secret|password|token|credential|signature|key|user.info)[\\w.-]*"
              + "(?<!\\.(location|type|url|class|algorithm|file|ms|seconds|name|source|keys|chain|client\\.id))"
              + "(?<!keytab|storekey|tokenauth)(\\s|%20)*(=|%3D)(?!(\\s|[\"']|%2[027])*\\$\\{)",
          Pattern.CASE_INSENSITIVE);

  /**
   * One whose value may have other words around its reference, as in {@code Bearer ${secret:t}}.
   */
  private static final Pattern HEADER =
      Pattern.compile(
          "(authorization|cookie|passwd|passphrase|pwd)(=|%3D)(?![^&]*\\$\\{)",
          Pattern.CASE_INSENSITIVE);

  /** An option whose value is {@code USER:PASSWORD}. */
  private static final Pattern LOGIN_OPTION =
      Pattern.compile("(?:credential|user.info)=([^&]*)", Pattern.CASE_INSENSITIVE);

  private static final Pattern LOGIN_BEFORE_HOST = Pattern.compile("://([^/?&@:]*:[^/@]+)@");

  /** As in a line of JAAS, or a connection string that is no URL. */
  private static final Pattern PASSWORD_SETTING =
      Pattern.compile(
          "(^|[\\s;])(password|pwd)=[\"']?+(?!\\$\\{)[^\\s;\"']", Pattern.CASE_INSENSITIVE);

  private static final Pattern CREDENTIALS_NAME =
      Pattern.compile(
          "(?!reprise\\.).*(passw(or)?d|passphrase|pwd|secret|(api|secret|access|private).?key|(api|access|auth|bearer).?token)",
          Pattern.CASE_INSENSITIVE);

  private Urls() {}

  /** Parameters are in every log, and so in bundles and in the tests that are kept from them. */
  public static void refuseCredentials(Map<String, String> parameters) {
    parameters.forEach((name, value) -> {
      boolean inUrl =
          PASSWORD_SETTING.matcher(value).find()
              || (value.contains("://")
                  && (showsPassword(LOGIN_BEFORE_HOST, value) || hasCredentialOption(value)));
      boolean bare =
          CREDENTIALS_NAME.matcher(name).matches()
              && !value.isEmpty()
              && !Secrets.isReferredTo(value);
      if (inUrl || bare) {
        throw new IllegalArgumentException(
            "the parameter '%s' holds a credential, which would be stored in every capture, bundle and kept test; give ${secret:NAME} in its place, and resolve that in the lookup's client%s"
                .formatted(name, inUrl ? "" : ". If it is no credential, give it another name"));
      }
    });
  }

  /** The URLs as a pipeline would store them. */
  public static GivenUrls given(Map<String, String> inputs, Map<String, String> outputs) {
    return new GivenUrls(forNodes("input", inputs), forNodes("output", outputs));
  }

  /** Without those that lead to other places than a version has under their names. */
  public static GivenUrls withoutMoves(GivenUrls urls, Submission version) {
    return new GivenUrls(
        staying(urls.inputs(), version.inputs(), UpgradeCheck::isSameInput),
        staying(
            urls.outputs(),
            version.outputs(),
            (was, is) -> OutputPlaces.locate(was).isSurely(OutputPlaces.locate(is))));
  }

  private static Map<String, String> staying(
      Map<String, String> urls, Map<String, String> had, BiPredicate<String, String> same) {
    Map<String, String> left = new TreeMap<>(urls);
    left.entrySet()
        .removeIf(it -> !same.test(had.getOrDefault(it.getKey(), it.getValue()), it.getValue()));
    return left;
  }

  static Map<String, String> forNodes(String role, Map<String, String> urls) {
    Map<String, String> fit = new TreeMap<>();
    urls.forEach((name, url) -> fit.put(name, forNodes(role + " '" + name + "'", url)));
    if (role.equals("output")) {
      fit.replaceAll((_, url) -> Connectors.isFolder(url) ? RollingOptions.withScheme(url) : url);
    }
    return fit;
  }

  private static String forNodes(String what, String url) {
    if (url.isBlank()) {
      throw new IllegalArgumentException(what + " has an empty URL");
    }
    if (url.startsWith("file:")) {
      return url;
    }
    if (Url.isPath(url, what)) {
      return Path.of(url).toAbsolutePath().normalize().toString();
    }
    if (Connectors.isFolder(url) && Secrets.isReferredTo(url)) {
      throw new IllegalArgumentException(
          what + " is a folder, whose credentials nodes take from their environment, not its URL");
    }
    String query = url.substring(url.indexOf('?') < 0 ? url.length() : url.indexOf('?'));
    if (USER.matcher(url).find() || hasCredentialOption(query)) {
      throw new IllegalArgumentException(
          "the URL of %s holds credentials, which would be stored with the pipeline; refer to a secret that the nodes hold, as in password=${secret:NAME}, or for S3 give them to the nodes in their environment"
              .formatted(what));
    }
    return url;
  }

  private static boolean hasCredentialOption(String text) {
    return CREDENTIAL.matcher(text).find()
        || HEADER.matcher(text).find()
        || showsPassword(LOGIN_OPTION, text.replaceAll("%3[Aa]", ":"));
  }

  private static boolean showsPassword(Pattern logins, String text) {
    return logins.matcher(text).results().anyMatch(it -> Secrets.showsPassword(it.group(1)));
  }
}
