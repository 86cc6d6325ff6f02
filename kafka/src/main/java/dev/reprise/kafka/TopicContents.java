package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.Message;
import dev.reprise.api.connect.ReadableSink;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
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
import org.jspecify.annotations.Nullable;

/** Reads all the committed messages of an output's topic. */
final class TopicContents {
  private interface Taker {
    void take(ConsumerRecord<byte[], byte[]> record) throws IOException;
  }

  private final Settings settings;
  private final Topics topics;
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
    this.topics = topics;
    places = topics.await(topics.partitions());
    ends = topics.offsets(places.keySet(), OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    patience = transactionTimeout.plusSeconds(30);
  }

  /**
   * Returns what {@link ReadableSink.Stakes#outsiders} is.
   *
   * @param strangers the producers that are known to be other families'
   */
  String readInto(ReadableSink.Holdings into, Set<Long> strangers) throws IOException {
    Map<Integer, NavigableMap<Long, Boolean>> turns = turnsOf(strangers);
    Taker taker =
        record -> {
          var turn = requireNonNull(turns.get(record.partition())).floorEntry(record.offset());
          if (requireNonNull(turn).getValue() || namesAStranger(record, into.family())) {
            into.strangersMessage(message(record));
          } else {
            into.message(message(record));
          }
        };
    read(taker, false);
    if (misplaced) {
      // The topic has gained partitions, and a key's newest messages are in the one that it has
      // now.
      read(taker, true);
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

  /** Whether anything has written but the transactions of these producers. */
  boolean hasMessagesOfOthersThan(Set<Long> producers) throws IOException {
    read(_ -> {}, false);
    if (foreign.isEmpty()) {
      findForeign(batch ->
          isOfUnknownWriter(batch)
              || (!batch.isControlBatch() && !producers.contains(batch.producerId())));
    }
    return !foreign.isEmpty();
  }

  /** By partition, the offsets from which on the messages are these producers', or are not. */
  private Map<Integer, NavigableMap<Long, Boolean>> turnsOf(Set<Long> producers)
      throws IOException {
    Map<Integer, NavigableMap<Long, Boolean>> turns = new HashMap<>();
    places.keySet().forEach(it -> turns.put(it.partition(), new TreeMap<>(Map.of(-1L, false))));
    if (!producers.isEmpty()) {
      scan(
          topics.offsets(places.keySet(), OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED),
          (partition, batch) -> {
            NavigableMap<Long, Boolean> its = requireNonNull(turns.get(partition));
            boolean theirs = producers.contains(batch.producerId());
            if (theirs != its.lastEntry().getValue()) {
              its.put(batch.baseOffset(), theirs);
            }
          });
    }
    return turns;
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
              if (!isNamed(record, 1, KafkaSink.ID_HEADER)) {
                foreign.merge(record.partition(), record.offset(), Math::max);
              }
              into.take(record);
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
    scan(
        firsts,
        (partition, batch) -> {
          if (isForeign.test(batch)) {
            foreign.merge(partition, batch.lastOffset(), Math::max);
          }
        });
  }

  private void scan(Map<TopicPartition, Long> from, BiConsumer<Integer, RecordBatch> taker)
      throws IOException {
    Map<TopicPartition, ReadBack.Reader> scans = new HashMap<>();
    from.forEach((partition, first) ->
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
                taker.accept(partition.partition(), batch);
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

  /** The headers that Reprise adds are a record's last. */
  private static boolean isNamed(ConsumerRecord<?, ?> record, int fromTheEnd, String name) {
    Header[] headers = record.headers().toArray();
    return headers.length >= fromTheEnd && headers[headers.length - fromTheEnd].key().equals(name);
  }

  /** Release 0.7.0 named no family, so a message with only an id may be of any. */
  private static boolean namesAStranger(ConsumerRecord<?, ?> record, @Nullable String family) {
    return family != null
        && (!isNamed(record, 1, KafkaSink.ID_HEADER)
            || (isNamed(record, 2, KafkaSink.FAMILY_HEADER)
                && !Arrays.equals(
                    record.headers().lastHeader(KafkaSink.FAMILY_HEADER).value(),
                    family.getBytes(UTF_8))));
  }

  private static Message message(ConsumerRecord<byte[], byte[]> record) {
    List<Message.Header> headers = new ArrayList<>();
    for (Header header : record.headers()) {
      headers.add(new Message.Header(header.key(), header.value()));
    }
    if (isNamed(record, 1, KafkaSink.ID_HEADER)) {
      headers.removeLast();
      if (isNamed(record, 2, KafkaSink.FAMILY_HEADER)) {
        headers.removeLast();
      }
    }
    return new Message(record.key(), record.value(), headers, record.timestamp());
  }
}
