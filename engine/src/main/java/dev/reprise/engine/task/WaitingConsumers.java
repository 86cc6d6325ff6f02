package dev.reprise.engine.task;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Logic;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Which consumers may move an idle operator's watermark on, so that its windows and timers fire and
 * stop holding theirs back. That can make its input late when it wakes. So it is allowed only if
 * everything that takes its results waits for them, and only as far as all of those would go.
 */
public final class WaitingConsumers {
  private WaitingConsumers() {}

  /** The ports of the operator's results, or none if it must keep its own time. */
  public static Set<Integer> of(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    List<Plan.Port> ports = operator.ports();
    Set<Integer> results =
        operator.kind() == Plan.Kind.BROADCAST
            ? IntStream.range(0, ports.size()).boxed().collect(Collectors.toSet())
            : FusedStep.ports(dataflow.stage(operator.name()).steps());
    return results.stream().allMatch(port -> waits(dataflow, plan, ports.get(port)))
        ? results
        : Set.of();
  }

  /**
   * Whether the operator adds up the hot keys of a window that may be moved on. That window must
   * not pass it, or would drop the totals of records that were never called late.
   */
  public static boolean mustGoFirst(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    return dataflow.stage(operator.name()).logic() instanceof Logic.Windowed<?, ?, ?> it
        && it.result() instanceof Logic.PassingLate
        && !of(dataflow, plan, plan.operator(operator.ports().getFirst().target())).isEmpty();
  }

  /** Whether anything from this port on goes by the watermark. */
  private static boolean waits(Dataflow dataflow, Plan plan, Plan.Port port) {
    if (port.sink()) {
      return false;
    }
    Plan.Operator consumer = plan.operator(port.target());
    boolean itself =
        dataflow.stage(consumer.name()).logic() instanceof Logic.Processed<?, ?, ?, ?> it
            ? it.hasTimerFunction() || it.outOfOrder() != null || it.lifetimeMillis() > 0
            : consumer.kind() != Plan.Kind.BROADCAST;
    return itself || consumer.ports().stream().anyMatch(next -> waits(dataflow, plan, next));
  }
}
