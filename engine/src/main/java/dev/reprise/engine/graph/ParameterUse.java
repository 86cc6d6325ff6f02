package dev.reprise.engine.graph;

import java.util.Collection;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;

/** The parameters that a pipeline was given, and those that its {@code define} asked for. */
public record ParameterUse(Set<String> given, Set<String> asked) {
  /**
   * Refuses any of these keys that looks like a slip for one that was asked for in vain. Functions
   * may read parameters later, so being unread proves nothing by itself.
   */
  public void refuseMisspelt(Collection<String> keys) {
    for (String wanted : new TreeSet<>(asked)) {
      for (String key : keys) {
        if (!given.contains(wanted)
            && !asked.contains(key)
            && areClose(plain(key), plain(wanted))) {
          throw new IllegalArgumentException(
              "the pipeline asks for the parameter '%1$s', and would take its default, since it was given '%2$s' instead. Give --set %1$s=VALUE, beside the other if both are meant"
                  .formatted(wanted, key));
        }
      }
    }
  }

  private static String plain(String key) {
    return key.replaceAll("[-_. ]", "").toLowerCase(Locale.ROOT);
  }

  /** Whether at most one character is added, left out, replaced or swapped with its neighbour. */
  private static boolean areClose(String one, String other) {
    int shorter = Math.min(one.length(), other.length());
    int start = 0;
    while (start < shorter && one.charAt(start) == other.charAt(start)) {
      start++;
    }
    int end = 0;
    while (start + end < shorter
        && one.charAt(one.length() - 1 - end) == other.charAt(other.length() - 1 - end)) {
      end++;
    }
    String a = one.substring(start, one.length() - end);
    String b = other.substring(start, other.length() - end);
    return (a.length() <= 1 && b.length() <= 1)
        || (a.length() == 2 && b.contentEquals(new StringBuilder(a).reverse()));
  }
}
