package dev.reprise.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class GroupOffsetsTest {
  @Test
  void offsetsThatComeDuringACallFollowIt() {
    var partition = new TopicPartition("topic", 0);
    var answer = new CompletableFuture<Void>();
    List<Long> sent = new ArrayList<>();
    var group =
        new GroupOffsets(offsets -> {
          sent.add(offsets.get(partition).offset());
          return answer;
        });
    for (long offset = 1; offset <= 3; offset++) {
      group.tell(Map.of(partition, new OffsetAndMetadata(offset)));
    }
    answer.completeExceptionally(new IllegalStateException("no coordinator"));
    assertThat(sent).containsExactly(1L, 3L);
  }

  @Test
  void theClientStaysOpenForALastCallThatIsSlow() {
    var answer = new CompletableFuture<Void>();
    var closed = new AtomicBoolean();
    var group = new GroupOffsets(_ -> answer);
    group.tell(Map.of(new TopicPartition("topic", 0), new OffsetAndMetadata(1)));
    group.finish(() -> closed.set(true));
    assertThat(closed).isFalse();
    answer.complete(null);
    assertThat(closed).isTrue();
  }
}
