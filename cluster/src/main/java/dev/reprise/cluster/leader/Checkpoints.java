package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The snapshots that end one epoch, as they come from the nodes that were sent its barrier. */
final class Checkpoints {
  private final Version version;
  private final List<Member> nodes;
  private final Map<Member, List<TaskSnapshot>> reported = new LinkedHashMap<>();

  Checkpoints(Version version, List<Member> nodes) {
    this.version = version;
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
    List<String> order = version.plan().operators().stream().map(Plan.Operator::name).toList();
    List<List<TaskSnapshot>> byNode =
        nodes.stream().map(it -> reported.getOrDefault(it, List.of())).toList();
    return OutputShares.divide(version.submission(), byNode).stream()
        .sorted(
            Comparator.comparingInt((TaskSnapshot task) -> order.indexOf(task.operator()))
                .thenComparingInt(TaskSnapshot::index));
  }
}
