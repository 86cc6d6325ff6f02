package dev.reprise.runtime;

import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.task.TimeUse;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * After a restart, partitions that were idle have a grace in which to show news. If their task said
 * meanwhile that it is awake, the records of another task's partition would count as merged. Saying
 * nothing holds the first barrier up, so it does that only where those could be alone, and where no
 * clock timer would ring during the wait.
 */
final class IdleAtRestart {
  private IdleAtRestart() {}

  /**
   * Whether a task that has {@code own} partitions reaches an operator that needs stamps, and that
   * hears some other task's partitions too, of which at most one was awake.
   */
  static boolean mustKeepQuiet(
      Dataflow dataflow, Plan plan, String input, long own, List<TaskSnapshot> epoch, int rules) {
    if (!Rule.FIRST_WORDS.isIn(rules)
        || dataflow.isUntimed(plan, input)
        || !dataflow.clockTimers().isEmpty()) {
      return false;
    }
    Map<String, Set<String>> timedInputs = new HashMap<>();
    for (Plan.Operator operator : plan.operators()) {
      String name = operator.name();
      Set<String> heard = new HashSet<>();
      if (plan.isSource(name) && !dataflow.isUntimed(plan, name)) {
        heard.add(name);
      }
      plan.feeding(name).forEach(it -> heard.addAll(timedInputs.getOrDefault(it.name(), Set.of())));
      timedInputs.put(name, heard);
      if (heard.contains(input) && isPaced(dataflow, plan, operator, rules)) {
        List<Position> partitions =
            epoch.stream()
                .filter(it -> heard.contains(it.operator()))
                .flatMap(it -> it.positions().stream())
                .filter(it -> !it.ended())
                .toList();
        if (partitions.size() > own && partitions.stream().filter(it -> !it.idle()).count() <= 1) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isPaced(Dataflow dataflow, Plan plan, Plan.Operator operator, int rules) {
    return TimeUse.of(dataflow, plan, operator, rules).needsStamps()
        && TimeUse.sendersOf(plan, operator).stream()
            .anyMatch(it -> TimeUse.mayStamp(dataflow, plan, it, rules));
  }
}
