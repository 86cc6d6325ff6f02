package dev.reprise.connect;

import dev.reprise.api.connect.InputRules;
import dev.reprise.store.Location;
import java.time.Duration;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** What a recording that was made with one URL of an input can show of a run with another. */
public enum InputChange {
  NONE,

  /** Its partitions fall idle sooner. The recording is of a run in which they had no time to. */
  IDLE_SOONER,

  /** It would give other records, or hold event time back where the recording did not. */
  UNRECORDED;

  public static InputChange between(String recorded, String wanted) {
    InputUrl was = InputUrl.parse(recorded);
    InputUrl is = InputUrl.parse(wanted);
    int idleness = Comparator.nullsLast(Duration::compareTo).compare(is.idle(), was.idle());
    if (idleness > 0
        || !was.order().equals(is.order())
        || !giveTheSameRecords(was.url(), is.url())) {
      return UNRECORDED;
    }
    return idleness < 0 ? IDLE_SOONER : NONE;
  }

  private static boolean giveTheSameRecords(String was, String is) {
    if (was.equals(is)) {
      return true;
    }
    InputRules rules = Connectors.inputRules(is);
    Map<String, String> before = UrlParts.of(was).options();
    Map<String, String> after = UrlParts.of(is).options();
    return Location.of(was).mayBeOnItsServer(Location.of(is))
        && Connectors.inputRules(was).identity(was).equals(rules.identity(is))
        && Stream.concat(before.keySet().stream(), after.keySet().stream())
            .filter(option -> !Objects.equals(before.get(option), after.get(option)))
            .noneMatch(
                option -> rules.changesRecords(option, before.get(option), after.get(option)));
  }
}
