package dev.reprise.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class OffsetWriterTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);

  private Map<TopicPartition, OffsetAndMetadata> group = at(100);
  private Map<TopicPartition, OffsetAndMetadata> ends = Map.of();
  private final OffsetWriter writer =
      new OffsetWriter(
          () -> completedFuture(new GroupState(group, ends)),
          offsets -> {
            group = offsets;
            return completedFuture(null);
          });

  @Test
  void aTaskMayStepBackAtItsStartAndFromItsOwnOffsets() {
    assertThat(after(10)).isEqualTo(10);
    assertThat(after(7)).isEqualTo(7);
  }

  @Test
  void anothersOffsetsStandUntilASecondCommit() {
    after(10);
    group = at(100);
    assertThat(after(20)).isEqualTo(100);
    assertThat(after(30)).isEqualTo(30);
  }

  @Test
  void onlyATaskThatProvesLiveGoesBackFromAnEnd() {
    group = Map.of(PARTITION, GroupState.stamped(new OffsetAndMetadata(100), 0));
    ends = Map.of(PARTITION, GroupState.stamped(new OffsetAndMetadata(100), 1));
    assertThat(after(10)).isEqualTo(100);
    assertThat(after(20)).isEqualTo(100);
    assertThat(after(30)).isEqualTo(30);
    assertThat(after(40)).isEqualTo(40);
  }

  private long after(long offset) {
    writer.write(at(offset));
    return new GroupState(group, ends).positions().get(PARTITION).offset();
  }

  private static Map<TopicPartition, OffsetAndMetadata> at(long offset) {
    return Map.of(PARTITION, new OffsetAndMetadata(offset));
  }
}
