package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.ColumnLimit;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.ReadableSink;
import dev.reprise.api.connect.RowSchema;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/** One topic. Each share of an epoch goes through the {@link Lane} of its number. */
final class KafkaSink implements ParallelSink, ReadableSink {
  static final String ID_HEADER = "reprise-id";

  /** Comes just before the id of a message with a key, if no transaction says whose that is. */
  static final String FAMILY_HEADER = "reprise-family";

  /**
   * Tells an offset that is an epoch from one that somebody has reset. After a space comes the time
   * of the epoch's commit, unless release 0.2.0 wrote it.
   */
  private static final String EPOCH = "epoch";

  /** The groups that note the last whole epoch, and where release 0.4.0 noted a fork's first. */
  private static final String DONE = "done";

  private static final String NEXT = "next";

  /** The producer's whole buffer. Left alone, it refuses 1 MiB whatever the topic takes. */
  private static final int MAX_REQUEST_BYTES = 32 << 20;

  /** Room for the headers of a batch and of its one record, and for that record's id. */
  private static final int FRAMING_BYTES = 256;

  private final Settings settings;
  private final String name;
  private final String topic;
  private final Lane.Options options;
  private final Topics topics;
  private final Map<Integer, Lane> lanes = new ConcurrentHashMap<>();
  private @Nullable Producer<byte[], byte[]> direct;
  private Lane.@Nullable Options fitted;

  /** An epoch that was seen to be whole in the topic, as all before it were; negative if unread. */
  private long done = -1;

  KafkaSink(Address address) {
    settings =
        new Settings(
            address, List.of("prefix", "batch.size", "compression.type", "transaction.timeout.ms"));
    if (settings.topics.size() > 1) {
      throw new IllegalArgumentException(address.name() + " can go to only one topic");
    }
    name = address.name();
    topic = settings.topics.getFirst();
    options = Lane.Options.of(settings);
    topics = new Topics(settings);
  }

  @Override
  public void check() throws IOException {
    topics.await(topics.partitions());
  }

  @Override
  public List<ColumnLimit> limits(@Nullable RowSchema schema) throws IOException {
    return mostBytes().stream()
        .map(it ->
            ColumnLimit.messageBytes(
                it - FRAMING_BYTES,
                options.compression().type().name,
                "its topic's max.message.bytes of " + it))
        .toList();
  }

  private Optional<Long> mostBytes() throws IOException {
    return topics.leastNumber(
        ConfigResource.Type.TOPIC, topic, TopicConfig.MAX_MESSAGE_BYTES_CONFIG);
  }

  @Override
  public Contents contents(@Nullable RowSchema schema) throws IOException {
    var partitions = topics.await(topics.partitions()).keySet();
    var starts = topics.offsets(partitions, OffsetSpec.earliest(), IsolationLevel.READ_UNCOMMITTED);
    var ends = topics.offsets(partitions, OffsetSpec.latest(), IsolationLevel.READ_UNCOMMITTED);
    return starts.equals(ends) ? Contents.NOTHING : Contents.OTHER_RECORDS;
  }

  /** Reads the whole topic. */
  @Override
  public boolean hasOtherWriters(String publisher) throws IOException {
    String own = "-" + Output.writerOf(publisher);
    return new TopicContents(settings, topics, options.transactionTimeout())
        .hasMessagesOfOthersThan(producers().of(lane -> lane.contains(own)));
  }

  private LaneProducers producers() {
    return new LaneProducers(topics, new TopicPartition(topic, 0));
  }

  @Override
  public boolean keysReplace() throws IOException {
    return topics
        .settings(ConfigResource.Type.TOPIC, topic, TopicConfig.CLEANUP_POLICY_CONFIG)
        .anyMatch(it -> it.contains(TopicConfig.CLEANUP_POLICY_COMPACT));
  }

  @Override
  public boolean countsWritersAsOutsiders() {
    return true;
  }

  @Override
  public Stakes readAll(@Nullable RowSchema schema, Holdings into) throws IOException {
    String family = into.family();
    List<String> lanes = family == null ? List.of() : marks().lanesOutside(family);
    Set<Long> strangers =
        lanes.isEmpty() ? Set.of() : producers().of(it -> lanes.stream().anyMatch(it::startsWith));
    return new Stakes(
        new TopicContents(settings, topics, options.transactionTimeout()).readInto(into, strangers),
        marks().ofEveryFamily(),
        false,
        false);
  }

  @Override
  public boolean has(Output output) throws IOException {
    if (done < 0 || output.epoch() <= done) {
      checked(output, NEXT);
      done = checked(output, DONE);
    }
    return output.epoch() <= done;
  }

