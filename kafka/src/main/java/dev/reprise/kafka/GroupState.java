package dev.reprise.kafka;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * What an input's consumer group has, and where the last job that used it ended.
 *
 * <p>Kafka has no conditional write, so a write may arrive after its job has ended. Each end is
 * therefore kept in a second group too, with the next generation. An offset in the first group
 * bears the generation that its writer knew, and one of an earlier generation can't undo an end.
 * One that bears none was reset, or written by another program, and stands.
 */
record GroupState(
    Map<TopicPartition, OffsetAndMetadata> offsets, Map<TopicPartition, OffsetAndMetadata> ends) {
  private static final String STAMP = "reprise ";

  static OffsetAndMetadata stamped(OffsetAndMetadata at, long generation) {
    return new OffsetAndMetadata(at.offset(), at.leaderEpoch(), STAMP + generation);
  }

  /** Negative if it bears none. */
  static long generationOf(OffsetAndMetadata at) {
    return at.metadata().matches(STAMP + "\\d{1,18}")
        ? Long.parseLong(at.metadata().substring(STAMP.length()))
        : -1;
  }

  /** The latest that either group knows of. */
  long generation() {
    return Stream.concat(offsets.values().stream(), ends.values().stream())
        .mapToLong(GroupState::generationOf)
        .reduce(0, Math::max);
  }

  /** Where the next job starts. */
  Map<TopicPartition, OffsetAndMetadata> positions() {
    Map<TopicPartition, OffsetAndMetadata> positions = new HashMap<>(offsets);
    ends.forEach((partition, end) ->
        positions.computeIfPresent(partition, (_, at) -> isLate(at, end) ? end : at));
    return positions;
  }

  private static boolean isLate(OffsetAndMetadata at, OffsetAndMetadata end) {
    long generation = generationOf(at);
    return generation >= 0 && generation < generationOf(end) && at.offset() < end.offset();
  }

  /**
   * Stamps a task's offsets. Those that go no further than the group may be a replaced task's, so
   * they take the generation of what they overwrite.
   *
   * @param live a generation in which the task is known to have been live, or 0
   */
  Map<TopicPartition, OffsetAndMetadata> stamp(
      Map<TopicPartition, OffsetAndMetadata> next, long live) {
    Map<TopicPartition, OffsetAndMetadata> positions = positions();
    long latest = generation();
    Map<TopicPartition, OffsetAndMetadata> stamped = new HashMap<>(next);
    stamped.replaceAll((partition, at) -> {
      OffsetAndMetadata had = offsets.get(partition);
      if (had == null
          || generationOf(had) < 0
          || at.offset() > positions.getOrDefault(partition, had).offset()) {
        return stamped(at, latest);
      }
      return stamped(at, Math.max(generationOf(had), live));
    });
    return stamped;
  }
}
