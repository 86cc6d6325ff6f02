package dev.reprise.client;

import dev.reprise.store.Location;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A new URL for epochs that may already be partly in the topic at the old one. */
record KafkaRedirect(String output, String was, String is) {
  private static final Pattern PREFIX = Pattern.compile("[?&]prefix=([^&]*)");

  /** A producer with another prefix can't fence the earlier one, and does not read its intents. */
  void refuseRepeats() {
    if (was.startsWith("kafka://")
        && Location.of(was).mayBe(Location.of(is))
        && !prefix(was).equals(prefix(is))) {
      throw new IllegalArgumentException(
          "under another prefix, output '%s' can't tell how much of its unpublished epochs is already in %s. Leave out --redirect, and wait for any that were redirected before, so that they are finished under the prefix '%s', or allow repeats with --republish"
              .formatted(output, topic(is), prefix(was)));
    }
  }

  private static String topic(String url) {
    return url.replaceFirst("/*(\\?.*)?$", "").replaceFirst(".*/", "");
  }

  private static String prefix(String url) {
    Matcher option = PREFIX.matcher(url);
    return option.find() ? option.group(1) : "reprise";
  }
}
