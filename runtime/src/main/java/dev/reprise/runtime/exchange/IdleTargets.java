package dev.reprise.runtime.exchange;

import static java.util.Objects.requireNonNull;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.runtime.exchange.Standing.State;
import dev.reprise.store.manifest.Plan;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far each idle operator's watermark may be moved on, so that its windows and timers fire and
 * stop holding others back. It is a function of the graph and of how one epoch ended.
 *
 * <p>Moving on can make an operator's input late when it wakes. So it goes only as far as all its
 * readers would go without it, and not at all if anything takes its results that does not wait.
 */
public final class IdleTargets {
  private final Dataflow dataflow;
  private final Plan plan;
  private final long clockMillis;
  private final Map<String, Node> nodes = new HashMap<>();

  private static final class Node {
    final Plan.Operator operator;
    final Standing standing;

    /** The operators whose watermarks it goes by. */
    final List<Node> senders;

    /** That of the most active source that reaches it. */
    final State state;

    /** The lowest that a sender which can't go further still owes. */
    long cap = Long.MAX_VALUE;

    /** How far its sources would take it. */
    long reach;

    /** How far it goes, for its sources or for its readers. */
    long goal;

    /** Its reach if no operator held it back. */
    long freeReach;

    Node(Plan.Operator operator, Standing standing, List<Node> senders) {
      this.operator = operator;
      this.standing = standing;
      this.senders = senders;
      this.state =
          senders.stream().map(it -> it.state).sorted().findFirst().orElse(standing.state());
    }
  }

  /** An input that ended at a time beyond {@code clockMillis} takes no other input there. */
  public IdleTargets(
      Dataflow dataflow, Plan plan, Map<String, Standing> standings, long clockMillis) {
    this.dataflow = dataflow;
    this.plan = plan;
    this.clockMillis = clockMillis;
    for (Plan.Operator operator : plan.operators()) {
      List<Plan.Operator> timeless = TableCopies.timeless(dataflow, plan, operator);
      List<Node> senders =
          plan.feeding(operator.name()).stream()
              .filter(it -> !timeless.contains(it))
              .map(it -> node(it.name()))
              .toList();
      Standing standing = standings.getOrDefault(operator.name(), Standing.NEW);
      nodes.put(operator.name(), new Node(operator, standing, senders));
    }
    settle(plan.operators().stream().map(it -> node(it.name())).toList());
  }

  private Node node(String name) {
    return requireNonNull(nodes.get(name));
  }

  /**
   * Nothing moves for a reader that another sender holds back anyway. Caps only fall, and take
   * their values from the standings, so the rounds end.
   */
  private void settle(List<Node> sendersFirst) {
    sendersFirst.forEach(it -> it.freeReach = it.reach = reach(it));
    for (boolean lowered = true; lowered; ) {
      sendersFirst.forEach(it -> it.reach = Math.min(reach(it), it.cap));
      sendersFirst.reversed().forEach(it -> it.goal = Math.min(goal(it), it.cap));
      lowered = false;
      for (Node node : sendersFirst) {
        for (Node sender : node.senders) {
          long allowed = Math.max(sender.standing.owedAfter(), sender.goal);
          if (sender.state == State.IDLE && allowed < node.goal && allowed < node.cap) {
            node.cap = allowed;
            lowered = true;
          }
        }
      }
    }
  }

  /** Combines the senders' watermarks by the rule of {@link Watermarks}. */
  private long reach(Node node) {
    if (node.senders.isEmpty()) {
      long watermark = node.standing.watermark();
      return node.state == State.ENDED && watermark > clockMillis ? Long.MIN_VALUE : watermark;
    }
    long lowestAwake = Long.MAX_VALUE;
    long highest = Long.MIN_VALUE;
    for (Node sender : node.senders) {
      if (sender.state == State.AWAKE) {
        lowestAwake = Math.min(lowestAwake, sender.reach);
      } else if (sender.state == State.IDLE || sender.operator.kind() != Plan.Kind.BROADCAST) {
        highest = Math.max(highest, sender.reach);
      }
    }
    return node.state == State.AWAKE ? lowestAwake : highest;
  }

  private long goal(Node node) {
    return node.state != State.IDLE || node.senders.isEmpty()
        ? node.reach
        : Math.max(node.reach, lowestOfReaders(node, it -> it.goal));
  }

  private long lowestOfReaders(Node node, ToLongFunction<Node> goal) {
    return resultPorts(node.operator)
        .mapToLong(port -> waits(port) ? goal.applyAsLong(node(port.target())) : Long.MIN_VALUE)
        .min()
        .orElse(Long.MIN_VALUE);
  }

  /** Leaves out the ports that take only late records. */
  private Stream<Plan.Port> resultPorts(Plan.Operator operator) {
    return operator.kind() == Plan.Kind.BROADCAST
        ? operator.ports().stream()
        : FusedStep.ports(dataflow.stage(operator.name()).steps()).stream()
            .map(operator.ports()::get);
  }

  private boolean waits(Plan.Port port) {
    return !port.sink() && dataflow.goesByWatermark(plan, port.target(), false);
  }

  /**
   * Whether the operator adds up the hot keys of a window. That window must not pass it, even while
   * it is idle, or would drop the totals of records that were never called late.
   */
  static boolean mustGoFirst(Dataflow dataflow, Plan.Operator operator) {
    return dataflow.stage(operator.name()).logic() instanceof Logic.Windowed<?, ?, ?> it
        && it.result() instanceof Logic.PassingLate;
  }

  /**
   * How far the operator's idle tasks go if they owe results before then. Those of one that must go
   * first always go, so it has a target only while its window owes such results.
   */
  public long of(Plan.Operator operator) {
    long goal = node(operator.name()).goal;
    boolean inVain =
        mustGoFirst(dataflow, operator)
            && resultPorts(operator)
                .filter(this::waits)
                .map(port -> node(port.target()).standing)
                .noneMatch(it -> it.state() == State.IDLE && it.owedAfter() < goal);
    return inVain ? Long.MIN_VALUE : goal;
  }

  /** Says whom the operator's own windows or timers hold back until its input wakes, if anyone. */
  public @Nullable String holdUp(Plan.Operator operator) {
    Node holder = node(operator.name());
    long owedAfter = holder.standing.owedAfter();
    if (holder.state != State.IDLE
        || holder.standing.state() != State.IDLE
        || holder.goal > owedAfter
        || holder.senders.stream().anyMatch(it -> it.standing.owedAfter() <= owedAfter)
        || freeGoal(holder) > owedAfter) {
      return null;
    }
    return heldBehind(holder, owedAfter)
        .findFirst()
        .map(reader ->
            "'%s' waits at %s for a window or timer of '%s', whose input is idle. That can't fire early, since its results also go to an output or to a reader that is not waiting for them. Nothing is lost: send a later record, such as a heartbeat, on the idle input"
                .formatted(
                    reader.operator.name(), Instant.ofEpochMilli(owedAfter), operator.name()))
        .orElse(null);
  }

  /** How far an operator would go if no other held it or its readers back. */
  private long freeGoal(Node node) {
    return node.state != State.IDLE
        ? node.freeReach
        : Math.max(node.freeReach, lowestOfReaders(node, this::freeGoal));
  }

  private Stream<Node> heldBehind(Node node, long owedAfter) {
    return node.operator.ports().stream()
        .filter(this::waits)
        .map(port -> node(port.target()))
        .flatMap(it -> it.freeReach > owedAfter ? Stream.of(it) : heldBehind(it, owedAfter));
  }
}
