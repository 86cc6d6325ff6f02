package dev.reprise.cluster.leader;

import dev.reprise.protocol.Capacity;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage.Progress;
import dev.reprise.protocol.FailureDetector;
import dev.reprise.protocol.Member;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.runtime.Report;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The nodes without which an attempt can't go on: what each last said, and which is to blame when
 * one can't be heard.
 */
final class Crew {
  private static final class Node {
    boolean ready;
    boolean drained;
    boolean stopping;
    int reports;
    double stateDiskUsed;
    List<OperatorGauge> gauges = List.of();
  }

  private final Context context;
  private final Consumer<String> fail;
  private final FailureDetector detector;
  private final Map<Member, Node> nodes = new LinkedHashMap<>();
  private boolean overloaded;
  private boolean dismissed;

  /** {@code fail} ends the attempt for a reason, and must lead to {@link #dismiss}. */
  Crew(Context context, List<Member> members, Consumer<String> fail) {
    this.context = context;
    this.fail = fail;
    detector = new FailureDetector(context);
    members.forEach(member -> add(member, 0));
  }

  /** Takes in a node that has deployed, and has made so many reports. */
  void add(Member member, int reports) {
    var node = new Node();
    node.reports = reports;
    nodes.put(member, node);
    detector.watch(member);
  }

  void remove(Member member) {
    nodes.remove(member);
    detector.forget(member);
  }

  List<Member> members() {
    return List.copyOf(nodes.keySet());
  }

  boolean has(Member member) {
    return nodes.containsKey(member);
  }

  boolean allReady() {
    return nodes.values().stream().allMatch(node -> node.ready);
  }

  /** Whether every task has reached the end of its input. */
  boolean allDrained() {
    return nodes.values().stream().allMatch(node -> node.drained);
  }

  /** As {@link FailureDetector#allPrompt}. */
  boolean allPrompt() {
    return detector.allPrompt();
  }

  /** Whether the node's process has been told to end. */
  boolean isStopping(Member member) {
    Node node = nodes.get(member);
    return member.equals(context.self) ? context.stopping() : node != null && node.stopping;
  }

  List<OperatorGauge> gauges() {
    return OperatorGauge.byOperator(nodes.values().stream().flatMap(node -> node.gauges.stream()));
  }

  List<OperatorGauge> gauges(Member member) {
    return node(member).gauges;
  }

  /** The load of the busiest node. */
  double load() {
    return nodes.entrySet().stream()
        .mapToDouble(node -> EpochLength.load(node.getKey(), node.getValue().gauges))
        .reduce(0, Math::max);
  }

  Capacity.@Nullable Disk fullestDisk() {
    return nodes.entrySet().stream()
        .map(node -> new Capacity.Disk(node.getKey().address(), node.getValue().stateDiskUsed))
        .max(Comparator.comparingDouble(Capacity.Disk::used))
        .orElse(null);
  }

  /** Says that the attempt is over. */
  void dismiss() {
    dismissed = true;
  }

  /** Says that the node's tasks have changed, so that it will say afresh when all are drained. */
  void reseated(Member member) {
    node(member).drained = false;
  }

  void progress(Member from, Progress progress) {
    Node node = node(from);
    detector.heard(from);
    node.ready = progress.ready();
    node.stopping = progress.stopping();
    node.gauges = progress.gauges();
    node.stateDiskUsed = progress.stateDiskUsed();
    if (progress.reports() > node.reports) {
      fail.accept("a report from " + from + " was lost");
    } else if (context.cutOffFromStore(progress.storeSilentMillis())) {
      lose(from, "can't reach the store");
    }
  }

  void reported(Member from, Report report) {
    Node node = node(from);
    node.reports++;
    node.drained |= report instanceof Report.Drained;
  }

  /** Fails the attempt if a node has been silent for too long, which is less if it is pressed. */
  void watch(boolean pressed) {
    detector.gone().forEach(this::giveUp);
    Member stopped = pressed && allPrompt() ? detector.stopped() : null;
    if (stopped != null && !dismissed) {
      context.placement.setAside(stopped, context.now());
      context.env.schedule(0, () -> context.errands.disconnected(stopped));
      fail.accept(stopped + " has gone silent");
    }
  }

  /**
   * Fails a new attempt at once if the controller gives up a node that has not deployed. Nodes that
   * are lost together would otherwise cost a silence each.
   */
  void watchNewcomers() {
    members().stream()
        .filter(it -> !node(it).ready && !it.equals(context.self))
        .filter(it -> !context.roster().members().contains(it))
        .findFirst()
        .ifPresent(this::giveUp);
  }

  private void giveUp(Member silent) {
    if (!dismissed) {
      blame(silent);
      fail.accept(silent + " has gone silent" + (overloaded ? ", among overloaded nodes" : ""));
    }
  }

  void lose(Member member, String how) {
    if (!dismissed) {
      context.placement.suspect(member, context.now());
      fail.accept(member + " " + how);
    }
  }

  /** Keeps a node that can't be heard out of the next attempts, unless overload explains that. */
  void blame(Member member) {
    if (detector.isOverloadedBeside(member)) {
      overloaded |= !dismissed;
      context.placement.excuse(member, context.now());
    } else {
      context.placement.suspect(member, context.now());
    }
  }

  /** Whether the attempt failed because its nodes were too busy to answer. */
  boolean wasOverloaded() {
    return overloaded;
  }

  private Node node(Member member) {
    return Objects.requireNonNull(nodes.get(member));
  }
}
