package dev.reprise.runtime.exchange;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.task.IdleWatermark;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * How an operator stood in event time at the end of an epoch.
 *
 * @param watermark the lowest of its tasks that are awake. If none is, the highest that any had
 * @param owedAfter the time up to which its readers may go though it gets no more input
 */
public record Standing(State state, long watermark, long owedAfter) {
  /** The wire holds the ordinal. */
  public enum State {
    AWAKE,
    IDLE,
    ENDED
  }

  /** That of an operator that has yet to end an epoch. */
  static final Standing NEW = new Standing(State.AWAKE, Long.MIN_VALUE, Long.MIN_VALUE);

  /** By operator. It is empty unless an idle task owes results, since none would have to move. */
  public static Map<String, Standing> of(List<TaskSnapshot> epoch) {
    if (epoch.stream()
        .map(TaskSnapshot::idleUpTo)
        .allMatch(it -> it == null || it >= Logic.MAX_TIME)) {
      return Map.of();
    }
    return epoch.stream()
        .collect(
            groupingBy(
                TaskSnapshot::operator,
                TreeMap::new,
                collectingAndThen(toList(), Standing::ofOperator)));
  }

  private static Standing ofOperator(List<TaskSnapshot> tasks) {
    long lowestAwake = Long.MAX_VALUE;
    long highest = IdleWatermark.highestIn(tasks);
    long owedAfter = Long.MAX_VALUE;
    for (TaskSnapshot task : tasks) {
      long watermark = EndOfInput.last(task.watermark());
      highest = Math.max(highest, watermark);
      if (task.idleUpTo() != null) {
        owedAfter = Math.min(owedAfter, task.idleUpTo());
      } else if (!EndOfInput.is(task.watermark())) {
        lowestAwake = Math.min(lowestAwake, watermark);
      }
    }
    if (lowestAwake != Long.MAX_VALUE) {
      return new Standing(State.AWAKE, lowestAwake, Math.min(lowestAwake, owedAfter));
    }
    boolean ended = tasks.stream().allMatch(it -> EndOfInput.is(it.watermark()));
    return new Standing(ended ? State.ENDED : State.IDLE, highest, owedAfter);
  }
}
