package dev.reprise.engine.task;

import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Joined;
import dev.reprise.engine.graph.Logic;
import dev.reprise.store.manifest.Plan;
import java.util.List;

/**
 * How an operator's results can show the watermark at which a punctual record reached it. Windows,
 * sessions, joins and {@code inTimeOrder} ask only whether a record is late.
 *
 * @param hasTimers whether a record can see that its key's timer has fired
 * @param lifetimeMillis after which a record can see that state has expired, or 0
 * @param readsWatermark whether the code may ask for the watermark
 * @param chained whether the next operator can see the stamps of its results, or their order among
 *     those of timers
 */
public record TimeUse(
    boolean hasTimers, long lifetimeMillis, boolean readsWatermark, boolean chained) {
  private static final TimeUse NONE = new TimeUse(false, 0, false, false);

  public static TimeUse of(Dataflow dataflow, Plan plan, Plan.Operator operator, int rules) {
    return switch (dataflow.stage(operator.name()).logic()) {
      case Logic.Processed<?, ?, ?, ?> _ when dataflow.asksOnlyWhetherLate(operator.name()) ->
          new TimeUse(false, 0, false, isChained(dataflow, plan, operator, false, rules));
      case Logic.Processed<?, ?, ?, ?> it when it.outOfOrder() == null ->
          new TimeUse(
              it.hasTimerFunction(),
              it.lifetimeMillis(),
              !(isForwardedTo(dataflow, plan, operator, rules)
                      && (it.onlyPasses() || plan.feeding(operator.name()).size() == 1))
                  && WatermarkUse.possibleIn(dataflow.definedBy()),
              isChained(dataflow, plan, operator, it.hasTimerFunction(), rules));
      case Joined<?, ?, ?, ?> it ->
          new TimeUse(false, 0, false, isChained(dataflow, plan, operator, it.outer(), rules));
      default -> NONE;
    };
  }

  /** Whether even punctual records must come at their stamps. */
  public boolean needsStamps() {
    return hasTimers || lifetimeMillis > 0 || readsWatermark || chained;
  }

  private static boolean isChained(
      Dataflow dataflow, Plan plan, Plan.Operator operator, boolean timersEmit, int rules) {
    return (operator.parallelism() == 1 || isForwardedTo(dataflow, plan, operator, rules))
        && operator.ports().stream()
            .filter(port -> !port.sink())
            .anyMatch(port ->
                timersEmit
                    || of(dataflow, plan, plan.operator(port.target()), rules).needsStamps());
  }

  /** The operators that send it records. A table's changes are none, and merge with none. */
  public static List<Plan.Operator> sendersOf(Plan plan, Plan.Operator operator) {
    return plan.feeding(operator.name()).stream()
        .filter(it -> it.kind() != Plan.Kind.BROADCAST)
        .toList();
  }

  /**
   * Whether the operator is a step whose tasks each take the records of one task of each sender.
   */
  public static boolean isForwardedTo(
      Dataflow dataflow, Plan plan, Plan.Operator operator, int rules) {
    List<Plan.Operator> senders = sendersOf(plan, operator);
    return !senders.isEmpty()
        && (Rule.FIRST_WORDS.isIn(rules) || plan.feeding(operator.name()).size() == 1)
        && senders.stream().allMatch(it -> forwards(dataflow, it, operator));
  }

  private static boolean forwards(Dataflow dataflow, Plan.Operator sender, Plan.Operator step) {
    return FusedStep.leaves(dataflow.stage(sender.name()).steps()).stream()
        .anyMatch(leaf ->
            leaf instanceof FusedStep.Forwarded<?> it
                && sender.ports().get(it.port()).target().equals(step.name()));
  }

  /** Whether its records may be those of one ordered partition, each with its stamp. */
  public static boolean mayStamp(Dataflow dataflow, Plan plan, Plan.Operator sender, int rules) {
    return !dataflow.isUntimed(plan, sender.name())
        && (sender.kind() == Plan.Kind.SOURCE
            || sender.parallelism() == 1
            || isForwardedTo(dataflow, plan, sender, rules));
  }

  /** Whether its results come of timers, and so are in order however its input was merged. */
  public static boolean sortsByTime(Dataflow dataflow, Plan.Operator operator) {
    return dataflow.stage(operator.name()).logic() instanceof Logic.Processed<?, ?, ?, ?> it
        ? it.outOfOrder() != null
        : operator.kind() == Plan.Kind.WINDOW || operator.kind() == Plan.Kind.SESSION;
  }
}
