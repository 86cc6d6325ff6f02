package dev.reprise.kafka;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class OffsetWriterTest {
  private static final TopicPartition PARTITION = new TopicPartition("topic", 0);

  private long group = 100;
  private final OffsetWriter writer =
      new OffsetWriter(
          () -> completedFuture(at(group)),
          offsets -> {
            group = offsets.get(PARTITION).offset();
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
    group = 100;
    assertThat(after(20)).isEqualTo(100);
    assertThat(after(30)).isEqualTo(30);
  }

  private long after(long offset) {
    writer.write(at(offset));
    return group;
  }

  private static Map<TopicPartition, OffsetAndMetadata> at(long offset) {
    return Map.of(PARTITION, new OffsetAndMetadata(offset));
  }
}
