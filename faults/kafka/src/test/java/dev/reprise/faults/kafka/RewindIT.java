package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.clients.admin.AlterConfigOp.OpType.SET;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.connect.sink.OldRewind;
import dev.reprise.faults.rig.Cli;
import dev.reprise.fixtures.KnownBug;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.VersionedJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Takes pipelines back, and then reads each kind of output with a key. */
@EnabledIf(PostgresServer.INSTALLED)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RewindIT {
  private static final int REFUSED = 2;

  @TempDir static Path dir;
  private static Rig rig;
  private static PostgresServer server;

  @BeforeAll
  static void start() throws Exception {
    server = PostgresServer.start();
    rig = new Rig(dir);
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = server) {
      rig.close();
    }
  }

  @Test
  void aStepBackTakesBackWhatTheNewRunNeverWrites() throws Exception {
    var stock = new Stock("stepped", "all");
    stock.send(11, 21, 31);
    long epoch = stock.epoch() + 1;
    String lost = stock.lose(stock.send(12, 20, 42));
    stock.assertEverywhere(12, 31, 42);

    run("upgrade", stock.name, "--in", lost, "--from-epoch", epoch, "--republish").orThrow();
    stock.send(51);
    stock.assertEverywhere(11, 21, 31, 51);

    // A second step back passes over what the first has undone.
    epoch = stock.epoch() + 1;
    lost = stock.lose(stock.send(61));
    run("cancel", stock.name).orThrow();
    run("fork", stock.name, "heir", "--in", lost, "--from-epoch", epoch, "--republish").orThrow();
    stock.name = "heir";
    stock.send(71);
    stock.assertEverywhere(11, 21, 31, 51, 71);
    rig.client.cancel(stock.name);
  }

  /** A fork that follows no folder leaves no note in the topic. */
  @ParameterizedTest
  @ValueSource(strings = {"at-least-once", "exactly-once"})
  void aForkTakesBackWhatASiblingSentAtLeastOnce(String name) throws Exception {
    String out = name + "-out";
    rig.kafka.create(name + "-in", 1);
    rig.kafka.create(new NewTopic(out, 1, (short) 1).configs(Map.of("cleanup.policy", "compact")));
    rig.send(name, 0, 10, 11);
    rig.submit(name, "keyed", "", "?delivery=" + name);
    Rig.eventually(() -> rig.client.status(name).sourceRecords() == 1);
    rig.client.cancel(name);
    String atLeastOnce = "out=" + rig.broker.url(out) + "?delivery=at-least-once";
    run("fork", name, name + "-first", "--out", atLeastOnce).orThrow();
    rig.send(name, 0, 20, 21);
    rig.awaitOutput(name, 2);
    rig.client.cancel(name + "-first");

    String second = name + "-second";
    assertThat(run("fork", name, second, "--set=drop=20", "--republish").err())
        .contains("1 of its keys", "--tables rewind");
    run("fork", name, second, "--set=drop=20", "--republish", "--tables=rewind").orThrow();
    rig.client.cancel(second);
    var last = rig.kafka.records(out).getLast();
    assertThat(last.key()).asString(UTF_8).isEqualTo("k2");
    assertThat(last.value()).isNull();
  }

  @Test
  void aRewindOfASharedTopicLeavesTheKeysOfOtherWriters() throws Exception {
    rig.topics("crowded", 1);
    String out = "crowded-out";
    rig.kafka
        .admin()
        .incrementalAlterConfigs(
            Map.of(
                new ConfigResource(ConfigResource.Type.TOPIC, out),
                List.of(new AlterConfigOp(new ConfigEntry("cleanup.policy", "compact"), SET))))
        .all()
        .get();
    rig.kafka.awaitMetadata();
    rig.send("crowded", 0, 10, 11);
    rig.submit("crowded", "keyed", "", "?delivery=at-least-once");
    Rig.eventually(() -> rig.client.status("crowded").sourceRecords() == 1);
    long epoch = rig.client.stop("crowded").epoch() + 1;
    rig.client.resume("crowded");
    rig.send("crowded", 0, 20, 21);
    Rig.eventually(() -> rig.client.status("crowded").sourceRecords() == 2);
    rig.client.stop("crowded");
    rig.producer.send(new ProducerRecord<>(out, "k3", "30")).get();
    int n = 40;
    for (String delivery : List.of("at-least-once", "exactly-once")) {
      String other = "beside-" + delivery;
      rig.topics(other, 1);
      rig.submit(other, "keyed", "", "");
      run("upgrade", other, "--out", "out=" + rig.broker.url(out) + "?delivery=" + delivery)
          .orThrow();
      rig.send(other, 0, n, n + 1);
      Rig.eventually(() -> rig.client.status(other).sourceRecords() == 1);
      rig.client.stop(other);
      n += 10;
    }

    run("upgrade", "crowded", "--from-epoch", epoch, "--republish", "--tables=rewind").orThrow();
    Map<String, byte[]> last = new HashMap<>();
    rig.kafka
        .records(out)
        .forEach(it -> last.compute(new String(it.key(), UTF_8), (_, _) -> it.value()));
    assertThat(last).containsOnlyKeys("k1", "k3", "k4", "k5");

    var unnamed = new ProducerRecord<>(out, "k6", "60");
    unnamed.headers().add("reprise-id", "other.0.a1.e1.r0.0".getBytes(UTF_8));
    rig.producer.send(unnamed).get();
    run("upgrade", "crowded", "--from-epoch", epoch, "--republish", "--tables=rewind").orThrow();
    KnownBug.breaks(() -> assertThat(rig.kafka.records(out).getLast().value()).isNotNull());
  }

  @ParameterizedTest
  @ValueSource(strings = {"json", "json.gz"})
  void noRowIsTakenBackWhoseFileWasEditedFarFromItsEnd(String kind) throws Exception {
    var copy = new Copy("edited" + kind.length());
    Path file = copy.input.resolve("a." + kind);
    Parallel.Action<Integer> write =
        first -> {
          var bytes = new ByteArrayOutputStream();
          for (String part : List.of("{\"n\":%d}\n".formatted(first), "{\"n\":9}\n".repeat(99))) {
            // Each line has an archive of its own, so that the file's end stays as it is.
            for (String line : part.split("(?<=\n)", 0)) {
              try (var to = kind.equals("json") ? bytes : new GZIPOutputStream(bytes)) {
                to.write(line.getBytes(UTF_8));
              }
            }
          }
          Files.write(file, bytes.toByteArray());
        };
    write.apply(1);
    copy.submit("", copy.table());
    rig.client.await(copy.name);
    write.apply(2);
    assertThat(run("fork", copy.name, copy.name + "b", "--from-epoch", 1, "--republish").err())
        .contains("could not all be made again", "[a." + kind + "]");
    write.apply(1);
    run("fork", copy.name, copy.name + "b", "--from-epoch", 1, "--republish").orThrow();
    rig.client.await(copy.name + "b");
    copy.await("1", "9");
  }

  @Test
  void aStepBackFindsRowsThatHaveExpiredInABackup() throws Exception {
    var stock = new Stock("expired", "all");
    stock.send(11, 21);
    rig.client.purge(stock.name, Instant.EPOCH, Instant.now());
    stock.sendUntilCaptured(31);
    Path backup = dir.resolve("earlier");
    run("backup", backup).orThrow();
    long epoch = stock.epoch() + 1;
    String lost = stock.lose(stock.send(12, 20, 42));

    Cli.Result refused =
        run("upgrade", stock.name, "--in", lost, "--from-epoch", epoch, "--republish");
    assertThat(refused.exit()).as(refused.toString()).isEqualTo(REFUSED);
    assertThat(refused.err()).contains("no longer has the output", "--tables-from");
    assertThat(stock.rows()).containsExactly(12, 31, 42);

    run(
            "upgrade",
            stock.name,
            "--in",
            lost,
            "--from-epoch",
            epoch,
            "--republish",
            "--tables-from",
            backup)
        .orThrow();
    stock.send(51);
    stock.assertEverywhere(11, 21, 31, 51);
    assertThat(rig.cluster.store().list(Layout.tables(stock.name), "")).isEmpty();
    rig.client.cancel(stock.name);
  }

  @Test
  void aRewindWritesNoRowWhoseEarlierValueIsInDoubt() throws Exception {
    server.sql(
        "CREATE TABLE first (k int8 PRIMARY KEY, n int8); CREATE TABLE second (LIKE first INCLUDING"
            + " ALL)");
    var rows = new Doubted();
    run(
            "submit",
            rows.script("o", "first", "n"),
            "--name",
            "doubted",
            "--epoch",
            "300ms",
            "--parallelism",
            1)
        .orThrow();
    rows.send(1, "first");
    long epoch = rig.client.status("doubted").epoch() + 1;
    rows.send(2, "first");
    rig.client.stop("doubted");

    server.sql("ALTER TABLE first RENAME n TO m; INSERT INTO second VALUES (9, 9)");
    Cli.Result renamed =
        run(
            "upgrade",
            "doubted",
            rows.script("o", "first", "m"),
            "--from-epoch",
            epoch,
            "--republish");
    assertThat(renamed.err()).contains("had other columns");
    server.sql("ALTER TABLE first RENAME m TO n");
    String other = rig.client.running("doubted").outputs().get("o").replace("first", "second");
    assertThat(
            run(
                    "upgrade",
                    "doubted",
                    "--out",
                    "o=" + other,
                    "--from-epoch",
                    epoch,
                    "--tables",
                    "rewind")
                .err())
        .contains("not empty");
    Path read = dir.resolve("doubted-in/2.jsonl");
    Path aside = Files.move(read, dir.resolve("aside.jsonl"));
    assertThat(run("upgrade", "doubted", "--from-epoch", epoch, "--republish").err())
        .contains("could not all be made again");
    assertThat(
            run("upgrade", "doubted", "--from-epoch", epoch, "--republish", "--tables", "rewind")
                .err())
        .contains("could not all be made again");
    Files.move(aside, read);
    assertThat(server.sql("TABLE first UNION TABLE second ORDER BY 1"))
        .containsExactly("1|1", "2|2", "9|9");

    server.sql("INSERT INTO first VALUES (8, 8)");
    run(
            "upgrade",
            "doubted",
            rows.script("renamed", "first", "n"),
            "--from-epoch",
            epoch,
            "--republish",
            "--tables",
            "rewind")
        .orThrow();
    assertThat(server.sql("TABLE first ORDER BY 1")).containsExactly("1|1", "8|8");
    rig.client.cancel("doubted");
  }

  @ParameterizedTest
  @ValueSource(strings = {"bounded", "triggered"})
  void aKeyThatSomebodyHasDeletedCostsNoOtherWriterItsRows(String name) throws Exception {
    server.sql(
        name.equals("bounded")
            ? "CREATE TABLE bounded (k varchar(4) PRIMARY KEY, n int8)"
            : """
            CREATE TABLE triggered (k text PRIMARY KEY, n int8);
            CREATE FUNCTION trimmed() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.k = trim(NEW.k); RETURN NEW; END';
            CREATE TRIGGER trimmed BEFORE INSERT ON triggered FOR EACH ROW EXECUTE FUNCTION trimmed()
            """);
    Path input = Files.createDirectory(dir.resolve(name + "-in"));
    String query =
        """
        CREATE TABLE numbers (n BIGINT) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'csv', 'source.monitor-interval' = '1s');
        CREATE TABLE o (k STRING PRIMARY KEY NOT ENFORCED, n BIGINT)
          WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:%d/postgres', 'table-name' = '%s', 'username' = 'postgres');
        INSERT INTO o SELECT CAST(n / 10 AS STRING) || '     ', n FROM numbers
        """
            .formatted(input, server.port(), name);
    Path script = Files.writeString(dir.resolve(name + ".sql"), query + ";");
    String all = "SELECT n FROM " + name + " ORDER BY n";
    Files.writeString(input.resolve("a.csv"), "11\n31\n");
    run("submit", script, "--name", name, "--epoch", "300ms", "--parallelism", 1).orThrow();
    Rig.eventually(() -> server.sql(all).equals(List.of("11", "31")));
    long epoch = new Manifest(rig.cluster.store(), name).read().lastEpoch() + 1;
    Files.writeString(input.resolve("b.csv"), "12\n22\n42\n");
    Rig.eventually(() -> server.sql(all).equals(List.of("12", "22", "31", "42")));
    server.sql("INSERT INTO %s VALUES ('x', 99); DELETE FROM %1$s WHERE n = 22".formatted(name));

    Files.writeString(script, query + "WHERE MOD(n, 10) = 1;");
    run("upgrade", name, script, "--from-epoch", epoch, "--republish", "--tables", "rewind")
        .orThrow();
    assertThat(server.sql(all)).containsExactly("11", "31", "99");
    rig.client.cancel(name);
  }

  @Test
  void noNewerRowOvertakesARewindThatHasStalled() throws Exception {
    var stock = new Stock("stalled", "all");
    stock.send(11);
    long epoch = stock.epoch() + 1;
    stock.send(12);
    server.sql(
        """
        CREATE FUNCTION stall() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM pg_sleep(600); RETURN NULL; END';
        CREATE SEQUENCE writes;
        CREATE TRIGGER stall BEFORE INSERT ON stalled WHEN (nextval('writes') = 1) EXECUTE FUNCTION stall()
        """);
    var command =
        new FutureTask<>(() ->
            run("upgrade", stock.name, "--from-epoch", epoch, "--republish", "--tables", "rewind"));
    Thread.startVirtualThread(command);
    String sleepers = "SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'";
    Rig.eventually(() -> command.isDone() || !server.sql(sleepers).isEmpty());
    assertThat(command.isDone() ? command.get() : null).as("the command's end").isNull();

    rig.client.resume(stock.name);

    stock.put(23);
    Rig.eventually(() -> stock.topic().equals(List.of(12, 23)));

    assertThat(stock.rows()).containsExactly(12);
    server.sql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE wait_event = 'PgSleep'");
    command.get().orThrow();
    stock.send(31);
    stock.assertEverywhere(12, 23, 31);
    rig.client.cancel(stock.name);
  }

  @Test
  void raisingTheLevelShutsOutTheRewindsThatAnEarlierReleaseLeftOpen() throws Exception {
    var stock = new Stock("open", "all");
    stock.send(11);
    Store store = rig.cluster.store();
    Submission running = rig.client.running(stock.name);
    String publisher = running.uniqueName(store) + ".rewind";
    for (var output : running.outputs().entrySet()) {
      var note = new OldRewind(publisher, output.getKey(), output.getValue(), null);
      store.put(
          Layout.rewinds("interrupted") + output.getKey(),
          ByteBuffer.wrap(VersionedJson.seal(note)));
    }

    run("level", "--raise", rig.client.overview().level()).orThrow();
    assertThat(store.list(Layout.rewinds("interrupted"), "")).isEmpty();
    assertThat(server.sql("SELECT publisher FROM reprise_epochs")).contains(publisher);
    stock.send(21);
    stock.assertEverywhere(11, 21);
    rig.client.cancel(stock.name);
  }

  @Test
  void aPipelineThatGoesOnShutsOutTheRewindsThatAnEarlierReleaseLeftOpen() throws Exception {
    var stock = new Stock("rolled", "all");
    stock.send(11);
    rig.client.stop(stock.name);
    Store store = rig.cluster.store();
    Submission running = rig.client.running(stock.name);
    String publisher = running.uniqueName(store) + ".rewind";
    for (var output : running.outputs().entrySet()) {
      var note = new OldRewind(publisher, output.getKey(), output.getValue(), "1 1 ");
      store.put(
          Layout.rewinds(stock.name) + output.getKey(), ByteBuffer.wrap(VersionedJson.seal(note)));
    }
    rig.client.resume(stock.name);
    stock.send(21);
    assertThat(server.sql("SELECT publisher FROM reprise_epochs")).contains(publisher);
    assertThat(store.list(Layout.rewinds(stock.name), "")).isEmpty();
    stock.assertEverywhere(11, 21);
    rig.client.cancel(stock.name);
  }

  @ParameterizedTest
  @ValueSource(strings = {"grown", "remade", "added", "loaded"})
  void noRowIsTakenBackWhoseInputHasGone(String name) throws Exception {
    server.sql("CREATE TABLE " + name + " (n int8 PRIMARY KEY)");
    String topic = name + "-in";
    String later = name + "2-in";
    rig.kafka.create(topic, 1);
    rig.kafka.create(later, 1);
    Path folder = Files.createDirectory(dir.resolve(topic));
    Files.writeString(folder.resolve("a.json"), "{\"n\":0}\n");
    Files.writeString(folder.resolve("b.json"), "{\"n\":1}\n");
    String kafka =
        "(n BIGINT) WITH ('connector' = 'kafka', 'format' = 'json', 'scan.startup.mode' = 'earliest-offset', 'properties.bootstrap.servers' = '%s'"
            .formatted(rig.broker.address());
    String query =
        """
        CREATE TABLE a %s, 'topic' = '%s');
        CREATE TABLE b %1$s, 'topic' = '%s');
        CREATE TABLE f (n BIGINT) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json');
        CREATE TABLE o (n BIGINT PRIMARY KEY NOT ENFORCED)
          WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:%d/postgres', 'table-name' = '%s', 'username' = 'postgres');
        INSERT INTO o SELECT n FROM %s
        """
            .formatted(
                kafka,
                topic,
                later,
                folder,
                server.port(),
                name,
                name.equals("loaded") ? "f" : "a");
    Path script = Files.writeString(dir.resolve(name + ".sql"), query + ";");
    String all = "TABLE " + name + " ORDER BY n";
    rig.send(name, 0, 0, 1);
    run("submit", script, "--name", name, "--epoch", "300ms", "--parallelism", 1).orThrow();
    Rig.eventually(() -> !server.sql(all).isEmpty());
    long epoch = new Manifest(rig.cluster.store(), name).read().lastEpoch() + 1;
    switch (name) {
      case "grown" -> {
        rig.kafka.grow(topic, 2);
        rig.send(name, 1, 1, 2);
      }
      case "added" -> {
        run("upgrade", name, Files.writeString(script, query + "UNION ALL SELECT n FROM b;"))
            .orThrow();
        rig.send(name + "2", 0, 1, 2);
      }
      case "remade" -> rig.send(name, 0, 1, 2);
      default -> rig.client.await(name);
    }
    Rig.eventually(() -> server.sql(all).size() == 2);
    switch (name) {
      case "grown" -> expire(new TopicPartition(topic, 1));
      case "added" -> expire(new TopicPartition(later, 0));
      case "remade" -> {
        rig.kafka.admin().deleteTopics(List.of(topic)).all().get();
        rig.kafka.awaitMetadata();
        rig.kafka.create(topic, 1);
      }
      default -> Files.delete(folder.resolve("b.json"));
    }

    Cli.Result refused =
        name.equals("loaded")
            ? run("fork", name, "reloaded", "--from-epoch", 1, "--republish")
            : run("upgrade", name, "--from-epoch", epoch, "--republish");
    assertThat(refused.err()).contains("could not all be made again");
    assertThat(server.sql(all)).containsExactly("0", "1");
    if (!name.equals("loaded")) {
      rig.client.cancel(name);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"replaced", "ranged"})
  void noRowIsTakenBackWhoseFileWasOverwritten(String name) throws Exception {
    var copy = new Copy(name);
    copy.write("a", 1);
    copy.write("b", 2);
    String ranges = name.equals("ranged") ? "?ordered=true" : "";
    copy.submit("", copy.table(), "--in", "f=" + copy.input + ranges);
    rig.client.await(name);

    for (int[] other : new int[][] {{}, {3}, {3, 4}}) {
      copy.write("b", other);
      assertThat(run("fork", name, name + "2", "--from-epoch", 1, "--republish").err())
          .contains("could not all be made again");
    }
    copy.await("1", "2");

    copy.write("b", 2, 3);
    copy.write("c", 4);
    run("fork", name, name + "2", "--from-epoch", 1, "--republish").orThrow();
    rig.client.await(name + "2");
    copy.await("1", "2");
  }

  @Test
  void noRowOfAnEarlierForkIsTakenBackWhoseFileHasGone() throws Exception {
    var copy = new Copy("parent");
    copy.write("a", 1);
    copy.submit(Copy.FOLLOWED, copy.table());
    copy.await("1");
    run("cancel", "parent").orThrow();
    run("fork", "parent", "elder").orThrow();
    Path read = copy.write("b", 2);
    copy.await("1", "2");
    run("cancel", "elder").orThrow();
    Files.delete(read);
    Files.delete(copy.input.resolve("a.json"));

    assertThat(run("fork", "parent", "younger", "--republish", "--tables", "rewind").err())
        .contains("could not all be made again", "[b.json]");
    copy.await("1", "2");

    copy.write("b", 2, 3);
    run("fork", "parent", "younger", "--republish", "--tables", "rewind").orThrow();
    copy.await("1", "2", "3");
    rig.client.cancel("younger");
  }

  @Test
  void noRowIsTakenBackThatAwaitsPublishingAndWhoseFileHasGone() throws Exception {
    var copy = new Copy("unrolled");
    copy.write("a", 1);
    copy.submit(
        Copy.FOLLOWED,
        """
        'connector' = 'iceberg', 'uri' = 'jdbc:postgresql://127.0.0.1:%d/postgres', 'warehouse' = '%s',
        'jdbc.user' = 'postgres', 'catalog-database' = 'unrolled', 'sink.rolling-policy.rollover-interval' = '10 min'
        """
            .formatted(server.port(), dir.resolve("unrolled-lake")));
    Rig.eventually(() -> copy.filesRead() == 1);
    long epoch = rig.client.stop("unrolled").epoch() + 1;
    rig.client.resume("unrolled");
    Path read = copy.write("b", 2);
    Rig.eventually(() -> copy.filesRead() == 2);
    Files.delete(read);

    assertThat(run("upgrade", "unrolled", "--from-epoch", epoch, "--republish").err())
        .contains("could not all be made again");
    rig.client.cancel("unrolled");
  }

  @Test
  void aForkStopsAtATableThatHasLostItsParentsLastEpoch() throws Exception {
    var copy = new Copy("behind");
    copy.write("a", 1);
    copy.submit(Copy.FOLLOWED, copy.table());
    copy.await("1");
    copy.write("b", 2);
    copy.await("1", "2");
    rig.client.stop("behind");
    run("cancel", "behind").orThrow();
    server.sql("DELETE FROM behind WHERE n = 2");
    server.sql("UPDATE reprise_epochs SET epoch = epoch - 1 WHERE publisher LIKE 'behind-%'");

    run("fork", "behind", "wary").orThrow();
    copy.write("c", 3);
    Rig.eventually(() ->
        server.sql("TABLE behind").size() > 1
            || String.valueOf(rig.client.status("wary").problem()).contains("lost-until=1"));
    assertThat(server.sql("TABLE behind")).containsExactly("1");

    String url = rig.client.running("wary").outputs().get("o");
    run("upgrade", "wary", "--out", "o=" + url + "&lost-until=1", "--redirect", "o").orThrow();
    copy.await("1", "3");
    rig.client.cancel("wary");
  }

  @Test
  void noRowIsTakenBackWhoseHalfReadArchiveHasGone() throws Exception {
    var copy = new Copy("packed");
    Path archive = copy.input.resolve("a.json.gz");
    try (var out = new GZIPOutputStream(Files.newOutputStream(archive))) {
      for (int n = 0; n < 3_000; n++) {
        // The first line alone is longer than the whole file is on disk.
        out.write("{\"n\":%s%d}\n".formatted(" ".repeat(n == 0 ? 20_000 : 0), n).getBytes(UTF_8));
      }
    }
    copy.submit("", copy.table(), "--in", "f=" + copy.input + "?rate=10");
    Rig.eventually(() -> !server.sql("TABLE packed").isEmpty());
    long next = rig.client.stop("packed").epoch() + 1;
    int rows = server.sql("TABLE packed").size();
    rig.client.resume("packed");
    Rig.eventually(() -> server.sql("TABLE packed").size() > rows);
    rig.client.stop("packed");
    run("cancel", "packed").orThrow();
    Files.delete(archive);
    copy.write("b");

    assertThat(run("fork", "packed", "packed2", "--from-epoch", next, "--republish").err())
        .contains("could not all be made again", "[a.json.gz]");
  }

  /** A pipeline that copies the numbers in a folder to a table. */
  private static final class Copy {
    static final String FOLLOWED = ", 'source.monitor-interval' = '1s'";

    final String name;
    final Path input;

    Copy(String name) throws IOException {
      this.name = name;
      input = Files.createDirectory(dir.resolve(name + "-in"));
    }

    Path write(String file, int... numbers) throws IOException {
      var lines = IntStream.of(numbers).mapToObj("{\"n\":%d}"::formatted).toList();
      return Files.move(
          Files.write(dir.resolve(name + ".next"), lines),
          input.resolve(file + ".json"),
          StandardCopyOption.ATOMIC_MOVE);
    }

    String table() throws Exception {
      server.sql("CREATE TABLE " + name + " (n int8 PRIMARY KEY)");
      return "'connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:%d/postgres', 'table-name' = '%s', 'username' = 'postgres'"
          .formatted(server.port(), name);
    }

    void submit(String inputOptions, String outputOptions, String... more) throws Exception {
      Path script =
          Files.writeString(
              dir.resolve(name + ".sql"),
              """
              CREATE TABLE f (n BIGINT) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json'%s);
              CREATE TABLE o (n BIGINT PRIMARY KEY NOT ENFORCED) WITH (%s);
              INSERT INTO o SELECT n FROM f;
              """
                  .formatted(input, inputOptions, outputOptions));
      var usual =
          Stream.<Object>of(
              "submit", script, "--name", name, "--epoch", "300ms", "--parallelism", 1);
      run(Stream.concat(usual, Stream.of(more)).toArray()).orThrow();
    }

    long filesRead() throws IOException {
      return new Manifest(rig.cluster.store(), name)
          .read().snapshots().stream()
              .filter(it -> it.operator().equals("f"))
              .flatMap(it -> it.positions().stream())
              .filter(it -> it.offset() > 0)
              .count();
    }

    void await(String... rows) throws Exception {
      Rig.eventually(() -> server.sql("TABLE " + name + " ORDER BY n").equals(List.of(rows)));
    }
  }

  private static void expire(TopicPartition partition) throws Exception {
    rig.kafka.admin().deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(1))).all().get();
  }

  private static final class Doubted {
    private final Path input = Files.createDirectory(dir.resolve("doubted-in"));

    Doubted() throws IOException {}

    Path script(String output, String table, String column) throws IOException {
      return Files.writeString(
          dir.resolve("doubted.sql"),
          """
          CREATE TABLE numbers (n BIGINT) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json', 'source.monitor-interval' = '1s');
          CREATE TABLE %s (k BIGINT PRIMARY KEY NOT ENFORCED, %s BIGINT)
            WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:%d/postgres', 'table-name' = '%s', 'username' = 'postgres');
          INSERT INTO %2$s SELECT n, n FROM numbers;
          """
              .formatted(input, output, column, server.port(), table));
    }

    void send(int n, String table) throws Exception {
      Files.writeString(input.resolve(n + ".jsonl"), "{\"n\":" + n + "}\n");
      Rig.eventually(() -> !server.sql("SELECT 1 FROM " + table + " WHERE k = " + n).isEmpty());
    }
  }

  /** It comes last, since it leaves the store a restored one. */
  @Test
  @Order(Integer.MAX_VALUE)
  void aRestoreTakesBackWhatOnlyTheLostHistoryWrote() throws Exception {
    var stock = new Stock("restored", "none");
    var shared = new Stock("shared", "all");
    Path backup = dir.resolve("backup");
    stock.send(11, 21, 31);
    shared.send(11);
    server.sql("INSERT INTO restored VALUES (8, 81)");
    run("backup", backup).orThrow();
    String lost = stock.lose(stock.send(12, 20, 42));
    shared.send(21);
    server.sql("INSERT INTO shared VALUES (9, 91)");

    rig.cluster.killNodes();

    Store store = rig.cluster.store();
    for (Store.Listed object : store.list("", "")) {
      store.delete(object.name());
    }
    run("restore", "--from", backup).orThrow();
    rig.restartNode();
    rig.reconnect();

    run("restore", stock.name, "--republish", "--inputs-whole", "--in", lost).orThrow();
    stock.send(51);
    assertThat(stock.rows()).containsExactly(11, 21, 31, 51, 81);
    assertThat(stock.topic()).containsExactly(11, 21, 31, 51).isEqualTo(stock.lake());
    assertThat(store.list(Layout.tables(stock.name), "")).isEmpty();

    assertThat(run("upgrade", shared.name, "--from-epoch", 1, "--republish").err())
        .contains("while it waits for a restore");
    Cli.Result asked = run("restore", shared.name, "--republish", "--inputs-whole");
    assertThat(asked.exit()).as(asked.toString()).isEqualTo(REFUSED);
    assertThat(asked.err()).containsOnlyOnce("another writer");
    assertThat(shared.rows()).containsExactly(11, 21, 91);
    assertThat(shared.topic()).containsExactly(11, 21);
    run("restore", shared.name, "--republish", "--inputs-whole", "--tables", "rewind").orThrow();
    shared.send(31);
    assertThat(shared.rows()).containsExactly(11, 21, 31);

    // The epoch that put the places back is no gap to a repair.
    long restored =
        new Manifest(store, shared.name).read().pedigree().restores().getLast().afterEpoch();
    rig.client.stop(shared.name);
    run("repair", shared.name, "--from-epoch", restored + 1, "-o", dir.resolve("mended")).orThrow();
  }

  private static Cli.Result run(Object... arguments) throws Exception {
    return rig.cluster.cli().run(arguments);
  }

  /**
   * Keeps the last number of each ten in a table, a topic and a lake. A multiple of ten deletes the
   * number after it.
   */
  private static final class Stock {
    String name;
    int sent;
    private final String place;
    private final Path input;
    private int files;

    Stock(String name, String capture) throws Exception {
      this.name = name;
      place = name;
      input = Files.createDirectory(dir.resolve(name + "-in"));
      server.sql(
          "CREATE TABLE %s (k numeric(9, 2) PRIMARY KEY, n int8, at timestamptz, tags text[], raw bytea, reprise_id text)"
              .formatted(name));
      rig.kafka.create(name, 3);
      run(
              "submit",
              script(),
              "--name",
              name,
              "--epoch",
              "300ms",
              "--parallelism",
              2,
              "--capture",
              capture)
          .orThrow();
    }

    private Path script() throws IOException {
      String columns =
          "(k DECIMAL(9, 1) PRIMARY KEY NOT ENFORCED, n BIGINT, `at` TIMESTAMP_LTZ(3), tags"
              + " ARRAY<STRING>, `raw` BYTES)";
      String query =
          "SELECT CAST(n / 10 AS DECIMAL(9, 1)), n, TO_TIMESTAMP_LTZ(n, 3), ARRAY['a'], X'ff' FROM"
              + " numbers";
      return Files.writeString(
          dir.resolve(name + ".sql"),
          """
          CREATE TABLE numbers (n BIGINT) WITH ('connector' = 'filesystem', 'path' = '%1$s', 'format' = 'debezium-json', 'source.monitor-interval' = '1s');
          CREATE TABLE db %2$s WITH ('connector' = 'jdbc', 'url' = '%3$s', 'table-name' = '%4$s', 'username' = 'postgres');
          CREATE TABLE topic %2$s WITH ('connector' = 'upsert-kafka', 'topic' = '%4$s', 'key.format' = 'json', 'value.format' = 'json', 'properties.bootstrap.servers' = '%5$s');
          CREATE TABLE lake %2$s WITH ('connector' = 'iceberg', 'catalog-database' = 'db', 'catalog-table' = '%4$s', 'uri' = '%3$s', 'jdbc.user' = 'postgres',
            'warehouse' = '%6$s/warehouse', 'sink.rolling-policy.rollover-interval' = '0 s');
          INSERT INTO db %7$s;
          INSERT INTO topic %7$s;
          INSERT INTO lake %7$s;
          """
              .formatted(
                  input,
                  columns,
                  "jdbc:postgresql://127.0.0.1:" + server.port() + "/postgres",
                  place,
                  rig.broker.address(),
                  dir,
                  query));
    }

    /** Returns their file, once they are published. */
    Path send(int... numbers) throws Exception {
      Path file = put(numbers);
      Rig.eventually(() -> rig.client.status(name).sourceRecords() == sent);
      long epoch = epoch();
      Rig.eventually(() -> rig.client.status(name).published() >= epoch);
      return file;
    }

    Path put(int... numbers) throws IOException {
      Path hidden =
          Files.write(
              input.resolve(".next"),
              IntStream.of(numbers)
                  .mapToObj(n ->
                      (n % 10 == 0
                              ? "{\"op\":\"d\",\"before\":{\"n\":%d}}"
                              : "{\"op\":\"c\",\"after\":{\"n\":%d}}")
                          .formatted(n % 10 == 0 ? n + 1 : n))
                  .toList());
      sent += numbers.length;
      return Files.move(hidden, input.resolve(files++ + ".jsonl"));
    }

    /**
     * Deletes a file, so that a run which goes back differs. Returns the input that gives it up.
     */
    String lose(Path file) throws IOException {
      sent -= Files.readAllLines(file).size();
      Files.delete(file);
      return "numbers=%s?follow=true&idle=never&lost=%s".formatted(input, file.getFileName());
    }

    /** A purge also takes the epochs of the next moments. */
    void sendUntilCaptured(int number) throws Exception {
      long purged = epoch();
      Rig.eventually(() ->
          new Manifest(rig.cluster.store(), name)
              .read().epochs().stream()
                  .anyMatch(it -> it.number() > purged && it.status() == Epoch.Status.LISTED));
      send(number);
    }

    long epoch() throws IOException {
      return new Manifest(rig.cluster.store(), name).read().lastEpoch();
    }

    void assertEverywhere(Integer... numbers) throws Exception {
      assertThat(rows()).containsExactly(numbers);
      assertThat(topic()).containsExactly(numbers);
      assertThat(lake()).containsExactly(numbers);
    }

    List<Integer> rows() throws IOException {
      return server.sql("SELECT n FROM " + place + " ORDER BY n").stream()
          .map(Integer::valueOf)
          .toList();
    }

    List<Integer> topic() {
      Map<String, String> last = new HashMap<>();
      rig.kafka
          .records(place)
          .forEach(it ->
              last.compute(
                  new String(it.key(), UTF_8),
                  (_, _) -> it.value() == null ? null : new String(it.value(), UTF_8)));
      return numbersIn(last.values());
    }

    List<Integer> lake() throws IOException {
      return numbersIn(
          new RealPlace.Lake(new RealPlace.Servers(rig, server, null, dir), place).read());
    }

    private static List<Integer> numbersIn(Collection<String> rows) {
      return rows.stream()
          .map(it -> Integer.valueOf(it.replaceFirst(".*\"n\":(\\d+).*", "$1")))
          .sorted()
          .toList();
    }
  }
}