  /** It only spares a successor from reading back, so a stale leader may lower it. */
  @Override
  public void published(Output output) throws IOException {
    note(output, DONE);
    done = output.epoch();
  }

  @Override
  public KafkaMarks marks() {
    return new KafkaMarks(
        topics, settings.option("prefix", "reprise"), new TopicPartition(topic, 0));
  }

  private void note(Output output, String group) throws IOException {
    var epoch =
        new OffsetAndMetadata(output.epoch(), EPOCH + " " + output.committed().toEpochMilli());
    topics.await(topics.setOffsets(id(output, group), Map.of(new TopicPartition(topic, 0), epoch)));
  }

  /** The epoch that a group notes, which must be the pipeline's own, or 0. */
  private long checked(Output output, String group) throws IOException {
    var stored = topics.offsetsOf(id(output, group)).get(new TopicPartition(topic, 0));
    if (stored == null || !stored.metadata().matches(EPOCH + "( \\d{1,18})?")) {
      return 0;
    }
    String millis = stored.metadata().substring(EPOCH.length()).strip();
    output
        .commits()
        .check(
            stored.offset(),
            millis.isEmpty() ? null : Instant.ofEpochMilli(Long.parseLong(millis)));
    return stored.offset();
  }

  @Override
  public void publishShares(Output output) throws IOException {
    var places = topics.await(topics.partitions());
    Lane.Options fitting = fittingOptions();
    List<Callable<Boolean>> work = new ArrayList<>();
    output.parts().stream()
        .collect(groupingBy(Part::share))
        .forEach((number, parts) ->
            work.add(() -> {
              lanes
                  .computeIfAbsent(
                      number, _ -> new Lane(settings, fitting, topics, id(output, "" + number)))
                  .publish(
                      new Output(
                          output.publisher(),
                          output.epoch(),
                          output.committed(),
                          parts,
                          output.commits()),
                      places);
              return true;
            }));
    try (var threads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform().daemon().factory())) {
      for (Future<Boolean> done : threads.invokeAll(work)) {
        done.get();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException e) {
      throw failed(e.getCause());
    }
  }

  /** A topic's limit on a message holds for a whole batch. */
  private synchronized Lane.Options fittingOptions() throws IOException {
    if (fitted == null) {
      fitted = mostBytes().map(options::withBatchesUnder).orElse(options);
    }
    return fitted;
  }

  private IOException failed(@Nullable Throwable cause) {
    String advice =
        cause instanceof RecordTooLargeException
            ? ", whose max.message.bytes must be above the largest record, and above the output's"
                + " batch.size"
            : "";
    return new IOException(
        "writing to %s at %s%s".formatted(topic, settings.brokers(), advice), cause);
  }

  private String id(Output output, String end) {
    return String.join("-", settings.option("prefix", "reprise"), output.publisher(), name, end);
  }

  @SuppressWarnings("NullAway") // Kafka takes a null key or value, and does not say so.
  private ProducerRecord<byte[], byte[]> record(
      String id, Message message, @Nullable String family) {
    Long timestamp = message.timestamp() < 0 ? null : message.timestamp();
    var record = new ProducerRecord<>(topic, null, timestamp, message.key(), message.value());
    for (Message.Header header : message.headers()) {
      record.headers().add(header.name(), header.value());
    }
    if (family != null && message.key() != null) {
      record.headers().add(FAMILY_HEADER, family.getBytes(UTF_8));
    }
    record.headers().add(ID_HEADER, id.getBytes(UTF_8));
    return record;
  }

  @Override
  public Writer writer() throws IOException {
    return directWriter(null);
  }

  @Override
  public Writer writer(String family) throws IOException {
    return directWriter(family);
  }

  private Writer directWriter(@Nullable String family) throws IOException {
    Producer<byte[], byte[]> producer =
        settings.producer(
            Map.of(
                "batch.size",
                fittingOptions().batchBytes(),
                "compression.type",
                options.compression().type().name,
                "max.request.size",
                MAX_REQUEST_BYTES,
                "max.block.ms",
                20_000));
    direct = producer;
    var failure = new AtomicReference<@Nullable Exception>();
    Callback answered = (_, thrown) -> failure.compareAndSet(null, thrown);
    return new Writer() {
      @Override
      public void accept(String id, Message message) throws IOException {
        var _ = producer.send(record(id, message, family), answered);
        check();
      }

      @Override
      public void flush() throws IOException {
        producer.flush();
        check();
      }

      private void check() throws IOException {
        if (failure.get() != null) {
          throw failed(failure.get());
        }
      }
    };
  }

  @Override
  public void close() {
    lanes.values().forEach(Lane::close);
    topics.close();
    if (direct != null) {
      direct.close(Duration.ZERO);
    }
  }
}
