package dev.reprise.kafka;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/** One partition, and the records of it that have been fetched but not yet read. */
final class PartitionReader implements Source.Reader {
  private static final int READ_BYTES = 64 << 10;
  private static final int AHEAD_BYTES = 256 << 10;
  private static final int RECORD_OVERHEAD_BYTES = 32;

  /** How long the task waits for a backlog that does not come before it reads other partitions. */
  private static final long PATIENCE_NANOS = 1_000_000_000;

  /** How long a broker's word on where the partition ends holds. */
  private static final long FRESH_NANOS = 3_000_000_000L;

  private record End(long offset, long nanos) {}

  final TopicPartition partition;
  private final KafkaSource source;
  private final Fetcher fetcher;
  private final String topicId;
  private final long stop;
  private final Queue<ConsumerRecord<byte[], byte[]>> queue = new ArrayDeque<>();
  private long queuedBytes;
  private long offset;

  /** After the last record fetched, and any markers and aborted records that follow it. */
  private long fetchedTo;

  private long movedAt = System.nanoTime();
  private volatile @Nullable End end;

  PartitionReader(
      KafkaSource source, Fetcher fetcher, TopicPartition partition, Cursor from, long stop) {
    this.source = source;
    this.fetcher = fetcher;
    this.partition = partition;
    this.topicId = from.note();
    this.stop = stop;
    this.offset = this.fetchedTo = from.offset();
  }

  @Override
  public Cursor cursor() {
    return new Cursor(offset, topicId);
  }

  boolean wantsMore() {
    return queuedBytes < AHEAD_BYTES && fetchedTo < stop;
  }

  void fetched(List<ConsumerRecord<byte[], byte[]>> records, long next, long now) {
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() < stop) {
        queue.add(record);
        queuedBytes += bytes(record);
      }
    }
    fetchedTo = Math.min(next, stop);
    movedAt = now;
  }

  /** Says, from any thread, where the partition ended at that time or later. */
  void endedAt(long endOffset, long nanos) {
    end = new End(endOffset, nanos);
  }

  @Override
  public Status read(int limit, Source.Receiver into) throws IOException {
    long now = System.nanoTime();
    source.survey(now);
    if (wantsMore()) {
      fetcher.poll(queue.isEmpty() && expectsMore(now), now);
    }
    long leave = queuedBytes - READ_BYTES;
    for (int count = 0; count < limit && queuedBytes > leave && !queue.isEmpty(); count++) {
      ConsumerRecord<byte[], byte[]> record = queue.remove();
      queuedBytes -= bytes(record);
      into.message(record.offset(), message(record));
      offset = record.offset() + 1;
      movedAt = now;
    }
    if (!queue.isEmpty()) {
      return Status.MORE;
    }
    offset = fetchedTo;
    if (offset >= stop) {
      return Status.ENDED;
    }
    End seen = end;
    if (expectsMore(now)) {
      return Status.MORE;
    }
    return seen != null && offset >= seen.offset && now - seen.nanos < FRESH_NANOS
        ? Status.CAUGHT_UP
        : Status.WAITING;
  }

  private boolean expectsMore(long now) {
    return now - movedAt < PATIENCE_NANOS && fetcher.hasBacklog(partition);
  }

  private static int bytes(ConsumerRecord<?, ?> record) {
    return record.serializedKeySize() + record.serializedValueSize() + RECORD_OVERHEAD_BYTES;
  }

  private static Message message(ConsumerRecord<byte[], byte[]> record) {
    List<Message.Header> headers = List.of();
    for (Header header : record.headers()) {
      headers = headers.isEmpty() ? new ArrayList<>() : headers;
      headers.add(new Message.Header(header.key(), header.value()));
    }
    return new Message(record.key(), record.value(), headers, record.timestamp());
  }
}
