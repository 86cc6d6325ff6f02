package dev.reprise.plugins.postgres;

import java.util.Arrays;
import java.util.List;

/**
 * One use of {@code altered=ignore}, which excuses what the next look at the catalog finds, and
 * nothing later.
 *
 * @param until the log's end at that look, or 0 before it. Earlier changes may have other columns
 * @param numbers those of the columns that changes had at the look before it, if that is known
 * @param identities as {@link TableVersion.Traits#identities}, of those columns
 */
record Excuse(long until, List<String> numbers, String identities) {
  static final Excuse UNUSED = new Excuse(0, List.of(), "");

  static Excuse parse(String text) {
    String[] parts = text.split("\\.", -1);
    return new Excuse(Long.parseLong(parts[0]), Arrays.stream(parts).skip(2).toList(), parts[1]);
  }

  String text() {
    return until + "." + identities + (numbers.isEmpty() ? "" : "." + String.join(".", numbers));
  }
}
