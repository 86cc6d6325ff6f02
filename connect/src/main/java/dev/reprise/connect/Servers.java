package dev.reprise.connect;

import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The servers in a URL. Any of a cluster's brokers stands for it. */
public final class Servers {
  private static final Pattern REMOTE = Pattern.compile("([^:/]+)://([^/]*)(.*)");

  private Servers() {}

  /** Whether two URLs with no options are equal, but for lists of servers that share one. */
  public static boolean leadToOnePlace(String one, String other) {
    Matcher first = REMOTE.matcher(one);
    Matcher second = REMOTE.matcher(other);
    if (!first.matches() || !second.matches()) {
      return one.equals(other);
    }
    return first.group(1).equals(second.group(1))
        && first.group(3).equals(second.group(3))
        && !Collections.disjoint(servers(first), servers(second));
  }

  private static List<String> servers(Matcher url) {
    return List.of(url.group(2).split(",", -1));
  }
}
