package dev.reprise.replay.describe;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The first place where a replay differs from production.
 *
 * @param event how many records and timers production's task had handled before it in the epoch
 * @param key the event's key as JSON, if it has one
 * @param input the record or timer being handled
 * @param production what production did, or null if it did nothing there
 * @param replay what the replay did, or null if it did nothing there
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Divergence(
    String task,
    long epoch,
    long event,
    @Nullable String key,
    String input,
    Kind kind,
    @Nullable Side production,
    @Nullable Side replay,
    List<Field> fields) {

  public enum Kind {
    OUTPUT("an output differs"),
    FORMAT("an output has another format, header or schema"),
    MISSING_OUTPUT("the replay left out an output"),
    EXTRA_OUTPUT("the replay gave an extra output"),
    STATE("the key's state or timer differs"),
    TIMER("other timers fired"),
    WATERMARK("the emitted watermark differs"),
    TOTALS("the counts or the state digest differ"),
    UNRECORDED(
        "the replay asked for something that production did not, and can be given --answers"),
    EXCEPTION("the exception differs");

    public final String sentence;

    Kind(String sentence) {
      this.sentence = sentence;
    }
  }

  /**
   * One side of the difference.
   *
   * @param to the output or task that a record was sent to
   * @param text JSON for a record or state, and words otherwise
   * @param bytes in hexadecimal
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Side(@Nullable String to, String text, @Nullable String bytes) {
    public static Side words(String text) {
      return new Side(null, text, null);
    }
  }

  /** A field with two values, as JSON; a side that lacks the field has null. */
  public record Field(String path, @Nullable String production, @Nullable String replay) {}

  public Divergence between(@Nullable Side was, @Nullable Side is) {
    return new Divergence(task, epoch, event, key, input, kind, was, is, fields(was, is));
  }

  /** The fields in which two sides differ, or none unless both are JSON. */
  public static List<Field> fields(@Nullable Side production, @Nullable Side replay) {
    return production != null && replay != null && production.bytes != null && replay.bytes != null
        ? fields(production.text, replay.text)
        : List.of();
  }

  /** The fields in which two texts differ, or none unless both are JSON or messages. */
  public static List<Field> fields(String production, String replay) {
    List<Field> fields = new ArrayList<>();
    JsonNode was = Trees.of(production);
    JsonNode is = Trees.of(replay);
    if (!production.equals(was.textValue()) && !replay.equals(is.textValue())) {
      compare("", was, is, fields);
    }
    return fields;
  }

  private static void compare(
      String path, @Nullable JsonNode was, @Nullable JsonNode is, List<Field> fields) {
    if (was != null && is != null && was.isObject() && is.isObject()) {
      Set<String> names = new LinkedHashSet<>();
      was.fieldNames().forEachRemaining(names::add);
      is.fieldNames().forEachRemaining(names::add);
      for (String name : names) {
        compare(path.isEmpty() ? name : path + "." + name, was.get(name), is.get(name), fields);
      }
    } else if (was != null && is != null && was.isArray() && is.isArray()) {
      boolean byKey = path.startsWith("state.") && hasEntries(was) && hasEntries(is);
      Map<String, JsonNode> before = elements(was, byKey);
      Map<String, JsonNode> after = elements(is, byKey);
      Set<String> names = new LinkedHashSet<>(before.keySet());
      names.addAll(after.keySet());
      for (String name : names) {
        compare(path + "[" + name + "]", before.get(name), after.get(name), fields);
      }
    } else if (was == null || !was.equals(is)) {
      fields.add(
          new Field(
              path.isEmpty() ? "value" : path,
              was == null ? null : Trees.print(was),
              is == null ? null : Trees.print(is)));
    }
  }

  /** Whether an array is a map's entries, which shift as others come and go. */
  private static boolean hasEntries(JsonNode array) {
    Set<JsonNode> keys = new HashSet<>();
    return array
        .valueStream()
        .allMatch(
            it -> it.size() == 2 && it.has("value") && it.has("key") && keys.add(it.get("key")));
  }

  /** An array's elements by their indexes, or its entries' values by their keys. */
  private static Map<String, JsonNode> elements(JsonNode array, boolean byKey) {
    Map<String, JsonNode> elements = new LinkedHashMap<>();
    for (JsonNode it : array) {
      elements.put(
          byKey ? Trees.print(it.get("key")) : "" + elements.size(), byKey ? it.get("value") : it);
    }
    return elements;
  }

  @Override
  public String toString() {
    StringBuilder text = new StringBuilder();
    text.append(
        String.format(
            Locale.ROOT, "%s, epoch %d, event %,d: %s", task, epoch, event, kind.sentence));
    row(text, "key", key);
    row(text, "input", input);
    row(text, "production", describe(production));
    row(text, "replay", describe(replay));
    for (Field field : fields) {
      row(
          text,
          "field",
          "%s: production %s, replay %s"
              .formatted(field.path, orNothing(field.production), orNothing(field.replay)));
    }
    row(text, "production bytes", production == null ? null : production.bytes);
    row(text, "replay bytes", replay == null ? null : replay.bytes);
    return text.toString();
  }

  private static String describe(@Nullable Side side) {
    return side == null ? "nothing" : side.text + (side.to == null ? "" : " to " + side.to);
  }

  private static String orNothing(@Nullable String value) {
    return value == null ? "nothing" : value;
  }

  private static void row(StringBuilder text, String label, @Nullable String value) {
    if (value != null) {
      text.append("\n%-17s %s".formatted(label + ":", value));
    }
  }
}
