package dev.reprise.cluster.leader;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.summingLong;

import dev.reprise.api.connect.Sink;
import dev.reprise.store.manifest.StagedPart;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * Divides an epoch's output into {@linkplain Sink.Part#share shares}. Each share that goes to Kafka
 * costs two objects in the store, so a small epoch has few.
 */
final class OutputShares {
  /** One producer sends this in about the time that its transaction takes anyway. */
  private static final long SMALL_BYTES = 1 << 20;

  /** Output that is due sooner does not wait for one node to read the others' parts. */
  private static final long UNHURRIED_MILLIS = 2_000;

  /** One node reads them from the store, one after another. */
  private static final int MOST_PARTS_TO_GATHER = 16;

  private OutputShares() {}

  /** Gives each staged part of each node's tasks its share. */
  static List<TaskSnapshot> divide(Submission submission, List<List<TaskSnapshot>> byNode) {
    int most = Sink.Part.SHARES_A_NODE * byNode.size();
    List<TaskSnapshot> all = byNode.stream().flatMap(List::stream).toList();
    Map<String, Long> bytes =
        parts(all).collect(groupingBy(StagedPart::output, summingLong(it -> it.object().length())));
    bytes
        .entrySet()
        .removeIf(it ->
            it.getValue() > SMALL_BYTES
                || !submission.outputs().getOrDefault(it.getKey(), "").startsWith("kafka:"));
    boolean gathers =
        submission.longestEpochMillis() >= UNHURRIED_MILLIS
            && parts(all).count() <= MOST_PARTS_TO_GATHER;
    return (gathers ? List.of(all) : byNode)
        .stream()
            .flatMap(tasks ->
                together(tasks.stream().map(it -> it.sharedAmong(most)).toList(), bytes.keySet()))
            .toList();
  }

  /** Joins these tasks' shares of some outputs. The lowest keeps its producer on its own node. */
  private static Stream<TaskSnapshot> together(List<TaskSnapshot> tasks, Set<String> outputs) {
    Map<String, Integer> lowest = new HashMap<>();
    parts(tasks)
        .filter(it -> outputs.contains(it.output()))
        .forEach(it -> lowest.merge(it.output(), requireNonNull(it.share()), Math::min));
    UnaryOperator<StagedPart> joined =
        it -> it.inShare(lowest.getOrDefault(it.output(), requireNonNull(it.share())));
    return tasks.stream().map(task -> task.withStaged(task.staged().stream().map(joined).toList()));
  }

  private static Stream<StagedPart> parts(List<TaskSnapshot> tasks) {
    return tasks.stream().flatMap(task -> task.staged().stream());
  }
}
