package dev.reprise.kafka;

import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Some topics. A cursor is the next offset, and its note is the topic's id. The consumer group is
 * told of commits only so that lag can be watched: the pipeline's positions are in its manifest.
 */
final class KafkaSource implements Source {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
  private static final long SURVEY_NANOS = 1_000_000_000;

  private final Settings settings;
  private final boolean bounded;
  private final String group;
  private final Topics topics;
  private final List<PartitionReader> readers = new ArrayList<>();
  private Map<TopicPartition, String> topicIds;
  private @Nullable KafkaFuture<Map<TopicPartition, String>> survey;
  private long surveyedAt = System.nanoTime();
  private @Nullable Fetcher fetcher;
  private KafkaFuture<Void> toldGroup = KafkaFuture.completedFuture(null);

  KafkaSource(Address address) throws IOException {
    settings = new Settings(address, List.of("start", "follow", "group"));
    String follow = settings.option("follow", "true");
    if (!follow.matches("true|false")) {
      throw new IllegalArgumentException("follow takes true or false");
    }
    bounded = follow.equals("false");
    group = settings.option("group", "reprise-" + address.pipeline() + "-" + address.name());
    topics = new Topics(settings);
    try {
      topicIds = topics.await(topics.partitions());
    } catch (IOException e) {
      topics.close();
      throw e;
    }
  }

  @Override
  public boolean bounded() {
    return bounded;
  }

  @Override
  public List<Partition> plan() throws IOException {
    new Fetcher(settings).close(); // Refuses a bad setting now, rather than in every attempt.
    String isolation = settings.setting("isolation.level", "read_committed");
    Collection<TopicPartition> all = topicIds.keySet();
    Map<TopicPartition, Long> ends =
        topics.offsets(
            all, OffsetSpec.latest(), IsolationLevel.valueOf(isolation.toUpperCase(Locale.ROOT)));
    Map<TopicPartition, Long> starts = new HashMap<>(ends);
    String start = settings.option("start", "earliest");
    switch (start) {
      case "latest" -> {}
      case "earliest", "group" -> {
        starts.putAll(topics.offsets(all, OffsetSpec.earliest(), READ_UNCOMMITTED));
        if (start.equals("group")) {
          starts.putAll(offsetsOfGroup());
        }
      }
      default -> starts.putAll(topics.offsets(all, at(start), READ_UNCOMMITTED));
    }
    List<Partition> partitions = new ArrayList<>();
    topicIds.forEach((partition, id) ->
        partitions.add(
            new Partition(
                partition.toString(),
                new Cursor(Objects.requireNonNull(starts.get(partition)), id),
                Objects.requireNonNull(ends.get(partition)))));
    return partitions;
  }

  private Map<TopicPartition, Long> offsetsOfGroup() throws IOException {
    Map<TopicPartition, Long> offsets = topics.offsetsOf(group);
    if (topicIds.keySet().stream().noneMatch(offsets::containsKey)) {
      throw new IllegalArgumentException(
          "start=group, but the group %s has no offsets in %s".formatted(group, settings.topics));
    }
    return offsets;
  }

  private static OffsetSpec at(String time) {
    try {
      return OffsetSpec.forTimestamp(Instant.parse(time).toEpochMilli());
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "start takes earliest, latest, group, or a time such as 2027-01-05T03:00:00Z", e);
    }
  }

  @Override
  public List<String> discover() throws IOException {
    survey(System.nanoTime());
    return topicIds.keySet().stream().map(TopicPartition::toString).toList();
  }

  /** Asks for the partitions and their ends once a second, and never waits for the answers. */
  void survey(long now) throws IOException {
    if (survey != null && survey.isDone()) {
      topicIds = topics.await(survey);
      survey = null;
      for (PartitionReader reader : readers) {
        checkSameTopic(reader.partition, reader.cursor());
      }
    }
    if (survey == null && now - surveyedAt >= SURVEY_NANOS) {
      surveyedAt = now;
      survey = topics.partitions();
      // Up to the high watermark: records in an open transaction are still to come.
      var own = readers.stream().map(reader -> reader.partition).toList();
      var ends = topics.askOffsets(own, OffsetSpec.latest(), READ_UNCOMMITTED);
      for (PartitionReader reader : readers) {
        var _ =
            ends.partitionResult(reader.partition)
                .whenComplete((end, _) -> {
                  if (end != null) {
                    reader.endedAt(end.offset(), now);
                  }
                });
      }
    }
  }

  @Override
  public Reader open(Partition named, Cursor from) throws IOException {
    TopicPartition partition = parse(named.name());
    String id = checkSameTopic(partition, from);
    if (fetcher == null) {
      fetcher = new Fetcher(settings);
    }
    long end = bounded ? named.end() : Long.MAX_VALUE;
    var reader = new PartitionReader(this, fetcher, partition, new Cursor(from.offset(), id), end);
    fetcher.add(reader);
    readers.add(reader);
    return reader;
  }

  private static TopicPartition parse(String name) {
    int dash = name.lastIndexOf('-');
    return new TopicPartition(name.substring(0, dash), Integer.parseInt(name.substring(dash + 1)));
  }

  private String checkSameTopic(TopicPartition partition, Cursor at) throws IOException {
    String id = topicIds.get(partition);
    if (id == null || (!at.note().isEmpty() && !at.note().equals(id))) {
      throw new IOException(
          "%s is not the partition that the pipeline read: its topic was deleted and made again, or this is another cluster. Submit a new pipeline"
              .formatted(partition));
    }
    return id;
  }

  @Override
  public void committed(Map<String, Cursor> cursors) {
    Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
    cursors.forEach((name, at) -> offsets.put(parse(name), new OffsetAndMetadata(at.offset())));
    if (!offsets.isEmpty() && toldGroup.isDone()) {
      boolean warned = toldGroup.isCompletedExceptionally();
      toldGroup = topics.setOffsets(group, offsets);
      var _ =
          toldGroup.whenComplete((_, failure) -> {
            if (failure != null && !warned) {
              LOG.warn(
                  "Offsets were not committed to the consumer group, so it shows too much lag: {}",
                  Objects.requireNonNullElse(failure.getCause(), failure).getClass());
            }
          });
    }
  }

  @Override
  public void close() {
    try (topics) {
      if (fetcher != null) {
        fetcher.close();
      }
      toldGroup.get(1, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      LOG.debug("The last offsets did not reach the consumer group");
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
