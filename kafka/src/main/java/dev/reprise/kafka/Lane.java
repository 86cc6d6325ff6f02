package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Sink;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a sequence of records exactly once, whoever else tries to and whatever fails.
 *
 * <p>Before it writes any of an epoch, it commits a {@link EpochMarker} for each partition, in a
 * transaction of their own, which a fenced producer can't. From those a successor finds how much of
 * the epoch each partition holds ({@link Takeover}), and sends the rest. An epoch is finished only
 * when each partition has been seen to commit it. An aborted transaction loses nothing: the records
 * are still in the store.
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
          // lz4 saved a quarter of the bytes and no clear time, so it is off: it costs CPU for no
          // measured gain in speed. Turn it on where the network or the brokers' disks are the
          // limit. See journal/many-machines.md.
          Compression.of(settings.option("compression.type", "none")).build());
    }

    /** Leaves room for compression, which can make a batch a little larger. */
    Options withBatchesUnder(long limit) {
      return new Options(
          (int) Math.min(batchBytes, limit - limit / 8), transactionTimeout, compression);
    }
  }

  /** The most that is sent before any answer is waited for. */
  private static final int ROUND_BYTES = 2 << 20;

  private static final int FIRST_ROUND_BYTES = 16 << 10;
  private static final int LEAST_ROUND_BYTES = 1 << 10;

  private final Options options;
  private final Topics topics;
  private final String id;
  private final BrokerClient brokerClient;
  private final List<ProducerBatch> batches = new ArrayList<>();
  private final BatchLimit batchLimit;
  private @Nullable Transactions producer;

  /**
   * A broker takes a round that passes a quota, and then keeps its sender waiting for as long as
   * that needs, which can outlast the transaction. So rounds grow only while none is throttled.
   */
  private int roundLimit = FIRST_ROUND_BYTES;

  /** The last that this producer has finished. */
  private long finished;

  /** {@code id} is both the transactional id and the markers' group. */
  Lane(Settings settings, Options options, Topics topics, String id) {
    this.options = options;
    this.topics = topics;
    this.id = id;
    this.brokerClient = new BrokerClient(settings);
    this.batchLimit = new BatchLimit(Math.min(options.batchBytes, ROUND_BYTES));
  }

  /** Takes this lane's parts of an epoch. */
  void publish(Sink.Output output, Map<TopicPartition, Topics.Place> places) throws IOException {
    long[] held = new long[places.size()];
    boolean again = false;
    if (producer == null || output.epoch() <= finished) {
      producer = null;
      var takeover = new Takeover(brokerClient, topics, options, id, output, places);
      Takeover.Found found = takeover.run();
      held = found.held();
      if (held == null) {
        return;
      }
      if (!found.unsure().isEmpty()) {
        long[] all = count(output, held.length);
        for (int partition : found.unsure()) {
          if (all[partition] > held[partition]) {
            throw takeover.refusal("partition " + partition + " has deleted what would show it");
          }
        }
      }
      producer = found.producer();
      again = found.begun();
    }
    new Sending(producer, output, held, places, again).send(output.parts());
    finished = output.epoch();
  }

  /** How many of the epoch's records go to each partition. */
  private long[] count(Sink.Output output, int partitions) throws IOException {
    long[] counts = new long[partitions];
    var partitioner = new LanePartitioner(id, output.epoch(), partitions);
    for (Sink.Part part : output.parts()) {
      part.readInto((_, message) -> counts[partitioner.next(message)]++);
    }
    return counts;
  }

  /** Sends what the partitions lack of one epoch. */
  private final class Sending {
    private final Transactions producer;
    private final long epoch;
    private final Instant committed;
    private final long[] held;
    private final Map<TopicPartition, Topics.Place> places;

    /** In each partition, an offset that all of this producer's earlier transactions lie before. */
    private final Map<TopicPartition, Long> floors = new HashMap<>();

    private int roundBytes;
    private long roundMillis = System.currentTimeMillis();
    private boolean throttled;
    private boolean open;
    private long openedAt;

    /**
     * Kafka keeps what is aborted, so a failure that recurs could fill the topic. After one, a
     * transaction therefore holds no more batches than this try has committed, or else just one.
     */
    private long mostBatches;

    private long openBatches;
    private long committedBatches;

    Sending(
        Transactions producer,
        Sink.Output output,
        long[] held,
        Map<TopicPartition, Topics.Place> places,
        boolean again) {
      mostBatches = again ? 1 : Long.MAX_VALUE;
      this.producer = producer;
      this.epoch = output.epoch();
      this.committed = output.committed();
      this.held = held;
      this.places = places;
    }

    void send(List<Sink.Part> parts) throws IOException {
      if (parts.stream().mapToLong(Sink.Part::records).sum() == LongStream.of(held).sum()) {
        // Parts that are left unread look like those of a restored store.
        for (Sink.Part part : parts) {
          part.readInto((_, _) -> {});
        }
        return;
      }
      mark();
      // After the marker, so that a failure before it does not look like its loss.
      parts.getFirst().noteBegun(Takeover.place(id, places));
      while (batches.size() < held.length) {
        batches.add(new ProducerBatch(2 * ROUND_BYTES / held.length));
      }
      var partitioner = new LanePartitioner(id, epoch, held.length);
      long[] skip = held.clone();
      for (Sink.Part part : parts) {
        part.readInto((recordId, message) -> {
          int partition = partitioner.next(message);
          if (skip[partition]-- <= 0) {
            add(batches.get(partition), recordId.getBytes(UTF_8), message);
          }
        });
      }
      sendRound();
      if (open) {
        commit();
      }
    }

    private void add(ProducerBatch batch, byte[] recordId, Message message) throws IOException {
      if (roundBytes >= roundLimit || !tryAdd(batch, recordId, message)) {
        sendRound();
        // Short transactions can't time out, however large the epoch.
        if (open && System.nanoTime() - openedAt > options.transactionTimeout.toNanos() / 10) {
          commit();
        }
        tryAdd(batch, recordId, message);
      }
    }

    /** Never false if the batch is empty. */
    private boolean tryAdd(ProducerBatch batch, byte[] recordId, Message message) {
      long timestamp = message.timestamp() < 0 ? roundMillis : message.timestamp();
      int bytes = batch.add(recordId, message, timestamp, batchLimit.bytes());
      roundBytes += bytes;
      return bytes > 0;
    }

    private void sendRound() throws IOException {
      Map<Integer, ProducerBatch> filled = new HashMap<>();
      for (int partition = 0; partition < held.length; partition++) {
        if (!batches.get(partition).isEmpty()) {
          filled.put(partition, batches.get(partition));
        }
        if (openBatches + filled.size() == mostBatches) {
          sendBatches(filled);
          commit();
        }
      }
      sendBatches(filled);
      if (throttled) {
        roundLimit = Math.max(roundLimit / 2, LEAST_ROUND_BYTES);
      } else if (roundBytes >= roundLimit / 2) {
        roundLimit = Math.min(roundLimit * 2, ROUND_BYTES);
      }
      throttled = false;
      roundBytes = 0;
      roundMillis = System.currentTimeMillis();
    }

    private void sendBatches(Map<Integer, ProducerBatch> filled) throws IOException {
      if (!filled.isEmpty()) {
        openedAt = open ? openedAt : System.nanoTime();
        open = true;
        openBatches += filled.size();
        throttled |= producer.send(filled, places);
        filled.clear();
      }
    }

    private void mark() throws IOException {
      List<TopicPartition> partitions = List.copyOf(places.keySet()).subList(0, held.length);
      var ends = topics.offsets(partitions, OffsetSpec.latest(), READ_UNCOMMITTED);
      floors.putAll(ends);
      Map<TopicPartition, OffsetAndMetadata> markers = new HashMap<>();
      for (TopicPartition partition : partitions) {
        var marker =
            new EpochMarker(
                requireNonNull(ends.get(partition)),
                epoch,
                held.length,
                producer.producerId,
                producer.producerEpoch,
                producer.sequence(partition.partition()),
                held[partition.partition()],
                System.currentTimeMillis(),
                committed);
        markers.put(partition, marker.stored());
      }
      producer.sendOffsets(markers);
      producer.commit();
      var stored = producer.settledOffsets(1).orElse(Map.of()).get(0);
      if (!requireNonNull(markers.get(partitions.getFirst())).equals(stored)) {
        throw new IOException("Kafka did not commit the offsets of group " + id);
      }
    }

    /**
     * A commit takes in all that its producer has open in a partition. So that must be just this
     * transaction's records beforehand, and the first thing to end them must be a commit.
     */
    private void commit() throws IOException {
      Map<TopicPartition, Transactions.Span> written = producer.written();
      var states = topics.producer(producer.producerId, written.keySet());
      Map<TopicPartition, ProducerTrail> trails = new HashMap<>();
      for (var each : written.entrySet()) {
        ProducerState state = states.get(each.getKey());
        long start = state == null ? -1 : state.currentTransactionStartOffset().orElse(-1);
        long first = each.getValue().first();
        boolean justBefore = start < first && start >= requireNonNull(floors.get(each.getKey()));
        if (start != first && !(justBefore && topics.opensTransactionsWithABatch())) {
          throw torn(each.getKey());
        }
        floors.put(each.getKey(), each.getValue().end());
        trails.put(
            each.getKey(),
            ProducerTrail.after(
                producer.producerId, producer.producerEpoch, each.getValue().end()));
      }
      producer.commit();
      var readBack = new ReadBack(brokerClient, places);
      readBack.read(trails, trail -> !trail.open());
      for (var each : trails.entrySet()) {
        if (each.getValue().committed() == 0) {
          throw torn(each.getKey());
        }
      }
      // Between transactions, since a trial may be throttled for longer than one may last.
      var largest = Collections.max(written.entrySet(), comparingLong(it -> it.getValue().bytes()));
      readBack.tryOut(batchLimit, largest.getKey(), largest.getValue());
      open = false;
      committedBatches += openBatches;
      openBatches = 0;
      mostBatches = Math.max(mostBatches, committedBatches);
    }

    private IOException torn(TopicPartition partition) {
      return new IOException("the transaction of %s did not commit in %s".formatted(id, partition));
    }
  }

  @Override
  public void close() {
    brokerClient.close();
  }
}
