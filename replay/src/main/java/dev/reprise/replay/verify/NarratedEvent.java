package dev.reprise.replay.verify;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.replay.describe.MessageTrees;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One event in production, with its key's state on either side and its outputs.
 *
 * @param id as {@code trace} and {@code fetch --chain} take it
 * @param kind line, record or timer
 * @param key as JSON; a source's line has none
 * @param time the event time of a record or timer
 * @param input the line, the record as JSON, or words for a timer
 * @param before JSON with the key's state and timer. Null for a line, and where production's code
 *     did not replay to the state that production had
 * @param lookups each question that the event asked, with its answer
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record NarratedEvent(
    String id,
    String operator,
    long epoch,
    String kind,
    @Nullable String key,
    @Nullable Long time,
    String input,
    @Nullable String before,
    @Nullable String after,
    List<String> lookups,
    List<Output> outputs) {
  private static final int LONGEST_STATE = 2000;

  public static final String STATES_UNKNOWN =
      "Some states are not shown: they are too large to show at every event, or production's code"
          + " did not replay to them.";

  /**
   * One output.
   *
   * @param to the name of an output or an operator
   * @param json a sink's line, or else an object with the record's key, time and value
   */
  public record Output(String to, String json) {}

  /** A state may hold long lists, of which its JSON has more. */
  public static String brief(String json) {
    return json.length() <= LONGEST_STATE ? json : json.substring(0, LONGEST_STATE) + "...";
  }

  @Override
  public String toString() {
    var text = new StringBuilder(id + "  epoch " + epoch + (key == null ? "" : ", key " + key));
    text.append("\n  %-7s %s".formatted(kind + ":", MessageTrees.shown(input)));
    if (before != null && after != null) {
      text.append("\n  before: ").append(brief(before));
      text.append("\n  after:  ").append(after.equals(before) ? "the same" : brief(after));
    }
    lookups.forEach(it -> text.append("\n  lookup: ").append(it));
    outputs.forEach(
        it -> text.append("\n  to %s: %s".formatted(it.to, MessageTrees.shown(it.json))));
    return outputs.isEmpty() ? text + "\n  no output" : text.toString();
  }
}
