package dev.reprise.engine.task;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Logic;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The steps of their own that stand between an input of one partition and a paced process. Each of
 * their tasks has the records of one sender, but hears the watermarks of all. If it passed those
 * on, the process would take its input for a merge. So it says that it is idle, or has ended, just
 * when its own sender does, and its consumers treat it as they would that source's task.
 */
public final class RelayingSteps {
  private RelayingSteps() {}

  public static boolean includes(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    return followsOnePartition(dataflow, plan, operator)
        && operator.ports().stream()
            .filter(it -> !it.sink())
            .map(it -> plan.operator(it.target()))
            .anyMatch(it -> includes(dataflow, plan, it) || isPaced(dataflow, it));
  }

  /** The numbers of a task's channels that come from such steps. */
  public static IntStream channels(Dataflow dataflow, Plan plan, Plan.Task task) {
    List<Plan.Operator> steps =
        plan.feeding(task.operator().name()).stream()
            .filter(it -> includes(dataflow, plan, it))
            .toList();
    List<Plan.Channel> channels = steps.isEmpty() ? List.of() : plan.channels(task);
    return IntStream.range(0, channels.size())
        .filter(it -> steps.contains(channels.get(it).producer().operator()));
  }

  private static boolean followsOnePartition(Dataflow dataflow, Plan plan, Plan.Operator step) {
    if (step.parallelism() == 1 || step.kind() != Plan.Kind.PROCESS) {
      return false;
    }
    List<Plan.Operator> feeders = plan.feeding(step.name());
    if (feeders.size() != 1 || !forwards(dataflow, feeders.getFirst(), step)) {
      return false;
    }
    Plan.Operator feeder = feeders.getFirst();
    return dataflow.stage(feeder.name()).logic() instanceof Logic.Source<?> source
        ? source.eventTime() != null && feeder.partitions().size() <= 1
        : followsOnePartition(dataflow, plan, feeder);
  }

  private static boolean forwards(Dataflow dataflow, Plan.Operator from, Plan.Operator to) {
    int port = from.ports().indexOf(new Plan.Port(false, to.name()));
    return FusedStep.leaves(dataflow.stage(from.name()).steps()).stream()
        .anyMatch(it -> it instanceof FusedStep.Forwarded<?> forward && forward.port() == port);
  }

  private static boolean isPaced(Dataflow dataflow, Plan.Operator operator) {
    return dataflow.stage(operator.name()).logic() instanceof Logic.Processed<?, ?, ?, ?> it
        && !it.onlyPasses()
        && (it.hasTimerFunction()
            || it.lifetimeMillis() > 0
            || WatermarkUse.possibleIn(dataflow.definedBy()));
  }
}
