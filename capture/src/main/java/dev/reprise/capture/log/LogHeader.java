package dev.reprise.capture.log;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;

import dev.reprise.data.record.Rule;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Position;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where a log starts. The attempt pins the graph, schemas and key groups, which are in its plan.
 *
 * @param task the index of the task within its operator
 * @param watermark of the task's input
 * @param emittedWatermark of the task's output
 * @param positions a source's partitions
 * @param captured the operators recorded in this epoch; this log holds its own output to any other
 * @param environment the engine's version and the JVM's settings that could change a result
 * @param origin null in a log of release 0.1.0
 * @param rules the version of the rules by which the task ran, which a replay must follow too; 0 up
 *     to release 0.2.0
 */
public record LogHeader(
    String pipeline,
    long attempt,
    long epoch,
    String operator,
    int task,
    StoredObject code,
    Map<String, String> parameters,
    long watermark,
    long emittedWatermark,
    List<Position> positions,
    Set<String> captured,
    Map<String, String> environment,
    @Nullable Origin origin,
    int rules) {
  /** The rules of this release. */
  public static final int RULES = Rule.CURRENT;

  /** In the environment, the outputs that go to folders, between commas. */
  public static final String FOLDERS = "folders";

  /** The same for the inputs. A log up to release 0.4.0 lacks it. */
  public static final String INPUT_FOLDERS = "input-folders";

  /**
   * In the environment, a number for the task's node, and so for its classes, that no other node
   * had in the attempt. A log up to release 0.4.0 lacks it.
   */
  public static final String CLASSES = "classes";

  /** In the environment of a task that has moved, the first epoch that it had on its node. */
  public static final String MOVED_IN = "moved-in";

  /** In the environment of a trial, the version of the rules that production ran by. */
  public static final String RECORDED_RULES = "recorded-rules";

  /** In the environment, {@link #stoppedMillis} unless that is 0. */
  public static final String STOPPED = "stopped-millis";

  /** In the environment, {@link #carried} unless that is empty, as in {@code 0:3,2:1}. */
  public static final String CARRIED = "carried";

  /** By channel, how many of the log's first records were sent in earlier epochs. */
  public Map<Integer, Long> carried() {
    return Stream.of(environment.getOrDefault(CARRIED, "").split(",", -1))
        .filter(one -> !one.isEmpty())
        .map(one -> one.split(":", -1))
        .collect(toMap(it -> Integer.valueOf(it[0]), it -> Long.valueOf(it[1])));
  }

  /** The value of {@link #CARRIED} for records that came on these channels. */
  public static String carriedOn(List<Integer> channels) {
    return channels.stream()
        .collect(groupingBy(it -> it, TreeMap::new, counting()))
        .entrySet()
        .stream()
        .map(it -> it.getKey() + ":" + it.getValue())
        .collect(joining(","));
  }

  /** How far the clock by which a script's state expires is behind the recorded one. */
  public long stoppedMillis() {
    return Long.parseLong(environment.getOrDefault(STOPPED, "0"));
  }

  /**
   * Whether an earlier log of this task is of the same objects, and so of the same functions. A
   * restart or a move makes them anew.
   */
  public boolean carriesOnFrom(LogHeader earlier) {
    return attempt == earlier.attempt
        && Objects.equals(environment.get(MOVED_IN), earlier.environment.get(MOVED_IN));
  }

  /** Whether an output of text goes to a folder, where a record can't have a line feed. */
  public boolean writesFiles(String output) {
    return List.of(environment.getOrDefault(FOLDERS, "").split(",", -1)).contains(output);
  }

  /** Whether release 0.2.0 or an earlier one ran the task. */
  public boolean hasOldRules() {
    return rules < 3;
  }

  /**
   * As {@link #follows}, for a rule that only the bytes of state show. A trial's state is compared
   * with production's, so it is stored as that was.
   */
  public boolean storesBy(Rule rule) {
    return rule.isIn(recordedRules());
  }

  /** The version of the rules that production ran by, even if this is a trial's. */
  public int recordedRules() {
    String recorded = environment.get(RECORDED_RULES);
    return recorded == null ? rules : Integer.parseInt(recorded);
  }

  public boolean follows(Rule rule) {
    return rule.isIn(rules);
  }
}
