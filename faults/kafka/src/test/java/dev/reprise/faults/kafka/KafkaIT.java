package dev.reprise.faults.kafka;

import static dev.reprise.faults.kafka.Rig.eventually;
import static dev.reprise.faults.kafka.Rig.items;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Address;
import dev.reprise.api.connect.CursorWriter;
import dev.reprise.api.connect.ParallelSink;
import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.faults.rig.Machine;
import dev.reprise.kafka.KafkaConnector;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.RemoveMembersFromConsumerGroupOptions;
import org.apache.kafka.clients.admin.ScramCredentialInfo;
import org.apache.kafka.clients.admin.ScramMechanism;
import org.apache.kafka.clients.admin.UserScramCredentialUpsertion;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.api.parallel.ResourceAccessMode;
import org.junit.jupiter.api.parallel.ResourceLock;

/** The connectors, through a node and a broker that are real processes. */
@Timeout(300)
@Execution(ExecutionMode.CONCURRENT)
class KafkaIT {
  private static final String UP = "processes";
  private static final Duration SHORT = Duration.ofMillis(200);

  @TempDir static Path dir;
  private static Rig rig;

  @BeforeAll
  static void start() throws Exception {
    rig = new Rig(dir);
  }

  @AfterAll
  static void stop() throws IOException {
    rig.close();
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void keysHeadersAndTombstonesPassThroughAndAnIdReplaysWithoutTheTopics() throws Exception {
    rig.topics("whole", 1);
    // Kafka deletes records that are stamped long ago, half a minute after a broker starts.
    long stamp = System.currentTimeMillis() - 3_600_000;
    for (String value : new String[] {"{\n\"n\":1}", null}) {
      var record = new ProducerRecord<>("whole-in", 0, stamp, "k\té", value);
      record.headers().add("trace", "t\n1".getBytes(UTF_8));
      rig.producer.send(record).get();
    }
    rig.submit("whole", "messages", "?follow=false", "");
    rig.client.await("whole");

    var out = rig.kafka.records("whole-out");
    assertThat(out)
        .hasSize(2)
        .allSatisfy(record -> {
          assertThat(record.key()).asString(UTF_8).isEqualTo("k\té");
          assertThat(record.headers().lastHeader("trace").value()).asString().isEqualTo("t\n1");
          assertThat(record.timestamp()).isEqualTo(stamp);
        });
    assertThat(out.get(0).value()).asString(UTF_8).endsWith("\"item\":{\"n\":1}}");
    assertThat(out.get(1).value()).isNull();

    rig.kafka.admin().deleteTopics(List.of("whole-in", "whole-out")).all().get();
    var cli = rig.cluster.cli();
    Path bundle = dir.resolve("whole.bundle");
    cli.run("fetch", "whole", "--output", Kafka.id(out.get(0)), "-o", bundle).orThrow();
    assertThat(cli.run("replay", bundle, "--print").orThrow().out()).contains("{\"n\":1}}");
    cli.run("audit", "whole").orThrow();
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void onlyCommittedRecordsAreReadAndTheGroupShowsNoLag() throws Exception {
    rig.topics("txn", 1);
    rig.submit("txn", "copy", "", "");
    try (var writer =
        rig.kafka.producer(Map.of("transactional.id", "txn-test", "compression.type", "lz4"))) {
      writer.initTransactions();
      for (int n = 0; n < 4; n++) {
        writer.beginTransaction();
        writer.send(new ProducerRecord<>("txn-in", items(n, n + 1).getFirst())).get();
        if (n % 2 == 0) {
          writer.commitTransaction();
        } else {
          writer.abortTransaction();
        }
      }
    }
    // Each transaction takes an offset for its record, and one for its marker.
    eventually(() -> offsetOf("reprise-txn-in", "txn-in") == 8);
    assertThat(rig.awaitOutput("txn", 2)).containsExactly("{\"n\":0}", "{\"n\":2}");
    rig.client.cancel("txn");
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aBadMessageIsSetAsideByItsOffsetAndTheRestBecomeAvro() throws Exception {
    rig.topics("bad", 1);
    rig.kafka.create("bad-dead", 1);
    rig.send("bad", 0, 1, 2);
    rig.producer.send(new ProducerRecord<>("bad-in", "{\"n\":")).get();
    rig.send("bad", 0, 2, 3);
    rig.submit("bad", "avro", "?follow=false", "");
    eventually(() -> rig.client.status("bad").crash() != null);

    rig.client.setAside(
        "bad",
        Map.of("dead-letters", rig.broker.url("bad-dead")),
        crash -> assertThat(crash.event()).contains("offset 1"));
    rig.client.await("bad");

    assertThat(rig.kafka.records("bad-out"))
        .extracting(record -> record.value())
        .containsExactly(new byte[] {2}, new byte[] {4});
    assertThat(rig.values("bad-dead")).singleElement().asString().contains("\"position\":1,");
    rig.cluster.cli().run("audit", "bad").orThrow();
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void anUpgradeCarriesOnAndGoingBackPublishesAgain() throws Exception {
    rig.topics("again", 1);
    rig.send("again", 0, 0, 2);
    rig.submit("again", "copy", "", "");
    rig.awaitOutput("again", 2);
    var cli = rig.cluster.cli();
    String bounded = "in=" + rig.broker.url("again-in?follow=false");
    assertThat(cli.run("upgrade", "again", "--in", bounded).err()).contains("can't carry on");
    cli.run("upgrade", "again", "--parallelism", 3).orThrow();
    rig.send("again", 0, 2, 3);
    assertThat(rig.awaitOutput("again", 3)).isEqualTo(items(0, 3));

    cli.run("upgrade", "again", "--from-epoch", 1, "--republish").orThrow();
    assertThat(rig.awaitOutput("again", 6)).hasSize(6).endsWith(items(0, 3).toArray(String[]::new));
    rig.client.cancel("again");
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void tangledTransactionsAreReadAndKeysArePlacedAsKafkasOwnClientsDo() throws Exception {
    rig.kafka.create("knot-in", 5);
    rig.kafka.create("knot-out", 5);
    List<Producer<String, String>> writers = new ArrayList<>();
    for (String codec : List.of("none", "gzip", "snappy")) {
      writers.add(rig.kafka.producer(Map.of("transactional.id", codec, "compression.type", codec)));
      writers.getLast().initTransactions();
      writers.getLast().beginTransaction();
    }
    var random = new Random(1);
    for (String item : items(0, 300)) {
      var writer = writers.get(random.nextInt(writers.size()));
      var record = new ProducerRecord<>("knot-in", "k" + random.nextInt(20), item);
      record.headers().add("trace", item.getBytes(UTF_8));
      var _ = writer.send(record);
      writer.flush();
      if (random.nextInt(20) == 0) {
        if (random.nextBoolean()) {
          writer.commitTransaction();
        } else {
          writer.abortTransaction();
        }
        writer.beginTransaction();
      }
    }
    writers.forEach(Producer::abortTransaction);
    writers.forEach(Producer::close);
    for (String codec : List.of("none", "gzip", "snappy")) {
      try (var next = rig.kafka.producer(Map.of("transactional.id", codec))) {
        next.initTransactions(); // Waits for the last markers.
      }
    }
    rig.submit("knot", "messages", "?follow=false&max.partition.fetch.bytes=500&rate=500", "");
    rig.client.await("knot");

    assertThat(byKey("knot-out")).hasSizeGreaterThan(10).isEqualTo(byKey("knot-in"));
  }

  /** Each key's partitions, traces and timestamps, in order. */
  private static Map<String, List<String>> byKey(String topic) {
    Map<String, List<String>> keys = new TreeMap<>();
    for (var record : rig.kafka.records(topic)) {
      String trace = new String(record.headers().lastHeader("trace").value(), UTF_8);
      keys.computeIfAbsent(new String(record.key(), UTF_8), _ -> new ArrayList<>())
          .add(record.partition() + trace + record.timestamp());
    }
    return keys;
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aLeaderThatWakesAfterItsSuccessorHasEndedLeavesTheGroupAlone() throws Exception {
    rig.topics("woken", 1);
    var address = rig.address("woken-in", Map.of("group", "woken"), "in");
    CursorWriter.Leadership lost =
        () -> {
          throw new IOException("replaced");
        };
    try (var paused = new KafkaConnector().cursorWriter(address)) {
      paused.committed(Map.of("woken-in-0", new Cursor(3, "")), () -> {});
      assertThat(offsetOf("woken", "woken-in")).isEqualTo(3);
      Rig.settle(address, Map.of("woken-in-0", new Cursor(9, "")));
      // It first sends the offsets as the member that it was, just as a delayed request would.
      assertThatThrownBy(() -> paused.committed(Map.of("woken-in-0", new Cursor(5, "")), lost))
          .hasMessage("replaced");
    }
    assertThat(offsetOf("woken", "woken-in")).isEqualTo(9);
    var group = rig.kafka.admin().describeConsumerGroups(List.of("woken")).all().get().get("woken");
    assertThat(group.members()).isEmpty();
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void onlyTheCurrentLeaderSettlesAPipelineThatHasGoneBack() throws Exception {
    record GoneBack(boolean deposed) implements CursorWriter.Leadership {
      @Override
      public void check() throws IOException {
        if (deposed) {
          throw new IOException("replaced");
        }
      }

      @Override
      public boolean mayHaveGoneBack() {
        return true;
      }
    }
    rig.topics("back", 1);
    var address = rig.address("back-in", Map.of("group", "back"), "in");
    for (int stale : new int[] {5, 12}) {
      try (var paused = new KafkaConnector().cursorWriter(address)) {
        paused.committed(Map.of("back-in-0", new Cursor(3, "")), () -> {});
        Rig.settle(address, Map.of("back-in-0", new Cursor(9, "")));
        var cursors = Map.of("back-in-0", new Cursor(stale, ""));
        assertThatThrownBy(() -> paused.settle(cursors, new GoneBack(true))).hasMessage("replaced");
      }
      assertThat(offsetOf("back", "back-in")).isEqualTo(9);
    }
    try (var current = new KafkaConnector().cursorWriter(address)) {
      current.settle(Map.of("back-in-0", new Cursor(4, "")), new GoneBack(false));
    }
    assertThat(offsetOf("back", "back-in")).isEqualTo(4);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void twoInputsCanShareAGroup() throws Exception {
    rig.topics("pair", 1);
    var connector = new KafkaConnector();
    var group = Map.of("group", "pair");
    try (var one = connector.cursorWriter(rig.address("pair-in", group, "a"));
        var other = connector.cursorWriter(rig.address("pair-out", group, "b"))) {
      for (int offset = 1; offset <= 3; offset++) {
        one.committed(Map.of("pair-in-0", new Cursor(offset, "")), () -> {});
        other.committed(Map.of("pair-out-0", new Cursor(offset, "")), () -> {});
      }
    }
    assertThat(offsetOf("pair", "pair-in")).isEqualTo(3);
    assertThat(offsetOf("pair", "pair-out")).isEqualTo(3);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aQuietInputKeepsItsGroup() throws Exception {
    rig.topics("hushed", 1);
    try (var writer =
        new KafkaConnector()
            .cursorWriter(rig.address("hushed-in", Map.of("group", "hushed"), "in"))) {
      var joins = new Semaphore(0);
      writer.committed(Map.of("hushed-in-0", new Cursor(3, "")), joins::release);
      var admin = rig.kafka.admin();
      // This stands for the end of the member's session.
      admin
          .removeMembersFromConsumerGroup("hushed", new RemoveMembersFromConsumerGroupOptions())
          .all()
          .get();
      joins.acquire(2);
      assertThat(
              admin.describeConsumerGroups(List.of("hushed")).all().get().get("hushed").members())
          .hasSize(1);
    }
    assertThat(offsetOf("hushed", "hushed-in")).isEqualTo(3);
  }

  private static long offsetOf(String group, String topic) {
    var offsets = rig.kafka.admin().listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata();
    var at = offsets.toCompletionStage().toCompletableFuture().join().get(partition(topic));
    return at == null ? -1 : at.offset();
  }

  private static TopicPartition partition(String topic) {
    return new TopicPartition(topic, 0);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aPipelineStartsAtATimeOrWhereAGroupIs() throws Exception {
    rig.kafka.create("start", 2);
    long now = System.currentTimeMillis();
    for (int n = 0; n < 10; n++) {
      var record = new ProducerRecord<>("start", 0, now + n, "", items(n, n + 1).getFirst());
      rig.producer.send(record).get();
    }
    var seven = Map.of(partition("start"), new OffsetAndMetadata(7));
    rig.kafka.admin().alterConsumerGroupOffsets("old", seven).all().get();

    var starts = Map.of(4, "" + Instant.ofEpochMilli(now + 4), 7, "group&group=old");
    for (var start : starts.entrySet()) {
      String name = "start" + start.getKey();
      rig.kafka.create(name, 1);
      String in = rig.broker.url("start") + "?follow=false&start=" + start.getValue();
      rig.submit(name, "copy", in, rig.broker.url(name), SHORT);
      rig.client.await(name);
      assertThat(rig.values(name)).isEqualTo(items(start.getKey(), 10));
    }
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void anOpenTransactionMovesNeitherTheStartNorTheEndNorTheGroupsOffsets() throws Exception {
    rig.topics("open", 1);
    var one = Map.of(partition("open-in"), new OffsetAndMetadata(1));
    rig.kafka.admin().alterConsumerGroupOffsets("open", one).all().get();
    try (var writer =
        rig.kafka.producer(
            Map.of("transactional.id", "open-test", "transaction.timeout.ms", 300_000))) {
      writer.initTransactions();
      writer.beginTransaction();
      writer.send(new ProducerRecord<>("open-in", items(0, 1).getFirst())).get();
      rig.send("open", 0, 1, 5);
      for (String start : List.of("latest", "2999-01-01T00:00:00Z")) {
        Source.Partition planned = plan("open-in", Map.of("start", start));
        assertThat(planned.start().offset()).isEqualTo(5);
        assertThat(planned.end()).isEqualTo(5);
        assertThat(planned.start().note()).as("it has a leader epoch").contains(" 0 ");
      }
      writer.sendOffsetsToTransaction(
          Map.of(partition("open-in"), new OffsetAndMetadata(3)), groupCalled("open"));
      var planning = new FutureTask<>(() -> planFromGroup("open-in", "open"));
      rig.submit("open", "copy", "?follow=false", "");
      // Planning sleeps once it has seen that the transaction is open.
      Thread planner = Thread.ofPlatform().daemon().start(planning);
      eventually(() -> planner.getState() == Thread.State.TIMED_WAITING || planning.isDone());
      writer.commitTransaction();
      assertThat(planning.get().start().offset()).isEqualTo(3);
    }
    rig.client.await("open");
    assertThat(rig.values("open-out")).isEqualTo(items(0, 5));
  }

  @SuppressWarnings("removal") // Nothing else makes one without joining the group.
  private static ConsumerGroupMetadata groupCalled(String name) {
    return new ConsumerGroupMetadata(name);
  }

  /** A plan may give up on an open transaction, but only after it has waited 15 s. */
  private static Source.Partition planFromGroup(String topic, String group) {
    while (true) {
      long start = System.nanoTime();
      try {
        return plan(topic, Map.of("start", "group", "group", group));
      } catch (IOException refusal) {
        assertThat(refusal).hasMessageContaining("a transaction that is still open");
        assertThat(Duration.ofNanos(System.nanoTime() - start))
            .isGreaterThan(Duration.ofSeconds(15));
      }
    }
  }

  private static Source.Partition plan(String topic, Map<String, String> options)
      throws IOException {
    var address = rig.address(topic, options, "in");
    try (Source source = new KafkaConnector().source(address)) {
      return source.plan().getFirst();
    }
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void theGroupIsGivenAJobsLastCommit() throws Exception {
    rig.topics("last", 1);
    rig.send("last", 0, 0, 5);
    var none = Map.of(partition("last-in"), new OffsetAndMetadata(0));
    rig.kafka.admin().alterConsumerGroupOffsets("last", none).all().get();
    String in = rig.broker.url("last-in") + "?follow=false&group=last";
    rig.submit("last", "copy", in, rig.broker.url("last-out"), Duration.ofHours(1));
    rig.client.await("last");
    assertThat(offsetOf("last", "last-in")).isEqualTo(5);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void settlingMovesAGroupOnlyOnAndFailsIfKafkaRefusesOrIsAway() throws Exception {
    rig.topics("settled", 1);
    rig.send("settled", 0, 0, 9);
    var options = Map.of("group", "settled");
    var address = rig.address("settled-in", options, "in");
    Rig.settle(address, Map.of("settled-in-0", new Cursor(5, "")));
    assertThat(offsetOf("settled", "settled-in")).isEqualTo(5);
    Rig.settle(address, Map.of("settled-in-0", new Cursor(3, "")));
    var parent = new Address(address.place(), options, "parent", "in");
    Rig.settle(parent, Map.of("settled-in-0", new Cursor(3, "")));
    Rig.settle(address, Map.of("settled-in-0", new Cursor(7, "another-topics-id")));
    assertThat(offsetOf("settled", "settled-in")).isEqualTo(5);

    var later = Map.of("settled-in-0", new Cursor(9, ""));
    Map<String, Object> config =
        Map.of(
            "bootstrap.servers",
            rig.broker.address(),
            "group.id",
            "settled",
            "enable.auto.commit",
            false);
    try (var member =
        new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
      member.subscribe(List.of("settled-in"));
      eventually(() -> !member.poll(SHORT).isEmpty());
      assertThatThrownBy(() -> Rig.settle(address, later)).hasMessageContaining("other consumers");
      assertThat(offsetOf("settled", "settled-in")).as("a group with members").isEqualTo(5);
    }
    eventually(() -> catchIOException(() -> Rig.settle(address, later)) == null);
    assertThat(offsetOf("settled", "settled-in")).isEqualTo(9);
    Rig.settle(rig.address("deleted", options, "in"), later);

    try (var silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      var brief = Map.of("request.timeout.ms", "200", "default.api.timeout.ms", "200");
      var away =
          new Address("127.0.0.1:" + silent.getLocalPort() + "/settled-in", brief, "test", "in");
      assertThatThrownBy(() -> Rig.settle(away, later)).hasMessageContaining("did not answer");
    }
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void newPartitionsAreReadAndEmptyOnesHoldNoWindowBack() throws Exception {
    rig.topics("grow", 3);
    rig.send("grow", 0, 0, 15);
    rig.submit("grow", "count", "?idle=200ms", "");
    assertThat(rig.awaitOutput("grow", 1)).containsExactly("{\"end\":10,\"items\":10}");

    rig.kafka.grow("grow-in", 4);
    try (var writer = rig.kafka.producer(Map.of("linger.ms", 100))) {
      for (String item : items(15, 25)) {
        var _ = writer.send(new ProducerRecord<>("grow-in", 3, null, item));
      }
    }
    assertThat(rig.awaitOutput("grow", 2)).last().isEqualTo("{\"end\":20,\"items\":10}");
    rig.client.stop("grow"); // Unlike a cancel, it waits for the captures.
    rig.cluster.cli().run("audit", "grow").orThrow();
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void recordsThatKafkaDropsUnreadStopThePipeline() throws Exception {
    rig.topics("lost", 1);
    rig.send("lost", 0, 0, 5);
    rig.submit("lost", "copy", "?rate=1&max.partition.fetch.bytes=1", "");
    rig.kafka.admin().deleteTopics(List.of("lost-in")).all().get();
    rig.awaitProblem("lost", "has no topic lost-in");
    rig.kafka.create("lost-in", 1);
    rig.awaitProblem("lost", "deleted and made again");
    rig.client.cancel("lost");

    rig.topics("cut", 1);
    rig.producer.send(new ProducerRecord<>("cut-in", "not JSON")).get();
    rig.submit("cut", "copy", "", "");
    rig.awaitProblem("cut", "expected an object");
    var first = Map.of(partition("cut-in"), RecordsToDelete.beforeOffset(1));
    rig.kafka.admin().deleteRecords(first).all().get();
    rig.awaitProblem("cut", "has deleted offsets 0 to 0 of cut-in-0");
    rig.client.cancel("cut");
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aResetForANewGroupExcusesNoLaterLoss() throws Exception {
    String place = topicThatHasLostTwo("grouped");
    var options = Map.of("start", "group", "group", "grouped", "auto.offset.reset", "earliest");
    assertThatThrownBy(() -> new Tail(place, options, Cursor.START))
        .hasMessageContainingAll("has deleted offsets 0 to 1", "without start=group");

    var expired = Map.of(partition("grouped-in"), new OffsetAndMetadata(1));
    rig.kafka.admin().alterConsumerGroupOffsets("grouped", expired).all().get();
    try (var source = new KafkaConnector().source(rig.address("grouped-in", options, "in"))) {
      assertThat(source.plan().getFirst().start().offset()).isEqualTo(2);
    }
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aLossThatWasSkippedIsNamedUntilTheOptionGoes() throws Exception {
    String place = topicThatHasLostTwo("skipped");
    var skipping = Map.of("auto.offset.reset", "earliest");
    var first = new Tail(place, skipping, Cursor.START);
    assertThat(first.offsets).containsExactly(2L);
    assertThat(first.holdUp)
        .get()
        .asString()
        .startsWith("the input went on")
        .contains("0 to 1 of skipped-in-0");
    assertThat(new Tail(place, skipping, first.end).holdUp).isEqualTo(first.holdUp);

    var strict = new Tail(place, Map.of(), first.end);
    assertThat(strict.holdUp).isEmpty();
    assertThat(new Tail(place, skipping, strict.end).holdUp).isEmpty();
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void statusCountsTheTombstonesThatAFormatPassesOver() throws Exception {
    rig.topics("deleted", 1);
    for (String key : List.of("a", "b")) {
      rig.producer.send(new ProducerRecord<>("deleted-in", key, null)).get();
    }
    rig.submit("deleted", "copy", "", "");
    Rig.eventually(() ->
        rig.cluster
            .cli()
            .run("status", "deleted")
            .out()
            .matches("(?s).*skipped-tombstones\\W+2\\b.*"));
    rig.client.cancel("deleted");
  }

  private static String topicThatHasLostTwo(String name) throws Exception {
    rig.topics(name, 1);
    rig.send(name, 0, 0, 3);
    var lost = Map.of(partition(name + "-in"), RecordsToDelete.beforeOffset(2));
    rig.kafka.admin().deleteRecords(lost).all().get();
    return rig.broker.address() + "/" + name + "-in";
  }

  @Test
  @ResourceLock(UP)
  void aLogThatWasCutAndHasGrownPastTheCursorIsNotReadOn() throws Exception {
    String place = rig.broker.address() + "/regrown-in";
    rig.topics("regrown", 1);
    rig.send("regrown", 0, 0, 2);
    Cursor kept = new Tail(place, Map.of(), Cursor.START).end;
    rig.restartBroker();
    rig.send("regrown", 0, 2, 6);
    assertThat(new Tail(place, Map.of(), kept).offsets).containsExactly(2L, 3L, 4L, 5L);

    // As if the old leader had given two more records, which the new one never had.
    var ahead = new Cursor(4, kept.note());
    assertThatThrownBy(() -> new Tail(place, Map.of(), ahead))
        .hasMessageContainingAll("lost records that were read from regrown-in-0", "2 to 3");
    assertThat(new Tail(place, Map.of("auto.offset.reset", "earliest"), ahead).offsets)
        .containsExactly(4L, 5L);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void atLeastOnceSendsWhateverTheTopicTakes() throws Exception {
    var topic = new NewTopic("large", 1, (short) 1).configs(Map.of("max.message.bytes", "3000000"));
    rig.kafka.create(topic);
    var address = rig.address("large", Map.of(), "large");
    try (Sink sink = new KafkaConnector().sink(address)) {
      Sink.Writer writer = sink.writer();
      writer.accept("id", Message.of(new byte[2_000_000]));
      writer.flush();
    }
    assertThat(rig.kafka.records("large").getFirst().value()).hasSize(2_000_000);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aBadUrlIsRefusedAtSubmit() throws Exception {
    rig.topics("url", 1);
    Map.of(
            "?start=soon", "start takes earliest",
            "?start=group", "has no offsets",
            "?security.protocl=SSL", "security.protocl is not an option",
            "?enable.auto.commit=true", "enable.auto.commit is not an option",
            "?fetch.max.bytes=lots", "fetch.max.bytes",
            "?client.id=${secret:absent}", "no secret called 'absent'",
            "x", "has no topic url-inx")
        .forEach((options, refusal) ->
            assertThatThrownBy(() -> rig.submit("url", "copy", options, ""))
                .hasMessageContainingAll("input 'in'", refusal));
    assertThatThrownBy(() -> rig.submit("url", "copy", "", "x"))
        .hasMessageContainingAll("output 'out'", "has no topic url-outx");
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aJarsOwnConnectorReadsAndWrites() throws Exception {
    Path out = Files.createDirectory(dir.resolve("own"));
    rig.submit("own", "copy", "own://50?rate=100", "own://" + out, SHORT);
    rig.client.await("own");

    List<String> lines = new ArrayList<>();
    for (Path file : Machine.tree(out).reversed()) {
      lines.addAll(file.equals(out) ? List.of() : Files.readAllLines(file));
    }
    assertThat(lines).isEqualTo(items(0, 50));
    rig.cluster.cli().run("audit", "own").orThrow();
  }

  @Test
  @ResourceLock(UP)
  void atLeastOnceShowsOutputBeforeItsCommitAndLatestIsFixedAtSubmit() throws Exception {
    rig.topics("eager", 1);
    rig.send("eager", 0, 0, 3);
    String out = rig.broker.url("eager-out") + "?delivery=at-least-once";
    rig.submit("eager", "copy", rig.broker.url("eager-in?start=latest"), out, Duration.ofHours(1));
    rig.send("eager", 0, 3, 4);
    assertThat(rig.awaitOutput("eager", 1)).isEqualTo(items(3, 4));

    rig.restartNode();
    assertThat(rig.awaitOutput("eager", 2)).containsExactly("{\"n\":3}", "{\"n\":3}");
    String id = Kafka.id(rig.kafka.records("eager-out").getFirst());
    var fetch = rig.cluster.cli().run("fetch", "eager", "--output", id, "-o", dir.resolve("none"));
    assertThat(fetch.exit()).isNotZero();
    assertThat(fetch.err()).contains("rolled back");
    rig.client.cancel("eager");
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void oAuthLogsInWithKafkasOwnClassOrWithAPlugIn() throws Exception {
    Files.writeString(rig.secrets.resolve("oauth"), TokenIssuer.SECRET);
    String oauth = "org.apache.kafka.common.security.oauthbearer.OAuthBearerLogin";
    String url =
        "kafka://"
            + rig.broker.secureAddress()
            + "/oauth-%s?security.protocol=SASL_SSL&sasl.mechanism=OAUTHBEARER"
            + "&sasl.jaas.config="
            + oauth
            + "Module required clientId=\"app\" clientSecret=\"${secret:oauth}\";"
            + "&sasl.oauthbearer.token.endpoint.url="
            + rig.broker.issuer.url("/token")
            + "&ssl.truststore.type=PEM&ssl.truststore.location="
            + rig.broker.certificate()
            + "&sasl.login.callback.handler.class=%s";
    rig.topics("oauth", 1);
    rig.submit(
        "oauth",
        "copy",
        url.formatted("in", oauth + "CallbackHandler"),
        url.formatted("out", AddedLogin.class.getName()),
        SHORT);
    rig.send("oauth", 0, 0, 5);
    assertThat(rig.awaitOutput("oauth", 5)).isEqualTo(items(0, 5));
    rig.client.cancel("oauth");
  }

  @Test
  @ResourceLock(UP)
  void aSecretRotatesThroughAnOutageAndIsKeptNowhere() throws Exception {
    List<String> passwords = List.of("planted-1 \"&=%\\", "planted-2", "planted-wrong");
    String options =
        "?sasl.mechanism=SCRAM-SHA-256&sasl.username=me&sasl.password=${secret:pw}"
            + "&ssl.truststore.type=PEM&ssl.truststore.location="
            + rig.broker.certificate();
    String secure = "kafka://" + rig.broker.secureAddress() + "/safe-";
    String in = secure + "in" + options;
    String out = secure + "out" + options;
    rig.topics("safe", 1);
    setPassword(passwords.get(0));
    Files.writeString(rig.secrets.resolve("pw"), passwords.get(2));
    List<Throwable> refusals = new ArrayList<>();
    for (String url : List.of(in, in + "&request.timeout.ms=${secret:pw}")) {
      assertThatThrownBy(() -> rig.submit("safe", "messages", url, out, SHORT))
          .satisfies(refusals::add);
    }
    assertThat(refusals.get(0)).hasMessageContaining("Authentication failed");
    assertThat(refusals.get(1)).hasMessageContaining("Invalid value [secret]");

    Files.writeString(rig.secrets.resolve("pw"), passwords.get(0) + "\n");
    rig.submit("safe", "copy", in, out, SHORT);
    rig.send("safe", 0, 0, 5);
    rig.awaitOutput("safe", 5);
    setPassword(passwords.get(1));
    Files.writeString(rig.secrets.resolve("pw"), passwords.get(1));
    rig.restartBroker();
    rig.send("safe", 0, 5, 10);
    assertThat(rig.awaitOutput("safe", 10)).isEqualTo(items(0, 10));

    rig.client.stop("safe"); // Unlike a cancel, it waits for the captures.
    rig.client.cancel("safe");
    var cli = rig.cluster.cli();
    String epochs = "" + rig.client.status("safe").epoch();
    Path bundle = rig.cluster.data().resolve("safe.bundle");
    cli.run("fetch", "safe", "--operator", "in", "--epoch", epochs, "--task", 0, "-o", bundle)
        .orThrow();
    assertThat(refusals + cli.run("status", "safe", "--json").out()).doesNotContain("planted");
    assertThat(Unpacked.text(bundle)).as("the search sees inside a bundle").contains("safe-in-0");
    rig.cluster.killNodes(); // So that no file goes while it is being searched.
    try {
      for (Path file : Machine.tree(rig.cluster.data().getParent())) {
        if (Files.isRegularFile(file)) {
          assertThat(Unpacked.text(file)).as("" + file).doesNotContain("planted");
        }
      }
    } finally {
      rig.restartNode();
    }
  }

  private static void setPassword(String password) throws Exception {
    var how = new ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096);
    var change = new UserScramCredentialUpsertion("me", how, password);
    rig.kafka.admin().alterUserScramCredentials(List.of(change)).all().get();
    rig.kafka.awaitMetadata();
  }

  /** Items 0 to 999 of an epoch, with something done before one of them. */
  private record Part(long epoch, int at, Callable<?> action) implements Sink.Part {
    Sink.Output output() {
      return new Sink.Output("test", epoch, Instant.now(), List.of(this));
    }

    @Override
    public String name() {
      return "part";
    }

    @Override
    public int task() {
      return 0;
    }

    @Override
    public long records() {
      return 1000;
    }

    @Override
    public void readInto(Sink.Receiver receiver) throws IOException {
      List<String> items = items((int) epoch * 1000, (int) epoch * 1000 + 1000);
      for (int i = 0; i < items.size(); i++) {
        try {
          var _ = i == at ? action.call() : null;
        } catch (Exception e) {
          throw new IOException(e);
        }
        receiver.accept("id", Message.of(items.get(i).getBytes(ISO_8859_1)));
      }
    }
  }

  private static Sink sink(String topic, int timeoutMillis) {
    var options =
        Map.of(
            "transaction.timeout.ms",
            "" + timeoutMillis,
            "batch.size",
            "2000",
            "compression.type",
            "zstd");
    return new KafkaConnector().sink(rig.address(topic, options, topic));
  }

  private static boolean publish(String topic, long epoch) throws IOException {
    try (Sink sink = sink(topic, 60_000)) {
      sink.publish(new Part(epoch, -1, null).output());
    }
    return true;
  }

  private static boolean pause(long millis) throws InterruptedException {
    Thread.sleep(millis);
    return true;
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void theSinkNeitherLosesNorDoublesWhenOvertakenRepeatedOrTimedOut() throws Exception {
    rig.kafka.create("sunk", 1);
    try (Sink stale = sink("sunk", 60_000)) {
      var overtaken = new Part(1, 500, () -> publish("sunk", 1) && publish("sunk", 2));
      assertThatThrownBy(() -> stale.publish(overtaken.output())).isInstanceOf(IOException.class);
    }
    publish("sunk", 1);
    publish("sunk", 2);
    try (Sink slow = sink("sunk", 20_000)) {
      // The pause ends one transaction early; the failure leaves the next one open.
      Sink.Part first = new Part(3, 100, () -> pause(2_100));
      Sink.Part second = new Part(4, 700, () -> Files.size(dir.resolve("absent")));
      var output = new Sink.Output("test", 3, Instant.now(), List.of(first, second));
      assertThatThrownBy(() -> slow.publish(output)).isInstanceOf(IOException.class);
    }
    eventually(() -> rig.values("sunk").size() > 2000);
    var whole =
        new Sink.Output(
            "test", 3, Instant.now(), List.of(new Part(3, -1, null), new Part(4, -1, null)));
    try (Sink next = sink("sunk", 60_000)) {
      next.publish(whole);
    }
    // The broker aborts the open transaction. A pause that falls between two is made again.
    int epoch = 5;
    for (IOException timedOut = null; timedOut == null; epoch++) {
      assertThat(epoch).as("a transaction has timed out").isLessThan(20);
      try (Sink next = sink("sunk", 1_000)) {
        var late = new Part(epoch, 990, () -> pause(2_500));
        timedOut = catchIOException(() -> next.publish(late.output()));
      }
      publish("sunk", epoch);
    }

    List<String> all = items(1000, epoch * 1000);
    eventually(() -> rig.values("sunk").size() >= all.size());
    assertThat(rig.values("sunk")).isEqualTo(all);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void markersOfEpochsThatThePipelineDisownsStopTheOutput() throws Exception {
    rig.kafka.create("disowned", 1);
    Sink.Output second = new Part(2, -1, null).output();
    eventually(() -> {
      try (Sink sink = sink("disowned", 60_000)) {
        return catchIOException(() -> sink.publish(second)) == null; // The broker may be new.
      }
    });
    Sink.Commits none =
        (epoch, committed) -> {
          throw new IOException(epoch + " at " + committed.toEpochMilli());
        };
    for (boolean onlyTheLanes : new boolean[] {false, true}) {
      if (onlyTheLanes) {
        rig.kafka.admin().deleteConsumerGroups(List.of("reprise-test-disowned-done")).all().get();
      }
      for (long epoch = 1; epoch <= 3; epoch++) {
        var output =
            new Sink.Output("test", epoch, Instant.now(), List.of(new Part(epoch, -1, null)), none);
        try (Sink sink = sink("disowned", 60_000)) {
          assertThatThrownBy(() -> sink.publish(output))
              .hasStackTraceContaining("2 at " + second.committed().toEpochMilli());
        }
      }
    }
    assertThat(rig.values("disowned")).isEqualTo(items(2000, 3000));
  }

  @Test
  @ResourceLock(UP)
  void aPipelineThatTakesTheNameOfADeletedOnePublishesAllItsOutput() throws Exception {
    rig.topics("reused", 1);
    rig.send("reused", 0, 0, 10);
    rig.submit("reused", "copy", "?follow=false", "");
    rig.client.await("reused");
    rig.cluster.killNodes();
    for (var object : rig.cluster.store().list("pipelines/reused/", "")) {
      rig.cluster.store().delete(object.name());
    }
    rig.restartNode();
    rig.submit("reused", "copy", "?follow=false", "");
    rig.client.await("reused");
    assertThat(rig.values("reused-out")).hasSize(20);
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aCompactedTopicSaysThatARecordNeedsAKey() throws Exception {
    var topic =
        new NewTopic("keyless", Optional.of(1), Optional.empty())
            .configs(Map.of("cleanup.policy", "compact"));
    rig.kafka.create(topic);
    var address = rig.address("keyless", Map.of(), "keyless");
    var output = new Sink.Output("test", 1, Instant.now(), List.of(new Part(1, -1, null)));
    // The topic may not have a leader yet.
    eventually(() -> {
      try (Sink sink = new KafkaConnector().sink(address)) {
        Throwable refusal = catchThrowable(() -> sink.publish(output));
        return String.valueOf(refusal.getCause()).contains("without key");
      }
    });
  }

  /** Sent in one round, the epoch would be throttled for longer than its transaction may last. */
  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aProduceQuotaOnlySlowsTheOutput() throws Exception {
    rig.kafka.create("trickle", 4);
    rig.kafka.limit("trickling", "producer_byte_rate", 10_000);
    var options = Map.of("client.id", "trickling", "transaction.timeout.ms", "40000");
    var address = rig.address("trickle", options, "trickle");
    List<Sink.Part> parts =
        IntStream.range(1, 26).<Sink.Part>mapToObj(n -> new Part(n, -1, null)).toList();
    try (Sink sink = new KafkaConnector().sink(address)) {
      sink.publish(new Sink.Output("test", 1, Instant.now(), parts));
    }
    assertThat(rig.values("trickle").stream().sorted().toList())
        .isEqualTo(items(1000, 26_000).stream().sorted().toList());
  }

  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void aFetchQuotaOnlySlowsARecovery() throws Exception {
    rig.kafka.create("quota", 1);
    rig.kafka.limit("rationed", "consumer_byte_rate", 4_000);
    var options = Map.of("client.id", "rationed", "batch.size", "2000");
    var address = rig.address("quota", options, "quota");
    Sink.Part whole = new Part(1, -1, null);
    Sink.Part failing = new Part(3, 900, () -> Files.size(dir.resolve("absent")));
    try (Sink sink = new KafkaConnector().sink(address)) {
      var output = new Sink.Output("test", 1, Instant.now(), List.of(whole, failing));
      assertThatThrownBy(() -> sink.publish(output)).isInstanceOf(IOException.class);
    }
    try (Sink sink = new KafkaConnector().sink(address)) {
      sink.publish(
          new Sink.Output("test", 1, Instant.now(), List.of(whole, new Part(2, -1, null))));
    }
    assertThat(rig.values("quota")).isEqualTo(items(1000, 3000));
  }

  /** A broker never sends a batch that is larger than ten seconds of the quota. */
  @Test
  @ResourceLock(value = UP, mode = ResourceAccessMode.READ)
  void batchesStaySmallEnoughToReadBackUnderAFetchQuota() throws Exception {
    rig.kafka.create("narrow", 1);
    rig.kafka.limit("narrowed", "consumer_byte_rate", 4_000);
    var options = Map.of("client.id", "narrowed");
    var address = rig.address("narrow", options, "narrow");
    List<Sink.Part> parts =
        IntStream.range(1, 6).<Sink.Part>mapToObj(n -> new Part(n, -1, null)).toList();
    var output = new Sink.Output("test", 1, Instant.now(), parts);
    // The second sink takes over, and so reads all that the first has written.
    for (int i = 0; i < 2; i++) {
      try (var sink = (ParallelSink) new KafkaConnector().sink(address)) {
        sink.publishShares(output);
      }
    }
    assertThat(rig.values("narrow")).isEqualTo(items(1000, 6000));
  }
}
