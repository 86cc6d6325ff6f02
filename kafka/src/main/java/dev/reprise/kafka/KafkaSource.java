package dev.reprise.kafka;

import static org.apache.kafka.common.requests.ListOffsetsRequest.EARLIEST_TIMESTAMP;
import static org.apache.kafka.common.requests.ListOffsetsRequest.LATEST_TIMESTAMP;

import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.Source;
import dev.reprise.kafka.Leaders.Offset;
import java.io.IOException;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Some topics. A cursor is the next offset, with a {@link CursorNote}. A {@link GroupWriter} tells
 * the consumer group of commits for others' sake: the pipeline's positions are in its manifest.
 */
final class KafkaSource implements Source, PartitionReader.Owner {
  private static final Logger LOG = LoggerFactory.getLogger(KafkaSource.class);
  private static final long SURVEY_NANOS = 1_000_000_000;

  static final List<String> OPTIONS =
      List.of(
          "start",
          "follow",
          "place",
          "group",
          "isolation.level",
          "auto.offset.reset",
          "fetch.max.bytes",
          "fetch.max.wait.ms",
          "max.partition.fetch.bytes");

  private final DecompressionBudget decompression =
      new DecompressionBudget(BufferSupplier.create());
  private final Settings settings;
  private final boolean bounded;
  private final boolean tellsPlaces;
  private final boolean resets;
  private final boolean skipsLosses;
  private final IsolationLevel isolation;
  private final String group;
  private final BrokerFetcher fetcher;
  private final Topics topics;
  private final Leaders leaders;
  private final Map<TopicPartition, Uuid> opened = new HashMap<>();
  private final Map<TopicPartition, SkippedOffsets> skipped = new LinkedHashMap<>();
  private Map<TopicPartition, Topics.Place> places;
  private @Nullable KafkaFuture<Map<TopicPartition, Topics.Place>> survey;
  private long surveyedAt = System.nanoTime();

