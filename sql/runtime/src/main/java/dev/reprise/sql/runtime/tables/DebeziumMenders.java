package dev.reprise.sql.runtime.tables;

import static java.util.Objects.requireNonNull;

import dev.reprise.sql.runtime.functions.JsonTree;
import dev.reprise.sql.runtime.functions.Micros;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Mends Debezium's messages. What a message says of a value beats what its table declares. */
public final class DebeziumMenders {
  private static final Pattern COUNTED_TIME =
      Pattern.compile(
          "(?:io\\.debezium\\.time|org\\.apache\\.kafka\\.connect\\.data)\\.(Micro|Nano|)(Date|Time|Timestamp)");

  private DebeziumMenders() {}

  /** Takes a change out of Kafka Connect's wrapper, if it has one. */
  public static JsonMender unwrapping(JsonMender change) {
    return (value, how) ->
        value instanceof Map<?, ?> wrapper
                && wrapper.get("op") == null
                && wrapper.get("payload") instanceof Map<?, ?> payload
            ? change.mend(payload, how.describedBy(wrapper.get("schema")))
            : change.mend(value, how);
  }

  /** Gives the text that {@link DebeziumValues#decimal} reads. */
  public static JsonMender decimal() {
    return (value, how) ->
        switch (value) {
          case JsonTree.Atom number -> DebeziumValues.known(new BigDecimal(number.text()));
          case Map<?, ?> parts -> scaled((String) requireNonNull(parts.get("value")), parts);
          case String text when "string".equals(how.schema().get("type")) ->
              DebeziumValues.known(new BigDecimal(text.trim()));
          case String text when how.schema().get("parameters") instanceof Map<?, ?> parameters ->
              scaled(text, parameters);
          default -> (String) value;
        };
  }

  /** The same, for a table whose decimals the parser itself reads. */
  public static JsonMender number() {
    return (value, how) ->
        String.valueOf(
            DebeziumValues.decimal((String) decimal().mend(value, how), 0, "double", false));
  }

  private static String scaled(String base64, Map<?, ?> holder) {
    Object scale = holder.get("scale");
    return DebeziumValues.known(
        DebeziumValues.unpacked(
            base64, Integer.parseInt(scale instanceof String text ? text : JsonTree.print(scale))));
  }

  /**
   * Gives a time in the form that its table declares.
   *
   * @param type DATE, TIME, TIMESTAMP or TIMESTAMP_LTZ
   * @param digits how many of a count's digits are a fraction of a second, or 0 for text
   * @param told whether the table says how times are written
   */
  public static JsonMender time(String type, int digits, boolean told) {
    JsonMender asDeclared = digits == 0 ? JsonMender.string() : JsonMender.whole(Long::valueOf);
    return (value, how) -> {
      Matcher name = COUNTED_TIME.matcher(String.valueOf(how.schema().get("name")));
      if (!(value instanceof JsonTree.Atom number) || (told && !name.matches())) {
        return asDeclared.mend(value, how);
      } else if (!name.matches()) {
        throw new Misdeclared(
            "a %s is written as %s; give the table Debezium's 'debezium-json.time.precision.mode', which by default is 'adaptive_time_microseconds'"
                .formatted(type, number.text()));
      } else if (name.group(2).equals("Time") != type.equals("TIME")) {
        throw new Misdeclared("a column is declared " + type + ", but has " + name.group());
      }
      long count = Long.parseLong(number.text());
      int given = name.group(1).isEmpty() ? 3 : name.group(1).equals("Micro") ? 6 : 9;
      long micros =
          switch (name.group(2)) {
            case "Date" -> DebeziumValues.date(count) * Micros.DAY;
            case "Time" -> DebeziumValues.time(count, given) * Micros.MILLI;
            default -> DebeziumValues.timestamp(count, given);
          };
      return digits == 0 ? text(micros, type) : Long.toString(count(micros, type, digits));
    };
  }

  private static String text(long micros, String type) {
    return switch (type) {
      case "DATE" -> LocalDate.ofEpochDay(Math.floorDiv(micros, Micros.DAY)).toString();
      case "TIME" -> WireTimes.writeTime((int) Micros.toMillis(micros));
      default -> WireTimes.writeTimestamp(micros, ' ') + (type.equals("TIMESTAMP") ? "" : "Z");
    };
  }

  private static long count(long micros, String type, int digits) {
    if (type.equals("DATE")) {
      return Math.floorDiv(micros, Micros.DAY);
    }
    return digits == 3
        ? Micros.toMillis(micros)
        : Math.multiplyExact(micros, digits == 9 ? 1000 : 1);
  }
}
