package dev.reprise.store;

import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * The place that a URL names, without the options that only say how it is used. Every guard that
 * asks whether two URLs lead to one place asks this.
 */
public final class Location {
  public enum Likeness {
    SAME,
    DIFFERENT,
    /** A server may have many names, or a replica, and an option may or may not choose a place. */
    UNKNOWN
  }

  private static final String DIRECTORY = "file";
  private static final Pattern OPTIONS_OF_A_PATH = Pattern.compile("(?s)\\?[\\w-]+=.*");

  /** The options that can choose a place. In any other scheme all can, but for Reprise's own. */
  private static final Map<String, Set<String>> CHOOSING =
      Map.of(
          "s3", Set.of(),
          "kafka", Set.of(),
          "postgres", Set.of(),
          "iceberg", Set.of("uri", "warehouse", "catalog", "prefix"));

  private static final Set<String> OWN = Set.of("delivery", "lost-until");

  private final String scheme;

  /** Any of them stands for all, as a broker does for its cluster. */
  private final List<String> servers;

  private final String name;
  private final Map<String, String> options;

  private Location(String scheme, String servers, String name, Map<String, String> options) {
    this.scheme = scheme;
    this.servers = List.of(servers.split(",", -1));
    this.name = name.replaceFirst("/+$", "");
    this.options = options;
  }

  /** It asks no disk or server, so two paths are taken as they are spelt. */
  public static Location of(String url) {
    return of(url, UnaryOperator.identity());
  }

  /** {@code real} resolves the links in a directory's path. */
  public static Location of(String url, UnaryOperator<Path> real) {
    String folder = url.replaceFirst("^rolling(://|\\+(?=s3:))", "");
    Url parts = folder.startsWith("file:") ? null : Url.parse(folder);
    if (parts == null) {
      String path = OPTIONS_OF_A_PATH.matcher(folder).replaceFirst("");
      return new Location(DIRECTORY, "", real.apply(pathOf(path).normalize()).toString(), Map.of());
    }
    Map<String, String> options = new TreeMap<>();
    for (String option : parts.query() == null ? new String[0] : parts.query().split("&", 0)) {
      String[] pair = option.split("=", 2);
      options.put(pair[0], pair[pair.length - 1]);
    }
    String endpoint = options.getOrDefault("endpoint", "");
    options.keySet().retainAll(CHOOSING.getOrDefault(parts.scheme(), Set.copyOf(options.keySet())));
    options.keySet().removeAll(OWN);
    if (parts.scheme().equals("s3")) {
      return new Location("s3", endpoint, parts.place(), options);
    }
    String place = parts.place().replaceFirst("/+$", "");
    int slash = Math.max(0, place.indexOf('/'));
    return new Location(parts.scheme(), place.substring(0, slash), place.substring(slash), options);
  }

  private static Path pathOf(String text) {
    return text.startsWith("file:") ? Stores.fileUrl(text) : Path.of(text);
  }

  public Likeness comparedWith(Location other) {
    if (!scheme.equals(other.scheme) || !name.equals(other.name)) {
      return Likeness.DIFFERENT;
    }
    return sharesAServer(other) && options.equals(other.options) ? Likeness.SAME : Likeness.UNKNOWN;
  }

  /** For a guard against harm that is done if two places are one. */
  public boolean mayBe(Location other) {
    return comparedWith(other) != Likeness.DIFFERENT;
  }

  /** For a guard against harm that is done if they are two. */
  public boolean isSurely(Location other) {
    return comparedWith(other) == Likeness.SAME;
  }

  /** For a choice that does harm either way, and so takes the names of servers at their word. */
  public boolean mayBeOnItsServer(Location other) {
    return mayBe(other) && sharesAServer(other);
  }

  /** Whether it is {@code outer}'s folder of that name, which ends in a slash, or lies in it. */
  public boolean isWithin(Location outer, String folder) {
    return scheme.equals(outer.scheme)
        && sharesAServer(outer)
        && (name + "/").startsWith(outer.name + "/" + folder);
  }

  private boolean sharesAServer(Location other) {
    return !Collections.disjoint(servers, other.servers);
  }
}
