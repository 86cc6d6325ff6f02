package dev.reprise.kafka;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.reprise.api.connect.Sink;
import dev.reprise.kafka.Intent.Progress;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.jspecify.annotations.Nullable;

/**
 * Publishes a sequence of records exactly once, whoever else tries to and whatever fails.
 *
 * <p>It sends no record before the store has an {@link Intent} that says where the transaction
 * begins, and asks for no commit before another says where it ends. From the last intent a
 * successor finds how much of the epoch each partition holds ({@link Takeover}), and sends the
 * rest. An epoch is finished only when each partition has been seen to commit it. An aborted
 * transaction loses nothing: the records are still in the store.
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
  private static final int MOST_FENCES = 5;

  private final Options options;
  private final Topics topics;
  private final String id;
  private final BrokerClient brokerClient;

  /** A fetch quota holds up a whole connection, so reads have their own. */
  private final BrokerClient readingClient;

  private final List<ProducerBatch> batches = new ArrayList<>();
  private final BatchLimit batchLimit;

  /**
   * The producer that committed the last records of {@link #finished}. No later epoch had begun
   * when it took the lane over, and whoever has begun one since has fenced it. So it can go on to a
   * later epoch without reading any intents.
   */
  private @Nullable Transactions incumbent;

  /**
   * A broker takes a round that passes a quota, and then keeps its sender waiting for as long as
   * that needs, which can outlast the transaction. So rounds grow only while none is throttled.
   */
  private int roundLimit = FIRST_ROUND_BYTES;

  /** The producer id of its last intent, or -1 before the first. */
  private long announcedBy = -1;

  /** The last epoch that this lane has finished. */
  private long finished;

  /** {@code id} is both the transactional id and the group that has copies of the intents. */
  Lane(Settings settings, Options options, Topics topics, String id) {
    this.options = options;
    this.topics = topics;
    this.id = id;
    this.brokerClient = new BrokerClient(settings);
    this.readingClient = new BrokerClient(settings);
    this.batchLimit = new BatchLimit(Math.min(options.batchBytes, ROUND_BYTES));
  }

  /** Takes this lane's parts of an epoch. */
  void publish(Sink.Output output, Map<TopicPartition, Topics.Place> places) throws IOException {
    var intents = new IntentLog(output, id, places);
    Transactions known = incumbent;
    incumbent = null;
    if (known == null || output.epoch() <= finished) {
      takeOver(output, intents, places);
    } else {
      new Sending(known, output, intents, new long[places.size()], places).send();
    }
  }

  private void takeOver(
      Sink.Output output, IntentLog intents, Map<TopicPartition, Topics.Place> places)
      throws IOException {
    List<TopicPartition> partitions = List.copyOf(places.keySet());
    TopicPartition first = partitions.getFirst();
    var readBack = new ReadBack(readingClient, places);
    for (int fences = 0; fences < MOST_FENCES; fences++) {
      var producer =
          new Transactions(
              brokerClient,
              id,
              first.topic(),
              Topics.leader(first, places),
              options.transactionTimeout,
              options.compression);
      var outcome = new Takeover(producer, topics, readBack, intents, output, partitions).run();
      if (outcome instanceof Takeover.Held(long[] held)) {
        new Sending(producer, output, intents, held, places).send();
      }
      if (!(outcome instanceof Takeover.FenceAgain)) {
        return;
      }
    }
    throw new IOException(
        "a transaction of %s has not ended. If that lasts, see kafka-transactions.sh find-hanging"
            .formatted(id));
  }

  /** Sends what the partitions lack of one epoch. */
  private final class Sending {
    private final Transactions producer;
    private final Sink.Output output;
    private final IntentLog intents;
    private final long[] held;
    private final Map<TopicPartition, Topics.Place> places;

    /** Where each partition ended just before the open transaction. */
    private Map<TopicPartition, Long> floors = Map.of();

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
        IntentLog intents,
        long[] held,
        Map<TopicPartition, Topics.Place> places) {
      mostBatches = intents.last() == null ? Long.MAX_VALUE : 1;
      this.producer = producer;
      this.output = output;
      this.intents = intents;
      this.held = held;
      this.places = places;
    }

    void send() throws IOException {
      List<Sink.Part> parts = output.parts();
      if (parts.stream().mapToLong(Sink.Part::records).sum() == LongStream.of(held).sum()) {
        // Parts that are left unread look like those of a restored store.
        for (Sink.Part part : parts) {
          part.readInto((_, _) -> {});
        }
        return;
      }
      while (batches.size() < held.length) {
        batches.add(new ProducerBatch(2 * ROUND_BYTES / held.length));
      }
      var partitioner = new LanePartitioner(id, output.epoch(), held.length);
      long[] skip = held.clone();
      Sink.BufferReceiver adder =
          (recordId, timestamp, key, headers, value) -> {
            int partition = partitioner.next(key, value);
            if (skip[partition]-- > 0) {
              return;
            }
            ProducerBatch batch = batches.get(partition);
            for (boolean full = roundBytes >= roundLimit; ; full = true) {
              if (full) {
                makeRoom();
              }
              long time = timestamp < 0 ? roundMillis : timestamp;
              int bytes = batch.add(recordId, time, key, headers, value, batchLimit.bytes());
              if (bytes > 0) {
                roundBytes += bytes;
                return;
              }
            }
          };
      for (Sink.Part part : parts) {
        part.readInto(adder);
      }
      sendRound();
      if (open) {
        commit();
      }
      finished = output.epoch();
      incumbent = committedBatches > 0 && !intents.markerLost() ? producer : null;
    }

    /** Empties every batch. */
    private void makeRoom() throws IOException {
      sendRound();
      // Short transactions can't time out, however large the epoch.
      if (open
          && (System.nanoTime() - openedAt > options.transactionTimeout.toNanos() / 10
              || batchLimit.wantsEarlyTrial(largest(producer.written()).getValue().bytes()))) {
        commit();
      }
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
        if (!open) {
          begin(filled.keySet());
        }
        openBatches += filled.size();
        throttled |= producer.send(filled, places);
        filled.clear();
      }
    }

    /**
     * A stray marker can commit a record as soon as it is sent, so a successor must know where to
     * look for it. See journal/bugs/late-commit-marker.md.
     */
    private void begin(Set<Integer> firstWritten) throws IOException {
      List<TopicPartition> partitions = List.copyOf(places.keySet()).subList(0, held.length);
      floors = topics.offsets(partitions, OffsetSpec.latest(), READ_UNCOMMITTED);
      // A producer that has been fenced fails here, before it overwrites its successor's copy.
      producer.join(firstWritten.stream().map(partitions::get).toList());
      announce(
          partitions.stream()
              .map(it -> Progress.beginning(held[it.partition()], requireNonNull(floors.get(it))))
              .toList());
      open = true;
      openedAt = System.nanoTime();
    }

    private Intent announce(List<Progress> progress) throws IOException {
      Intent intent = intents.next(producer, progress);
      if (producer.producerId != announcedBy) {
        new LaneProducers(topics, places.keySet().iterator().next())
            .replaceBy(id, producer.producerId);
        announcedBy = producer.producerId;
      }
      // The copy goes first, which fails if the takeover read the group from a deposed coordinator.
      producer.setOffsets(intent.toOffsets());
      intents.record(intent);
      return intent;
    }

    private void commit() throws IOException {
      Map<TopicPartition, Transactions.Span> written = producer.written();
      checkOnlyTheseAreOpen(written);
      List<Progress> progress =
          new ArrayList<>(LongStream.of(held).mapToObj(Progress::settled).toList());
      written.forEach((partition, span) -> {
        int number = partition.partition();
        progress.set(number, new Progress(held[number], span.records(), span.end(), 0));
      });
      Intent intent = announce(progress);
      producer.commit();
      var readBack = new ReadBack(readingClient, places);
      checkCommitted(intent, written.keySet(), readBack);
      written.forEach((partition, span) -> held[partition.partition()] += span.records());
      producer.raiseEpoch();
      // Between transactions, since a trial may be throttled for longer than one may last.
      var largest = largest(written);
      readBack.tryOut(batchLimit, largest.getKey(), largest.getValue());
      open = false;
      committedBatches += openBatches;
      openBatches = 0;
      mostBatches = Math.max(mostBatches, committedBatches);
    }

    private static Map.Entry<TopicPartition, Transactions.Span> largest(
        Map<TopicPartition, Transactions.Span> written) {
      return Collections.max(written.entrySet(), comparingLong(it -> it.getValue().bytes()));
    }

    /** A commit takes in all that its producer id has open in a partition. */
    private void checkOnlyTheseAreOpen(Map<TopicPartition, Transactions.Span> written)
        throws IOException {
      var states = topics.producer(producer.producerId, written.keySet());
      for (var each : written.entrySet()) {
        ProducerState state = states.get(each.getKey());
        long start = state == null ? -1 : state.currentTransactionStartOffset().orElse(-1);
        long first = each.getValue().first();
        long floor =
            topics.opensTransactionsWithABatch()
                ? requireNonNull(floors.get(each.getKey()))
                : first;
        if (start > first || start < floor) {
          throw torn(each.getKey());
        }
      }
    }

    /** A coordinator may report a commit that some partitions never get. */
    private void checkCommitted(Intent intent, Set<TopicPartition> partitions, ReadBack readBack)
        throws IOException {
      Map<TopicPartition, ProducerTrail> trails = new HashMap<>();
      partitions.forEach(
          it -> trails.put(it, new ProducerTrail(intent, it.partition(), producer.producerId)));
      readBack.read(
          Map.copyOf(trails),
          unread -> {
            Set<TopicPartition> committed = new HashSet<>();
            for (TopicPartition partition : unread) {
              switch (fate(intent, partition)) {
                case COMMITTED -> committed.add(partition);
                case ABORTED -> throw torn(partition);
                case UNKNOWN -> {}
              }
            }
            trails.keySet().removeAll(committed);
            return committed;
          });
      for (var each : trails.entrySet()) {
        // A hole may have held an abort, but Kafka removes that only after the records that it
        // ended.
        if (!each.getValue().showsCommit()
            && !(each.getValue().unsure()
                && fate(intent, each.getKey()) == ReadBack.Fate.COMMITTED)) {
          throw torn(each.getKey());
        }
      }
    }

    private ReadBack.Fate fate(Intent intent, TopicPartition partition) throws IOException {
      long last = intent.partitions().get(partition.partition()).offset() - 1;
      return new ReadBack(brokerClient, places).fate(partition, producer.producerId, last);
    }

    private IOException torn(TopicPartition partition) {
      return new IOException("the transaction of %s did not commit in %s".formatted(id, partition));
    }
  }

  @Override
  public void close() {
    brokerClient.close();
    readingClient.close();
  }
}
