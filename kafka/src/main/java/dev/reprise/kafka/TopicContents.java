package dev.reprise.kafka;

import dev.reprise.api.Message;
import dev.reprise.api.connect.ReadableSink;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Reads all the committed messages of an output's topic. */
final class TopicContents {
  private interface Taker {
    void message(Message message) throws IOException;
  }

  private final Settings settings;
  private final Map<TopicPartition, Topics.Place> places;
  private final Map<TopicPartition, Long> ends;

  /** A dead writer's open transaction holds a reader up until it times out. */
  private final Duration patience;

  /**
   * Each partition's last message with a key that Reprise did not write, or that came with no mark.
   */
  private final Map<Integer, Long> foreign = new TreeMap<>();

  private final Map<TopicPartition, Long> firsts = new HashMap<>();
  private boolean misplaced;

  TopicContents(Settings settings, Topics topics, Duration transactionTimeout) throws IOException {
    this.settings = settings;
    places = topics.await(topics.partitions());
    ends = topics.offsets(places.keySet(), OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    patience = transactionTimeout.plusSeconds(30);
  }

  /** Returns what {@link ReadableSink.Stakes#outsiders} is. */
  String readInto(ReadableSink.Holdings into) throws IOException {
    read(into::message, false);
    if (misplaced) {
      // The topic has gained partitions, and a key's newest messages are in the one that it has
      // now.
      read(into::message, true);
    }
    findForeign(TopicContents::isOfUnknownWriter);
    return foreign.isEmpty() ? "" : foreign.toString();
  }

  /**
   * An at-least-once output uses no transaction, and leaves no mark to say whose messages those
   * are.
   */
  private static boolean isOfUnknownWriter(RecordBatch batch) {
    return !batch.isTransactional();
  }

  /** Whether one of these producers has written, or anything but an exactly-once output. */
  boolean hasMessagesOfOutsidersOr(Set<Long> producers) throws IOException {
    read(_ -> {}, false);
    if (foreign.isEmpty()) {
      findForeign(batch ->
          isOfUnknownWriter(batch)
              || (!batch.isControlBatch() && producers.contains(batch.producerId())));
    }
    return !foreign.isEmpty();
  }

  private void read(Taker into, boolean onlyInPlace) throws IOException {
    try (Consumer<byte[], byte[]> consumer = settings.consumer()) {
      consumer.assign(ends.keySet());
      consumer.seekToBeginning(ends.keySet());
      long movedAt = System.nanoTime();
      for (long left = unread(consumer); left > 0; ) {
        for (var record : consumer.poll(Duration.ofMillis(200))) {
          if (record.key() != null) {
            boolean inPlace =
                BuiltInPartitioner.partitionForKey(record.key(), ends.size()) == record.partition();
            misplaced |= !inPlace;
            firsts.putIfAbsent(
                new TopicPartition(record.topic(), record.partition()), record.offset());
            if (inPlace || !onlyInPlace) {
              into.message(message(record));
            }
          }
        }
        long before = left;
        left = unread(consumer);
        if (left < before) {
          movedAt = System.nanoTime();
        } else if (System.nanoTime() - movedAt > patience.toNanos()) {
          throw new IOException(
              "the end of the topic can't be read, as when a transaction is open in it");
        }
      }
    } catch (KafkaException e) {
      throw new IOException(
          "reading %s at %s: %s"
              .formatted(settings.topics.getFirst(), settings.brokers(), e.getMessage()),
          e);
    }
  }

  private void findForeign(Predicate<RecordBatch> isForeign) throws IOException {
    Map<TopicPartition, ReadBack.Reader> scans = new HashMap<>();
    firsts.forEach((partition, first) ->
        scans.put(
            partition,
            new ReadBack.Reader() {
              private long position = first;

              @Override
              public long position() {
                return position;
              }

              @Override
              public void take(RecordBatch batch) {
                position = batch.nextOffset();
                if (isForeign.test(batch)) {
                  foreign.merge(partition.partition(), batch.lastOffset(), Math::max);
                }
              }

              @Override
              public boolean ended() {
                return false;
              }
            }));
    try (var brokers = new BrokerClient(settings)) {
      new ReadBack(brokers, places).read(scans);
    }
  }

  private long unread(Consumer<?, ?> consumer) {
    return ends.entrySet().stream()
        .mapToLong(it -> Math.max(0, it.getValue() - consumer.position(it.getKey())))
        .sum();
  }

  /** The header that Reprise adds is a record's last. */
  private Message message(ConsumerRecord<byte[], byte[]> record) {
    List<Message.Header> headers = new ArrayList<>();
    for (Header header : record.headers()) {
      headers.add(new Message.Header(header.key(), header.value()));
    }
    if (!headers.isEmpty() && headers.getLast().name().equals(KafkaSink.ID_HEADER)) {
      headers.removeLast();
    } else {
      foreign.merge(record.partition(), record.offset(), Math::max);
    }
    return new Message(record.key(), record.value(), headers, record.timestamp());
  }
}
