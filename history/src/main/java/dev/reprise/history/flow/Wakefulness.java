package dev.reprise.history.flow;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogEntry.Lines.Then;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.replay.bundle.Step;
import dev.reprise.store.manifest.Plan;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The partitions of a source's task that stay awake, whatever its log says. Dead letters keep none
 * awake, but they do once the code can read them.
 */
final class Wakefulness {
  private final long idleMillis;

  /** By partition, the clock until which it is awake. */
  private final Map<Integer, Long> until = new HashMap<>();

  /** Those of them that the log calls idle. */
  private final Set<Integer> overruled = new HashSet<>();

  Wakefulness(Duration idle) {
    this.idleMillis = idle.toMillis();
  }

  /** How many of a step's lines became dead letters. */
  static long deadLetters(Dataflow dataflow, Plan plan, Plan.Task task, Step step) {
    Set<Integer> ports = dataflow.deadLetterPorts(task.operator().name());
    if (ports.isEmpty()) {
      return 0;
    }
    List<Plan.Route> routes = plan.routes(task);
    long[] counts = new long[routes.size()];
    step.result().trace().count(counts);
    long sum = 0;
    for (int route = 0; route < counts.length; route++) {
      sum += ports.contains(routes.get(route).port()) ? counts[route] : 0;
    }
    return sum;
  }

  /** A partition has brought a record with a time, or an attempt begins with it awake. */
  void wake(int partition, long clock) {
    until.put(partition, clock + idleMillis);
  }

  /** Another partition has woken a task that was wholly idle. */
  void giveGrace(int partition, long clock) {
    until.merge(partition, clock + Logic.GRACE_MILLIS, Math::max);
  }

  /** Takes what the log says of a partition, and says whether it stays awake in spite of that. */
  boolean overrules(LogEntry.Lines lines) {
    int partition = lines.partition();
    overruled.remove(partition);
    if (lines.then() == Then.ENDED || lines.then() == Then.GONE) {
      until.remove(partition);
    }
    return lines.then() == Then.IDLE && until.containsKey(partition) && overruled.add(partition);
  }

  /** A partition's time is up. It falls idle now, if the log has said so already. */
  record Lapse(int partition, long clock, boolean fallsIdle) {}

  /** Takes the first that is due by a clock. */
  @Nullable Lapse nextLapse(long clock) {
    var first = until.entrySet().stream().min(Map.Entry.comparingByValue()).orElse(null);
    if (first == null || first.getValue() > clock) {
      return null;
    }
    var lapse = new Lapse(first.getKey(), first.getValue(), overruled.remove(first.getKey()));
    until.remove(lapse.partition);
    return lapse;
  }

  boolean keepsAny() {
    return !until.isEmpty();
  }

  boolean keeps(int partition) {
    return until.containsKey(partition);
  }
}
