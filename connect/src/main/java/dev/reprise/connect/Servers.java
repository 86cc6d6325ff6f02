package dev.reprise.connect;

import dev.reprise.store.Url;
import java.util.Collections;
import java.util.List;
import java.util.Objects;

/** The servers in a URL. Any of a cluster's brokers stands for it. */
public final class Servers {
  private Servers() {}

  /** Whether two URLs with no options are equal, but for lists of servers that share one. */
  public static boolean leadToOnePlace(String one, String other) {
    Url first = Url.parse(one);
    Url second = Url.parse(other);
    if (first == null || second == null) {
      return one.equals(other);
    }
    return first.scheme().equals(second.scheme())
        && path(first).equals(path(second))
        && Objects.equals(first.query(), second.query())
        && !Collections.disjoint(servers(first), servers(second));
  }

  private static List<String> servers(Url url) {
    return List.of(url.place().split("/", 2)[0].split(",", -1));
  }

  private static String path(Url url) {
    return url.place().replaceFirst("^[^/]*", "");
  }

  /** A URL without its options. */
  public static String place(String url) {
    return url.replaceFirst("/*(\\?.*)?$", "");
  }
}
