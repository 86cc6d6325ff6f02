package dev.reprise.cluster.leader;

import dev.reprise.api.connect.Sink;
import dev.reprise.protocol.Member;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The snapshots that end one epoch, as they come from the nodes that were sent its barrier. */
final class Checkpoints {
  private final Plan plan;
  private final List<Member> nodes;
  private final Map<Member, List<TaskSnapshot>> reported = new LinkedHashMap<>();

  Checkpoints(Plan plan, List<Member> nodes) {
    this.plan = plan;
    this.nodes = nodes;
  }

  void add(Member node, List<TaskSnapshot> snapshots) {
    if (nodes.contains(node)) {
      reported.put(node, snapshots);
    }
  }

  /** Keeps the epoch from ever committing, once its attempt takes no more reports. */
  void discard() {
    reported.clear();
  }

  boolean isWhole() {
    return reported.size() == nodes.size();
  }

  List<Member> awaited() {
    return nodes.stream().filter(node -> !reported.containsKey(node)).toList();
  }

  /** Those that have come, in the plan's order and with their output divided into shares. */
  Stream<TaskSnapshot> snapshots() {
    List<String> order = plan.operators().stream().map(Plan.Operator::name).toList();
    return reported.values().stream()
        .flatMap(List::stream)
        .map(task -> task.sharedAmong(Sink.Part.SHARES_A_NODE * nodes.size()))
        .sorted(
            Comparator.comparingInt((TaskSnapshot task) -> order.indexOf(task.operator()))
                .thenComparingInt(TaskSnapshot::index));
  }
}
