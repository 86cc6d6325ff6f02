package dev.reprise.engine.graph;

import dev.reprise.api.Windows;
import dev.reprise.store.manifest.Plan;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Month;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneOffsetTransitionRule;
import java.time.zone.ZoneRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * A time zone's rules, as the schema of a calendar window's state holds them. Laws change, and each
 * JDK has its own copy. So every node and every replay goes by the copy that was submitted. The
 * rules from before 1970 are a second property. Without that, a zone has the offset that it had
 * then.
 *
 * <pre>
 * zone ; its offset in 1970 ; then each change as "second offset", and each yearly rule in 9 words
 * the zone's first offset ; then each change before 1970
 * </pre>
 */
public final class ZoneHistory {
  private static final String PROPERTY = "zoneRules";
  private static final String EARLIER = "zoneRulesBefore1970";

  private ZoneHistory() {}

  /** Notes the zone's rules on a schema, if the windows have one. */
  static Schema noted(Schema state, Windows windows) {
    Windows.Calendar calendar = windows.calendar();
    if (calendar != null) {
      state.addProp(PROPERTY, write(calendar.zone()));
      state.addProp(EARLIER, writeEarlier(calendar.zone()));
    }
    return state;
  }

  /** The rules that are noted on a state's schema, as text. */
  public static @Nullable String notedOn(Schema state) {
    return state.getProp(PROPERTY);
  }

  /** The id of the zone of each operator that has one. */
  public static Map<String, String> zonesOf(Plan plan) {
    Map<String, String> zones = new TreeMap<>();
    for (Plan.Operator operator : plan.operators()) {
      String state = operator.stateSchema();
      String noted =
          state == null || !state.contains(PROPERTY)
              ? null
              : notedOn(new Schema.Parser().parse(state));
      if (noted != null) {
        zones.put(operator.name(), noted.substring(0, noted.indexOf(';')));
      }
    }
    return zones;
  }

  /** Those that were noted, unless the code has since chosen another zone. */
  public static ZoneRules rules(ZoneId zone, @Nullable String recordedState) {
    Schema state = recordedState == null ? null : new Schema.Parser().parse(recordedState);
    String noted = state == null ? null : notedOn(state);
    return state != null && noted != null && noted.startsWith(zone + ";")
        ? read(noted, state.getProp(EARLIER))
        : read(write(zone), writeEarlier(zone));
  }

  /** A state's schema without the rules from before 1970, which older plans lack. */
  public static @Nullable String withoutEarlier(@Nullable String state) {
    return state == null ? null : state.replaceFirst(",\"" + EARLIER + "\":\"[^\"]*\"", "");
  }

  /** Whether two versions could cut the time before 1970 otherwise. */
  public static boolean differBefore1970(Schema was, Schema is) {
    return !Objects.equals(was.getProp(EARLIER), is.getProp(EARLIER));
  }

  private static String writeEarlier(ZoneId zone) {
    List<ZoneOffsetTransition> changes = zone.getRules().getTransitions();
    ZoneOffset first =
        changes.isEmpty()
            ? zone.getRules().getOffset(Instant.EPOCH)
            : changes.getFirst().getOffsetBefore();
    return Stream.concat(
            Stream.of(first.getId()),
            changes.stream().filter(it -> it.toEpochSecond() <= 0).map(ZoneHistory::write))
        .collect(Collectors.joining(";"));
  }

  private static String write(ZoneOffsetTransition change) {
    return change.toEpochSecond() + " " + change.getOffsetAfter();
  }

  private static String write(ZoneId zone) {
    ZoneRules rules = zone.getRules();
    List<String> items =
        new ArrayList<>(List.of(zone.getId(), rules.getOffset(Instant.EPOCH).getId()));
    List<ZoneOffsetTransition> changes = rules.getTransitions();
    for (ZoneOffsetTransition change : changes) {
      if (change.toEpochSecond() > 0) {
        items.add(write(change));
      }
    }
    for (ZoneOffsetTransitionRule rule : rules.getTransitionRules()) {
      items.add(
          String.join(
              " ",
              rule.getMonth().name(),
              Integer.toString(rule.getDayOfMonthIndicator()),
              String.valueOf(rule.getDayOfWeek()),
              rule.getLocalTime().toString(),
              Boolean.toString(rule.isMidnightEndOfDay()),
              rule.getTimeDefinition().name(),
              rule.getStandardOffset().getId(),
              rule.getOffsetBefore().getId(),
              rule.getOffsetAfter().getId()));
    }
    return String.join(";", items);
  }

  private static ZoneRules read(String text, @Nullable String earlier) {
    List<String> items = new ArrayList<>(List.of(text.split(";", -1)));
    if (earlier != null) {
      items.remove(1);
      items.addAll(1, List.of(earlier.split(";", -1)));
    }
    ZoneOffset first = ZoneOffset.of(items.get(1));
    List<ZoneOffsetTransition> changes = new ArrayList<>();
    List<ZoneOffsetTransitionRule> yearly = new ArrayList<>();
    for (String item : items.subList(2, items.size())) {
      String[] words = item.split(" ", -1);
      if (words.length == 2) {
        ZoneOffset before = changes.isEmpty() ? first : changes.getLast().getOffsetAfter();
        var local = LocalDateTime.ofEpochSecond(Long.parseLong(words[0]), 0, before);
        changes.add(ZoneOffsetTransition.of(local, before, ZoneOffset.of(words[1])));
      } else {
        yearly.add(
            ZoneOffsetTransitionRule.of(
                Month.valueOf(words[0]),
                Integer.parseInt(words[1]),
                words[2].equals("null") ? null : DayOfWeek.valueOf(words[2]),
                LocalTime.parse(words[3]),
                Boolean.parseBoolean(words[4]),
                ZoneOffsetTransitionRule.TimeDefinition.valueOf(words[5]),
                ZoneOffset.of(words[6]),
                ZoneOffset.of(words[7]),
                ZoneOffset.of(words[8])));
      }
    }
    return ZoneRules.of(first, first, List.of(), changes, yearly);
  }
}
