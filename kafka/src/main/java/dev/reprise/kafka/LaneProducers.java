package dev.reprise.kafka;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The producer ids that lanes have had, which say whose a transaction's messages are. A lane's
 * group has its last id. Kafka replaces that now and then, so another group, {@code LANE-earlier},
 * lists those before it. Groups expire, so an id that is in none may be anybody's.
 *
 * @param partition the topic's first
 */
record LaneProducers(Topics topics, TopicPartition partition) {
  private static final String EARLIER = "-earlier";
  private static final String LIST = "producers ";

  /** An offset's metadata may have 4 KiB. */
  private static final int MOST_EARLIER = 150;

  /** Call it before the lane's group is given an intent of that producer. */
  void replaceBy(String lane, long producerId) throws IOException {
    List<Long> last = idsIn(topics.offsetsOf(lane).get(partition));
    if (last.isEmpty() || last.contains(producerId)) {
      return;
    }
    List<Long> all = new ArrayList<>(last);
    all.addAll(idsIn(topics.offsetsOf(lane + EARLIER).get(partition)));
    List<String> kept = all.stream().distinct().limit(MOST_EARLIER).map(String::valueOf).toList();
    var note = new OffsetAndMetadata(0, LIST + String.join(" ", kept));
    topics.await(topics.setOffsets(lane + EARLIER, Map.of(partition, note)));
  }

  /** Those of the lanes whose names pass. */
  Set<Long> of(Predicate<String> lanes) throws IOException {
    List<String> groups =
        topics.groups().stream()
            .filter(it -> it.matches(".*-\\d+(" + EARLIER + ")?") && lanes.test(it))
            .toList();
    Set<Long> producers = new HashSet<>();
    for (OffsetAndMetadata stored : topics.offsetsIn(partition, groups)) {
      producers.addAll(idsIn(stored));
    }
    return producers;
  }

  private List<Long> idsIn(@Nullable OffsetAndMetadata stored) throws IOException {
    if (stored == null) {
      return List.of();
    } else if (stored.metadata().startsWith(LIST)) {
      return Arrays.stream(stored.metadata().split(" ", -1)).skip(1).map(Long::valueOf).toList();
    }
    Intent intent =
        Intent.isIn(stored)
            ? Intent.fromOffsets(Map.of(0, stored), "of " + partition.topic())
            : null;
    return intent == null ? List.of() : List.of(intent.producerId());
  }
}
