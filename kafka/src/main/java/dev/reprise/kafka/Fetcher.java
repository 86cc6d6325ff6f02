package dev.reprise.kafka;

import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** A task's one consumer, which fills its partitions' queues. It runs on the task's thread. */
final class Fetcher implements AutoCloseable {
  /** However many partitions are quiet, the consumer is polled for them no more often. */
  private static final long QUIET_POLL_NANOS = 1_000_000;

  private static final Duration BACKLOG_WAIT = Duration.ofMillis(5);

  private final Consumer<byte[], byte[]> consumer;
  private final Map<TopicPartition, PartitionReader> readers = new HashMap<>();
  private long polledAt = System.nanoTime();

  Fetcher(Settings settings) {
    consumer = settings.consumer(Map.of());
  }

  void add(PartitionReader reader) {
    readers.put(reader.partition, reader);
    consumer.assign(readers.keySet());
    consumer.seek(reader.partition, reader.cursor().offset());
  }

  /** Whether the broker had more of the partition when it last answered. */
  boolean hasBacklog(TopicPartition partition) {
    return consumer.currentLag(partition).orElse(1) > 0;
  }

  /** Takes what has arrived, and asks for more of each partition that has little in hand. */
  void poll(boolean wait, long now) throws IOException {
    if (!wait && now - polledAt < QUIET_POLL_NANOS) {
      return;
    }
    polledAt = now;
    for (PartitionReader reader : readers.values()) {
      if (reader.wantsMore()) {
        consumer.resume(List.of(reader.partition));
      } else {
        consumer.pause(List.of(reader.partition));
      }
    }
    ConsumerRecords<byte[], byte[]> records;
    try {
      records = consumer.poll(wait ? BACKLOG_WAIT : Duration.ZERO);
    } catch (OffsetOutOfRangeException e) {
      throw new IOException(
          "Kafka no longer has the records at %s, which the pipeline has yet to read. To go on without them, give the input auto.offset.reset=earliest"
              .formatted(e.offsetOutOfRangePartitions()),
          e);
    }
    records
        .nextOffsets()
        .forEach((partition, next) ->
            Objects.requireNonNull(readers.get(partition))
                .fetched(records.records(partition), next.offset(), now));
  }

  @Override
  public void close() {
    consumer.close(CloseOptions.timeout(Duration.ZERO));
  }
}
