package dev.reprise.kafka;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a sequence of records exactly once, whoever else tries to and whatever fails.
 *
 * <p>A <em>marker</em> says how much of the sequence is in the topic: an epoch, and a count of its
 * records. It is a consumer group's offset, so a transaction can commit it with the records. A lane
 * fences all earlier producers, which ends their transactions, and only then reads the marker. If
 * it is fenced in turn it commits nothing more, so the marker that it knows is never out of date
 * when a commit succeeds. An aborted transaction loses nothing: the records are still in the store.
 *
 * <p>After any failure, the lane must be closed.
 */
final class Lane implements AutoCloseable {
  private static final int RECORDS_BETWEEN_CLOCKS = 64;

  private final Settings settings;
  private final String id;
  private final TopicPartition markerPlace;
  private final Producer<byte[], byte[]> producer;

  /** Short transactions can't time out, however large the epoch or slow the link. */
  private final long transactionNanos;

  private @Nullable ConsumerGroupMetadata group;
  private long markedEpoch;
  private long markedRecords;

  /** The place in the epoch of the next record. */
  private long next;

  private boolean open;
  private long openedAt;

  /** {@code id} is both the transactional id and the marker's group. */
  Lane(Settings settings, String topic, String id) {
    this.settings = settings;
    this.id = id;
    this.markerPlace = new TopicPartition(topic, 0);
    this.producer = settings.producer(Map.of("transactional.id", id));
    long timeoutMillis = Long.parseLong(settings.setting("transaction.timeout.ms", "60000"));
    this.transactionNanos = Duration.ofMillis(timeoutMillis).toNanos() / 10;
  }

  void publish(long epoch, List<Sink.Part> parts) throws IOException {
    if (group == null) {
      fenceAndReadMarker();
    }
    if (epoch < markedEpoch) {
      return;
    }
    long published = epoch == markedEpoch ? markedRecords : 0;
    next = 0;
    for (Sink.Part part : parts) {
      if (next + part.records() <= published) {
        next += part.records();
        continue;
      }
      part.readInto((outputId, message) -> {
        if (next++ >= published) {
          send(epoch, outputId, message);
        }
      });
    }
    if (open) {
      commit(epoch);
    }
  }

  private void fenceAndReadMarker() throws IOException {
    producer.initTransactions();
    try (var consumer = settings.consumer(Map.of("group.id", id))) {
      // This waits for any offsets of a transaction that is still being ended.
      OffsetAndMetadata marker = consumer.committed(Set.of(markerPlace)).get(markerPlace);
      if (marker != null) {
        markedEpoch = marker.offset();
        markedRecords = Long.parseLong(marker.metadata());
      }
      group = consumer.groupMetadata();
    } catch (TimeoutException e) {
      throw new IOException(
          "the offset of group %s can't be read. If the brokers are up, a transaction may be hanging: see kafka-transactions.sh find-hanging"
              .formatted(id),
          e);
    }
  }

  private void send(long epoch, String outputId, Message message) {
    if (!open) {
      producer.beginTransaction();
      open = true;
      openedAt = System.nanoTime();
    }
    // If a send fails, so does the commit.
    var _ = producer.send(KafkaSink.record(markerPlace.topic(), outputId, message));
    if (next % RECORDS_BETWEEN_CLOCKS == 0 && System.nanoTime() - openedAt > transactionNanos) {
      commit(epoch);
    }
  }

  private void commit(long epoch) {
    producer.sendOffsetsToTransaction(
        Map.of(markerPlace, new OffsetAndMetadata(epoch, Long.toString(next))),
        Objects.requireNonNull(group));
    producer.commitTransaction();
    open = false;
    markedEpoch = epoch;
    markedRecords = next;
  }

  @Override
  public void close() {
    producer.close(Duration.ZERO);
  }
}
