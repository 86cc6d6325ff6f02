package dev.reprise.incident.search;

import java.time.DateTimeException;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.Temporal;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares timestamps by value, since JSON, SQL and PostgreSQL spell each in their own ways. */
final class SpeltTimes {
  private static final Pattern TIME =
      Pattern.compile(
          "(?<day>\\d{4}-\\d\\d-\\d\\d)[ T](?<clock>\\d\\d:\\d\\d(:\\d\\d(\\.\\d+)?)?)"
              + "(?<offset>Z|[-+]\\d\\d(:\\d\\d)?)?");

  private SpeltTimes() {}

  /** A time that is typed with no offset also finds that in UTC, as Avro has SQL's TIMESTAMP. */
  static boolean areEqual(String typed, String found) {
    return valueOf(typed)
        .filter(it ->
            valueOf(found).equals(Optional.of(it))
                || valueOf(found.replaceFirst("Z$", "")).equals(Optional.of(it)))
        .isPresent();
  }

  /** Text that every spelling of a time has, if this is one. */
  static Optional<String> steadyPart(String typed) {
    Matcher time = TIME.matcher(typed);
    if (!time.matches()) {
      return Optional.empty();
    }
    int from = time.group("offset") == null ? 0 : "00:00".length();
    return Optional.of(time.group("clock").substring(from).replaceFirst("(:00)?\\.?0*$", ""));
  }

  private static Optional<Temporal> valueOf(String text) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      return Optional.empty();
    }
    try {
      var local = LocalDateTime.parse(time.group("day") + "T" + time.group("clock"));
      String offset = time.group("offset");
      return Optional.of(offset == null ? local : local.toInstant(ZoneOffset.of(offset)));
    } catch (DateTimeException _) {
      return Optional.empty();
    }
  }
}
