package dev.reprise.engine.task;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Logic;
import dev.reprise.store.manifest.Plan;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Which consumers may move an idle operator's watermark on, so that its windows and timers fire and
 * stop holding theirs back. That can make its input late when it wakes. So it is allowed only if
 * everything that takes its results waits for them, and only as far as all of those would go.
 */
public final class WaitingConsumers {
  private WaitingConsumers() {}

  /** The ports of the consumers that decide, or none if it must keep its own time. */
  public static Set<Integer> of(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    List<Plan.Port> ports = operator.ports();
    Set<Integer> results =
        operator.kind() == Plan.Kind.BROADCAST
            ? IntStream.range(0, ports.size()).boxed().collect(Collectors.toSet())
            : FusedStep.ports(dataflow.stage(operator.name()).steps());
    return results.stream().allMatch(port -> waits(dataflow, plan, ports.get(port)))
        ? results.stream()
            .filter(port ->
                results.stream().noneMatch(it -> follows(plan, ports.get(port), ports.get(it))))
            .collect(Collectors.toSet())
        : Set.of();
  }

  /**
   * Whether one consumer takes another's results, directly or not, and has no input but that one's,
   * as a spread window does. It would go as far as that one, but can't say so while that is held.
   */
  private static boolean follows(Plan plan, Plan.Port one, Plan.Port other) {
    Set<Plan.Operator> sameTime = new HashSet<>(plan.feeding(other.target()));
    Set<Plan.Operator> behind = new HashSet<>();
    Plan.Operator leader = plan.operator(other.target());
    sameTime.add(leader);
    for (Plan.Operator operator : plan.operators()) {
      List<Plan.Operator> senders =
          plan.feeding(operator.name()).stream()
              .filter(it -> it.kind() != Plan.Kind.BROADCAST || it.equals(leader))
              .toList();
      if (!senders.isEmpty() && sameTime.containsAll(senders)) {
        sameTime.add(operator);
        if (senders.stream().anyMatch(it -> it.equals(leader) || behind.contains(it))) {
          behind.add(operator);
        }
      }
    }
    return behind.contains(plan.operator(one.target()));
  }

  /**
   * How far to go for consumers that want these watermarks. One that {@link #mustGoFirst} goes for
   * any of its window's tasks, since those that owe nothing never ask.
   */
  public static long agreed(LongStream wanted, boolean goesFirst) {
    return (goesFirst ? wanted.max() : wanted.min()).orElse(Long.MIN_VALUE);
  }

  /** The names of the operators on those ports. */
  public static Set<String> names(Dataflow dataflow, Plan plan, Plan.Operator operator) {
    return of(dataflow, plan, operator).stream()
        .map(port -> operator.ports().get(port).target())
        .collect(Collectors.toSet());
  }

  /** The numbers of a task's channels whose producers can't be moved on. */
  public static IntStream fixedChannels(Dataflow dataflow, Plan plan, Plan.Task task) {
    return channels(
        plan, task, it -> it.kind() == Plan.Kind.SOURCE || of(dataflow, plan, it).isEmpty());
  }

  /**
   * Whether the operator adds up the hot keys of a window. That window must not pass it, even while
   * it is idle, or would drop the totals of records that were never called late.
   */
  public static boolean mustGoFirst(Dataflow dataflow, Plan.Operator operator) {
    return dataflow.stage(operator.name()).logic() instanceof Logic.Windowed<?, ?, ?> it
        && it.result() instanceof Logic.PassingLate;
  }

  /** The numbers of a task's channels whose producers {@link #mustGoFirst}. */
  public static IntStream leadingChannels(Dataflow dataflow, Plan plan, Plan.Task task) {
    return channels(plan, task, it -> mustGoFirst(dataflow, it));
  }

  private static IntStream channels(Plan plan, Plan.Task task, Predicate<Plan.Operator> from) {
    Set<String> names =
        plan.feeding(task.operator().name()).stream()
            .filter(from)
            .map(Plan.Operator::name)
            .collect(Collectors.toSet());
    List<Plan.Channel> channels = plan.channels(task);
    return IntStream.range(0, channels.size())
        .filter(it -> names.contains(channels.get(it).producer().operator().name()));
  }

  /** Whether anything from this port on goes by the watermark. */
  public static boolean waits(Dataflow dataflow, Plan plan, Plan.Port port) {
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
