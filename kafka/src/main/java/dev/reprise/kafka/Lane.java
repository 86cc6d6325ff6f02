package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;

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
  /** The settings of an output, checked. */
  record Options(int batchBytes, Duration transactionTimeout, Compression compression) {
    static Options of(Settings settings) {
      return new Options(
          settings.number("batch.size", 256 << 10),
          Duration.ofMillis(settings.number("transaction.timeout.ms", 60_000)),
          Compression.of(settings.option("compression.type", "none")).build());
    }
  }

  /** What is sent before any answer is waited for. */
  private static final int ROUND_BYTES = 2 << 20;

  private final Options options;
  private final TopicPartition markerPlace;
  private final Transactions producer;
  private final List<Batch> batches = new ArrayList<>();
  private Map<TopicPartition, Topics.Place> places;
  private long markedEpoch;
  private long markedRecords;

  private long epoch;

  /** How many of the epoch's records are published, or in the transaction or a batch. */
  private long next;

  private int roundBytes;
  private long roundMillis;
  private boolean open;
  private long openedAt;

  /** Records with no key fill one partition's batch after another. */
  private int turn = ThreadLocalRandom.current().nextInt();

  /** {@code id} is both the transactional id and the marker's group. */
  Lane(
      Settings settings,
      Options options,
      Topics topics,
      Map<TopicPartition, Topics.Place> places,
      String id)
      throws IOException {
    this.options = options;
    this.places = places;
    this.markerPlace = new TopicPartition(settings.topics.getFirst(), 0);
    Node broker =
        places.values().stream()
            .map(Topics.Place::leader)
            .filter(Objects::nonNull)
            .findFirst()
            .orElseThrow(() -> new IOException("no partition has a leader"));
    this.producer =
        new Transactions(
            settings,
            id,
            markerPlace.topic(),
            broker,
            options.transactionTimeout,
            options.compression);
    try {
      OffsetAndMetadata marker = topics.settledOffset(id, markerPlace);
      if (marker != null) {
        markedEpoch = marker.offset();
        markedRecords = Long.parseLong(marker.metadata());
      }
    } catch (IOException | RuntimeException e) {
      producer.close();
      throw e;
    }
  }

  void publish(long newEpoch, List<Sink.Part> parts, Map<TopicPartition, Topics.Place> newPlaces)
      throws IOException {
    if (newEpoch < markedEpoch) {
      return;
    }
    epoch = newEpoch;
    places = newPlaces;
    while (batches.size() < places.size()) {
      batches.add(new Batch(2 * ROUND_BYTES / places.size()));
    }
    long published = epoch == markedEpoch ? markedRecords : 0;
    next = 0;
    roundMillis = System.currentTimeMillis();
    for (Sink.Part part : parts) {
      if (next + part.records() <= published) {
        next += part.records();
        continue;
      }
      part.readInto((id, message) -> {
        if (next >= published) {
          add(id.getBytes(UTF_8), message);
        }
        next++;
      });
    }
    sendRound();
    if (open) {
      commit();
    }
  }

  private void add(byte[] id, Message message) throws IOException {
    if (roundBytes >= ROUND_BYTES || !tryAdd(id, message)) {
      sendRound();
      // Short transactions can't time out, however large the epoch.
      if (System.nanoTime() - openedAt > options.transactionTimeout.toNanos() / 10) {
        commit();
      }
      tryAdd(id, message);
    }
  }

  /** Never false if the batches are empty. */
  private boolean tryAdd(byte[] id, Message message) {
    long timestamp = message.timestamp() < 0 ? roundMillis : message.timestamp();
    byte[] key = message.key();
    int partition =
        key == null
            ? Math.floorMod(turn, places.size())
            : BuiltInPartitioner.partitionForKey(key, places.size());
    int bytes = batches.get(partition).add(id, message, timestamp, options.batchBytes);
    if (bytes == 0 && key == null) {
      Batch following = batches.get(Math.floorMod(++turn, places.size()));
      bytes = following.add(id, message, timestamp, options.batchBytes);
    }
    roundBytes += bytes;
    return bytes > 0;
  }

  private void sendRound() throws IOException {
    Map<Integer, Batch> filled = new HashMap<>();
    for (int partition = 0; partition < batches.size(); partition++) {
      if (!batches.get(partition).isEmpty()) {
        filled.put(partition, batches.get(partition));
      }
    }
    if (!filled.isEmpty()) {
      openedAt = open ? openedAt : System.nanoTime();
      open = true;
      producer.send(filled, places);
    }
    roundBytes = 0;
    roundMillis = System.currentTimeMillis();
  }

  private void commit() throws IOException {
    producer.commit(markerPlace, new OffsetAndMetadata(epoch, Long.toString(next)));
    open = false;
    markedEpoch = epoch;
    markedRecords = next;
    turn++;
  }

  @Override
  public void close() {
    producer.close();
  }
}