  KafkaSource(Address address) throws IOException {
    settings = new Settings(address, OPTIONS);
    bounded = settings.choice("follow", "true", "false").equals("false");
    tellsPlaces = settings.choice("place", "none", "header").equals("header");
    resets = settings.choice("auto.offset.reset", "none", "earliest").equals("earliest");
    // A new group needs the option to begin at all, so there it is no consent to later losses.
    skipsLosses = resets && !settings.option("start", "earliest").equals("group");
    String level = settings.choice("isolation.level", "read_committed", "read_uncommitted");
    isolation = IsolationLevel.valueOf(level.toUpperCase(Locale.ROOT));
    group = group(settings, address);
    fetcher = new BrokerFetcher(settings, isolation);
    topics = new Topics(settings);
    leaders = new Leaders(settings, topics);
    try {
      places = topics.await(topics.partitions());
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  static String group(Settings settings, Address address) {
    return settings.option("group", "reprise-" + address.pipeline() + "-" + address.name());
  }

  @Override
  public boolean tellsPlaces() {
    return tellsPlaces;
  }

  @Override
  public boolean bounded() {
    return bounded;
  }

  @Override
  public List<Partition> plan() throws IOException {
    // Not the last stable offsets, which another producer's open transaction holds back.
    Map<TopicPartition, Offset> ends = leaders.offsets(places, LATEST_TIMESTAMP);
    Map<TopicPartition, Offset> starts = new HashMap<>(ends);
    String start = settings.option("start", "earliest");
    switch (start) {
      case "latest" -> {}
      case "earliest", "group" -> {
        leaders
            .offsets(places, EARLIEST_TIMESTAMP)
            .forEach((partition, first) -> starts.put(partition, new Offset(first.offset(), -1)));
        if (start.equals("group")) {
          offsetsOfGroup()
              .forEach((partition, at) ->
                  starts.merge(
                      partition,
                      at,
                      (first, _) -> resets && at.offset() < first.offset() ? first : at));
        }
      }
      default -> starts.putAll(leaders.offsets(places, millis(start)));
    }
    List<Partition> partitions = new ArrayList<>();
    places.forEach((partition, place) -> {
      Offset from = Objects.requireNonNull(starts.get(partition));
      var note = new CursorNote(place.topicId().toString(), from.leaderEpoch(), false);
      long end = Objects.requireNonNull(ends.get(partition)).offset();
      partitions.add(new Partition(partition.toString(), note.at(from.offset()), end));
    });
    return partitions;
  }

  private Map<TopicPartition, Offset> offsetsOfGroup() throws IOException {
    Map<TopicPartition, Offset> offsets = new HashMap<>();
    topics
        .stableOffsetsOf(group, places.keySet())
        .forEach((partition, at) ->
            offsets.put(partition, new Offset(at.offset(), at.leaderEpoch().orElse(-1))));
    if (offsets.isEmpty() && !resets) {
      throw new IllegalArgumentException(
          "start=group, but the group %s has no offsets in %s".formatted(group, settings.topics));
    }
    return offsets;
  }

  /** Kafka gives negative times other meanings. */
  private static long millis(String time) {
    try {
      return Math.max(0, Instant.parse(time).toEpochMilli());
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "start takes earliest, latest, group, or a time such as 2027-01-05T03:00:00Z", e);
    }
  }

  @Override
  public Optional<String> holdUp() {
    return fetcher.holdUp(System.nanoTime()).or(this::skippedNotice);
  }

  /** Its first words rank it below other problems: see {@link Source#holdUp}. */
  private Optional<String> skippedNotice() {
    return skipped.entrySet().stream()
        .findFirst()
        .map(it ->
            "the input went on without records that Kafka had lost, from offset %d to %d of %s%s. Upgrade the pipeline without auto.offset.reset to clear this, and to stop at the next loss"
                .formatted(
                    it.getValue().first(),
                    it.getValue().last(),
                    it.getKey(),
                    skipped.size() > 1 ? " and in other partitions" : ""));
  }

  @Override
  public @Nullable SkippedOffsets skipped(TopicPartition partition) {
    return skipped.get(partition);
  }

  @Override
  public List<String> discover() throws IOException {
    survey(System.nanoTime());
    return places.keySet().stream().map(TopicPartition::toString).toList();
  }

  /** Asks for the partitions and their leaders once a second, and never waits for the answer. */
  private void survey(long now) throws IOException {
    if (survey != null && survey.isDone()) {
      places = topics.await(survey);
      survey = null;
      for (var each : opened.entrySet()) {
        checkSameTopic(each.getKey(), each.getValue().toString());
      }
    }
    leaders.poll(places, opened.keySet(), now);
    if (survey == null && now - surveyedAt >= SURVEY_NANOS) {
      surveyedAt = now;
      survey = topics.partitions();
    }
  }

  @Override
  public DecompressionBudget decompression() {
    return decompression;
  }

  @Override
  public void poll(boolean wait, long now) throws IOException {
    survey(now);
    fetcher.poll(leaders, wait, now);
  }

  @Override
  public long afterLoss(TopicPartition partition, long offset) throws IOException {
    long first =
        topics
            .offsets(List.of(partition), OffsetSpec.earliest(), isolation)
            .getOrDefault(partition, 0L);
    if (offset >= first) {
      throw new IOException(
          "%s now ends before offset %d, where the pipeline is: Kafka has lost records"
              .formatted(partition, offset));
    }
    skip(
        partition,
        new SkippedOffsets(offset, first - 1),
        "Kafka has deleted offsets %d to %d of %s, which were not yet read"
            .formatted(offset, first - 1, partition));
    return first;
  }

  @Override
  public void afterTruncation(TopicPartition partition, long cutAt, long offset)
      throws IOException {
    skip(
        partition,
        new SkippedOffsets(cutAt, offset - 1),
        "Kafka has lost records that were read from %s, as after an unclean election. Those now at offsets %d to %d are others"
            .formatted(partition, cutAt, offset - 1));
  }

  private void skip(TopicPartition partition, SkippedOffsets offsets, String loss)
      throws IOException {
    if (!skipsLosses) {
      throw new IOException(
          loss
              + ". To go on without them, upgrade the pipeline with auto.offset.reset=earliest in"
              + " this input's URL, and without start=group");
    }
    skipped.merge(partition, offsets, SkippedOffsets::and);
    LOG.warn("{}. Going on without them", loss);
  }

  @Override
  public Reader open(Partition named, Cursor from) throws IOException {
    TopicPartition partition = parse(named.name());
    Uuid id = checkSameTopic(partition, CursorNote.of(from).topicId());
    SkippedOffsets earlier = SkippedOffsets.of(from);
    if (earlier != null && skipsLosses) {
      skipped.put(partition, earlier);
    }
    long stop = bounded ? named.end() : Long.MAX_VALUE;
    var reader = new PartitionReader(this, fetcher.fetchBuffer, partition, id, from, stop);
    fetcher.add(reader);
    opened.put(partition, id);
    return reader;
  }

  static TopicPartition parse(String name) {
    int dash = name.lastIndexOf('-');
    return new TopicPartition(name.substring(0, dash), Integer.parseInt(name.substring(dash + 1)));
  }

  private Uuid checkSameTopic(TopicPartition partition, String knownId) throws IOException {
    Topics.Place place = places.get(partition);
    if (place == null || !isOf(knownId, place)) {
      throw new IOException(
          "%s is not the partition that the pipeline read: its topic was deleted and made again, or this is another cluster. Submit a new pipeline"
              .formatted(partition));
    }
    return place.topicId();
  }

  static boolean isOf(String topicId, Topics.@Nullable Place place) {
    return place != null && (topicId.isEmpty() || topicId.equals(place.topicId().toString()));
  }

  @Override
  public void close() {
    try (leaders;
        fetcher) {
      topics.close();
    }
  }
}
