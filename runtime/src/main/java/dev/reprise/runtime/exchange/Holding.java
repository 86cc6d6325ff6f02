package dev.reprise.runtime.exchange;

import dev.reprise.connect.Connectors;
import dev.reprise.connect.InputOrder;
import dev.reprise.engine.task.HeldRecord;
import dev.reprise.engine.upgrade.Lifetimes;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The records that a task has been sent and has yet to handle, as a barrier passes them.
 *
 * @param channels the one that each record came on
 */
public record Holding(List<HeldRecord> records, List<Integer> channels) {
  public static final Holding NONE = new Holding(List.of(), List.of());

  /**
   * Whether another version of a pipeline can take over the records that an operator holds. A
   * change to state that expires goes by the watermark after them, and so must wait. So must a new
   * output or an output's first keys, since held records have no reading positions.
   */
  public static boolean fits(
      Plan was, Plan.Operator holder, Plan plan, Map<String, String> inputs) {
    Plan.Operator heir = plan.operator(holder.name());
    boolean expires = Math.min(Lifetimes.of(holder), Lifetimes.of(heir)) != Long.MAX_VALUE;
    List<String> outputs = outputsFrom(holder, was).map(Plan.Port::target).toList();
    return holder.inputSchema().equals(heir.inputSchema())
        && (!expires || Objects.equals(holder.stateSchema(), heir.stateSchema()))
        && suits(plan, inputs)
        && outputsFrom(heir, plan).allMatch(it -> !it.keyed() && outputs.contains(it.target()));
  }

  private static Stream<Plan.Port> outputsFrom(Plan.Operator operator, Plan plan) {
    return operator.ports().stream()
        .flatMap(it -> it.sink() ? Stream.of(it) : outputsFrom(plan.operator(it.target()), plan));
  }

  /**
   * Whether no promise of a pipeline needs a barrier to have all earlier records before it. An
   * input's turn and a loaded table do, and so may any connector's transactions but Kafka's.
   *
   * @param inputs their URLs
   */
  public static boolean suits(Plan plan, Map<String, String> inputs) {
    return plan.operators().stream().noneMatch(it -> it.kind() == Plan.Kind.BROADCAST)
        && InputOrder.awaitedAmong(inputs).isEmpty()
        && inputs.values().stream()
            .allMatch(url -> Connectors.isFolder(url) || url.startsWith("kafka:"));
  }
}
