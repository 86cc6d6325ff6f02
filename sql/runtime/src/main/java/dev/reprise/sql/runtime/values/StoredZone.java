package dev.reprise.sql.runtime.values;

import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/**
 * A zone's rules as text, so that a compiled script has the same days on every JDK. The first line
 * is the earliest offset. Each other is a transition, in three words, or a yearly rule.
 */
public final class StoredZone {
  private StoredZone() {}

  public static String write(ZoneRules zone) {
    var lines = new StringJoiner("\n").add(zone.getOffset(Instant.MIN).toString());
    for (ZoneOffsetTransition it : zone.getTransitions()) {
      lines.add(it.getDateTimeBefore() + " " + it.getOffsetBefore() + " " + it.getOffsetAfter());
    }
    for (ZoneOffsetTransitionRule it : zone.getTransitionRules()) {
      lines.add(
          "%s %s %s %s %s %s %s %s %s"
              .formatted(
                  it.getMonth(),
                  it.getDayOfMonthIndicator(),
                  it.getDayOfWeek(),
                  it.getLocalTime(),
                  it.isMidnightEndOfDay(),
                  it.getTimeDefinition(),
                  it.getStandardOffset(),
                  it.getOffsetBefore(),
                  it.getOffsetAfter()));
    }
    return lines.toString();
  }

  public static ZoneRules read(String text) {
    List<String> lines = text.lines().toList();
    List<ZoneOffsetTransition> transitions = new ArrayList<>();
    List<ZoneOffsetTransitionRule> rules = new ArrayList<>();
    for (String line : lines.subList(1, lines.size())) {
      String[] words = line.split(" ", -1);
      ZoneOffset before = ZoneOffset.of(words[words.length - 2]);
      ZoneOffset after = ZoneOffset.of(words[words.length - 1]);
      if (words.length == 3) {
        transitions.add(ZoneOffsetTransition.of(LocalDateTime.parse(words[0]), before, after));
      } else {
        rules.add(
            ZoneOffsetTransitionRule.of(
                Month.valueOf(words[0]),
                Integer.parseInt(words[1]),
                words[2].equals("null") ? null : DayOfWeek.valueOf(words[2]),
                LocalTime.parse(words[3]),
                Boolean.parseBoolean(words[4]),
                ZoneOffsetTransitionRule.TimeDefinition.valueOf(words[5]),
                ZoneOffset.of(words[6]),
                before,
                after));
      }
    }
    ZoneOffset first = ZoneOffset.of(lines.getFirst());
    return transitions.isEmpty()
        ? first.getRules()
        : ZoneRules.of(first, first, List.of(), transitions, rules);
  }
}
