package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.faults.rig.Wait;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Repairs scripts on a real node, and then reads their tables and topics. */
@EnabledIf(PostgresServer.INSTALLED)
class RepairsIT {
  private static final int REFUSED = 2;
  private static final int CANNOT_VERIFY = 3;

  @TempDir static Path dir;
  private static Rig rig;
  private static PostgresServer server;

  /** Of the test's pipeline, and of the topic that it reads as the table {@code events}. */
  private String name;

  private String said;
  private Path mended;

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
  void aRepairRunsWithTheScriptsUrls() throws Exception {
    server.sql(
        "CREATE TABLE urls (id text PRIMARY KEY, n bigint); CREATE TABLE added (LIKE urls INCLUDING"
            + " ALL)");
    String copy = table("urls", "urls", "n") + "INSERT INTO urls SELECT id, %s FROM events;";
    submit("urls", copy.formatted("n"), "a", 5);
    awaitRows("urls", "a|5");

    assertThat(repair(copy.formatted("n + place"))).as(said).isEqualTo(CANNOT_VERIFY);
    assertThat(repair(copy.formatted("n").replace("'urls'", "'added'")))
        .as(said)
        .isEqualTo(REFUSED);
    assertThat(
            repair(
                "SET 'table.exec.source.idle-timeout' = '1 s';"
                    + copy.formatted("n + 1")
                    + copy.formatted("-n").replace("urls", "added")))
        .as(said)
        .isZero();
    awaitRows("urls", "a|6");
    awaitRows("added", "a|-5");
    run("status", name);
    assertThat(said).contains("idle=1000ms");
  }

  @Test
  void onlyRowsThatThePipelineMadeAreDeleted() throws Exception {
    server.sql(
        """
        CREATE TABLE own (id text PRIMARY KEY, n bigint); CREATE TABLE filled (LIKE own INCLUDING ALL);
        CREATE TABLE wider (LIKE own INCLUDING ALL, email text); CREATE TABLE widened (LIKE own INCLUDING ALL);
        INSERT INTO filled VALUES ('a', 1)\
        """);
    String script =
        Stream.of("own", "filled", "wider", "widened")
            .map(it ->
                table(it, it, "n")
                    + "INSERT INTO "
                    + it
                    + " SELECT id, n FROM events WHERE n > %1$d;")
            .collect(joining());
    submit("made", script.formatted(0), "a", 5, "b", 50);
    awaitRows("widened", "a|5", "b|50");
    server.sql("ALTER TABLE widened ADD email text DEFAULT 'kept'");

    assertThat(repair(script.formatted(10))).as(said).isEqualTo(CANNOT_VERIFY);
    assertThat(said)
        .contains("own gets the right", "filled has keys", "wider has keys", "widened has keys");
    resumeWith("c", 60);
    awaitRows("own", "b|50", "c|60");
    awaitRows("filled", "a|5", "b|50", "c|60");
    awaitRows("wider", "a|5|", "b|50|", "c|60|");
    awaitRows("widened", "a|5|kept", "b|50|kept", "c|60|kept");
  }

  @Test
  void nothingIsDeletedFromAFilledTableThatTheRepairMovesTo() throws Exception {
    server.sql(
        "CREATE TABLE former (id text PRIMARY KEY, n bigint); CREATE TABLE latter (LIKE former"
            + " INCLUDING ALL); INSERT INTO latter VALUES ('a', 1)");
    String script =
        table("o", "former", "n") + "INSERT INTO o SELECT id, n FROM events WHERE n > %d;";
    submit("moving", script.formatted(0), "a", 5);
    awaitRows("former", "a|5");
    assertThat(repair(script.formatted(10), 1, "--stop")).as(said).isZero();
    String moved =
        "--out=o=" + rig.client.running(name).outputs().get("o").replace("former", "latter");

    assertThat(run("upgrade", name, "--repair", mended, "--apply", moved))
        .as(said)
        .isEqualTo(CANNOT_VERIFY);

    resumeWith("c", 60);
    awaitRows("latter", "a|1", "c|60");
  }

  @Test
  void aTopicOfEventsGetsNoneTwice() throws Exception {
    rig.kafka.create("appended", 1);
    rig.kafka.create("upserted", 1);
    String script =
        """
        CREATE TABLE appended (id STRING, n BIGINT) WITH ('connector' = 'kafka', 'topic' = 'appended', 'key.fields' = 'id', %1$s);
        CREATE TABLE upserted (id STRING PRIMARY KEY NOT ENFORCED, n BIGINT) WITH ('connector' = 'upsert-kafka', 'topic' = 'upserted', %1$s);
        INSERT INTO appended SELECT id, n FROM events WHERE %2$s;
        INSERT INTO upserted SELECT id, n FROM events WHERE %2$s;
        """;
    String options =
        "'key.format' = 'json', 'value.format' = 'json', 'properties.bootstrap.servers' = '"
            + rig.broker.address()
            + "'";
    submit("topics", script.formatted(options, "n > 1"), "a", 1, "a", 2, "b", 3);
    Rig.eventually(() -> numbers("appended").size() == 2);

    assertThat(repair(script.formatted(options, "n <> 3"))).as(said).isZero();
    resumeWith("c", 4);
    Rig.eventually(() -> numbers("appended").contains("4") && numbers("upserted").contains("4"));
    assertThat(numbers("appended")).containsExactly("2", "3", "4");
    assertThat(numbers("upserted")).containsExactlyInAnyOrder("2", "3", "deleted", "2", "4");
    assertThat(said).contains("apply its 2 corrections");
  }

  @Test
  void aRowThatAnotherWriterAddedLaterIsNotDeleted() throws Exception {
    List<String> tables = List.of("alone", "beneath", "above");
    var script = new StringBuilder();
    for (String it : tables) {
      server.sql("CREATE TABLE " + it + " (id text PRIMARY KEY, n bigint)");
      script.append(
          table(it, it, "n") + "INSERT INTO " + it + " SELECT id, n FROM events WHERE n > %1$d;");
    }
    submit("later", script.toString().formatted(0), "b", 40);
    server.sql("INSERT INTO beneath VALUES ('a', 1)");
    send("a", 5, "b", 50);
    for (String it : tables) {
      awaitRows(it, "a|5", "b|50");
    }
    server.sql("INSERT INTO above VALUES ('a', 1) ON CONFLICT (id) DO UPDATE SET n = 1");

    assertThat(repair(script.toString().formatted(10))).as(said).isEqualTo(CANNOT_VERIFY);
    assertThat(said).contains("alone gets the right", "beneath has keys", "above has keys");
    resumeWith("c", 60);
    awaitRows("alone", "b|50", "c|60");
    awaitRows("beneath", "a|5", "b|50", "c|60");
    awaitRows("above", "a|1", "b|50", "c|60");
  }

  /** The messages 1, 2 and 3 have one key, and 10 has another. The bug drops 1. */
  @ParameterizedTest
  @CsvSource({
    "delete, 0, , 2 3 10 20",
    "delete, 3, append, 2 3 10 20",
    "delete, 10, replace, 2 3 10 deleted 3 20",
    "compact, 3, , 2 3 10 2 20"
  })
  void aMessageOfJavaIsRepeatedOnlyIfItsKeyIsKnownToReplace(
      String policy, int dropped, String answer, String expected) throws Exception {
    name = policy + dropped;
    String out = name + "-out";
    rig.kafka.create(name + "-in", 1);
    rig.kafka.create(new NewTopic(out, 1, (short) 1).configs(Map.of("cleanup.policy", policy)));
    rig.send(name, 0, 1, 4);
    rig.send(name, 0, 10, 11);
    rig.submit(name, "keyed", "", "");
    Rig.eventually(() -> numbers(out).contains("10"));
    rig.client.stop(name);

    List<Object> command =
        new ArrayList<>(
            List.of(
                "repair",
                name,
                "--set=drop=" + dropped,
                "--from-epoch=1",
                "--apply",
                "-o",
                dir.resolve(name)));
    if (answer != null) {
      assertThat(run(command.toArray())).as(said).isEqualTo(REFUSED);
      assertThat(said).contains("--keys out=replace", "--keys out=append");
      command.set(command.size() - 1, dir.resolve(name + answer));
      command.add("--keys=out=" + answer);
    }
    assertThat(run(command.toArray())).as(said).isZero();
    assertThat(said.contains("by hand")).as(said).isEqualTo(expected.equals("2 3 10 20"));
    rig.client.resume(name);
    rig.send(name, 0, 20, 21);
    Rig.eventually(() -> numbers(out).contains("20"));
    assertThat(String.join(" ", numbers(out))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "producer, 10 77 20",
    "pipeline, 10 10 20",
    "forgotten, 10 10 20",
    "at-least-once, 10 10 20",
    "expired, 10 deleted 20"
  })
  void anotherWritersMessageGetsNoTombstone(String other, String expected) throws Exception {
    name = "beside-" + other;
    String out = name + "-out";
    rig.topics(name, 1);
    rig.send(name, 0, 10, 11);
    if (other.equals("expired")) {
      writeByAnotherPipeline(out, "exactly-once", 1);
      rig.kafka
          .admin()
          .deleteRecords(Map.of(new TopicPartition(out, 0), RecordsToDelete.beforeOffset(-1)))
          .all()
          .get();
    }
    rig.submit(name, "keyed", "", "");
    Rig.eventually(() -> numbers(out).size() == 1);
    rig.client.stop(name);
    if (other.equals("producer")) {
      rig.producer.send(new ProducerRecord<>(out, "k1", "77")).get();
    } else if (!other.equals("expired")) {
      writeByAnotherPipeline(out, other.equals("at-least-once") ? other : "exactly-once", 2);
    }
    if (other.equals("forgotten")) {
      rig.kafka
          .admin()
          .deleteConsumerGroups(groups("reprise-other-" + name + "-.*-\\d+"))
          .all()
          .get();
    }

    int exit =
        run(
            "repair",
            name,
            "--set=drop=10",
            "--from-epoch=1",
            "--apply",
            "--keys=out=replace",
            "-o",
            dir.resolve(name));

    assertThat(exit).as(said).isEqualTo(expected.contains("deleted") ? 0 : CANNOT_VERIFY);
    rig.client.resume(name);
    rig.send(name, 0, 20, 21);
    Rig.eventually(() -> numbers(out).contains("20"));
    assertThat(String.join(" ", numbers(out))).isEqualTo(expected);
  }

  private static List<String> groups(String pattern) throws Exception {
    return rig.kafka.admin().listGroups().all().get().stream()
        .map(GroupListing::groupId)
        .filter(it -> it.matches(pattern))
        .toList();
  }

  private void writeByAnotherPipeline(String topic, String delivery, int recordsAfter)
      throws Exception {
    String own = name;
    submit(
        "other-" + own,
        """
        CREATE TABLE out_ (id STRING PRIMARY KEY NOT ENFORCED, n BIGINT) WITH ('connector' = 'upsert-kafka', 'topic' = '%s',
          'key.format' = 'raw', 'value.format' = 'json', 'value.fields-include' = 'EXCEPT_KEY', 'properties.bootstrap.servers' = '%s',
          'sink.delivery-guarantee' = '%s');
        INSERT INTO out_ SELECT id, n FROM events;
        """
            .formatted(topic, rig.broker.address(), delivery),
        "k1",
        10);
    Rig.eventually(() -> numbers(topic).size() == recordsAfter);
    rig.client.stop(name);
    name = own;
  }

  @Test
  void keysThatTheirColumnRoundsOrParsesToOneAreLeft() throws Exception {
    server.sql(
        """
        CREATE TABLE sizes (id numeric(4, 1) PRIMARY KEY, n bigint);
        CREATE TABLE dates (id date PRIMARY KEY, n bigint)\
        """);
    String script =
        table("sizes", "sizes", "n").replace("id STRING", "id DECIMAL(5, 2)")
            + table("dates", "dates", "n")
            + """
            INSERT INTO sizes SELECT CAST(n * 0.01 AS DECIMAL(5, 2)), n FROM events WHERE %1$s;
            INSERT INTO dates SELECT id, n FROM events WHERE %1$s;
            """;
    submit("rounded", script.formatted("TRUE"), "Jan 2 2026", 101);
    awaitRows("sizes", "1.0|101");
    send("2026-01-02", 100, "Jan 3 2026", 201);
    awaitRows("dates", "2026-01-02|100", "2026-01-03|201");

    assertThat(repair(script.formatted("n NOT IN (100, 201)"), 1, "--stop")).as(said).isZero();
    assertThat(run("upgrade", name, "--repair", mended, "--apply"))
        .as(said)
        .isEqualTo(CANNOT_VERIFY);

    assertThat(said).contains("2026-01-02", "1.00");
    resumeWith("2026-01-04", 300);
    awaitRows("sizes", "1.0|100", "3.0|300");
    awaitRows("dates", "2026-01-02|100", "2026-01-04|300");
  }

  @Test
  void aRepairedRowIsTracedToTheLineThatItCorrects() throws Exception {
    server.sql("CREATE TABLE traced (id text PRIMARY KEY, n bigint, reprise_id text)");
    String script =
        table("traced", "traced", "n") + "INSERT INTO traced SELECT id, n * %d FROM events;";
    String idOf = "SELECT reprise_id FROM traced WHERE n = ";
    submit("traced", script.formatted(1), "a", 1, "b", 7);
    Rig.eventually(() -> !server.sql(idOf + 7).isEmpty());
    String wrong = server.sql(idOf + 7).getFirst();

    assertThat(repair(script.formatted(2))).as(said).isZero();
    Rig.eventually(() -> !server.sql(idOf + 14).isEmpty());
    assertThat(run("trace", name, server.sql(idOf + 14).getFirst())).as(said).isZero();
    assertThat(said).contains("to correct " + wrong);
  }

  @ParameterizedTest
  @CsvSource({"copied, n, ''", "summed, SUM(n), GROUP BY id"})
  void anAddedRowIsTracedToTheEventThatProductionDropped(
      String table, String value, String grouping) throws Exception {
    server.sql("CREATE TABLE " + table + " (id text PRIMARY KEY, n bigint, reprise_id text)");
    String script =
        table(table, table, "n")
            + "INSERT INTO %s SELECT id, %s FROM events WHERE n > %%d %s;"
                .formatted(table, value, grouping);
    String idOf = "SELECT reprise_id FROM " + table + " WHERE n = ";
    submit(table, script.formatted(5), "a", 8, "overlooked", 1, "b", 7);
    Rig.eventually(() -> !server.sql(idOf + 7).isEmpty());

    assertThat(repair(script.formatted(0))).as(said).isZero();
    Rig.eventually(() -> !server.sql(idOf + 1).isEmpty());

    assertThat(run("trace", name, server.sql(idOf + 1).getFirst())).as(said).isZero();
    assertThat(said).contains("made of the event events.", "overlooked");
  }

  @Test
  void whatOnlyTheTableKnowsOfAKeyIsNotGuessed() throws Exception {
    server.sql(
        """
        CREATE TABLE texts (id text PRIMARY KEY, n bigint); CREATE TABLE uuids (id uuid PRIMARY KEY, n bigint);
        CREATE TABLE picky (LIKE texts INCLUDING ALL, CHECK (n <> 50))\
        """);
    String script =
        Stream.of("texts", "uuids", "picky")
            .map(it ->
                table(it, it, "n")
                    + "INSERT INTO "
                    + it
                    + " SELECT id, n FROM events WHERE n > %1$d;")
            .collect(joining())
            .replace("'picky'", "'picky', 'refused' = 'set-aside'");
    String id = "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11";
    submit("spelt", script.formatted(0), id, 50);
    awaitRows("uuids", id + "|50");
    send(id.toUpperCase(Locale.ROOT), 5, id, 5);
    Rig.eventually(() -> server.sql("SELECT n FROM picky").equals(List.of("5", "5")));

    assertThat(repair(script.formatted(10))).as(said).isEqualTo(CANNOT_VERIFY);
    assertThat(said)
        .contains(
            "texts gets the right value for 2", "uuids has one row for", "picky has set 1 of");
    awaitRows("texts", id + "|50");
    awaitRows("uuids", id + "|5");
  }

  @Test
  void nothingIsMadeOfStateOrMetadataThatTheScriptCouldNotHaveHad() throws Exception {
    server.sql("CREATE TABLE sums (id text PRIMARY KEY, n bigint)");
    String script =
        table("sums", "sums", "n") + "INSERT INTO sums SELECT id, SUM(%s) FROM events GROUP BY id;";
    submit("sums", script.formatted("n"), "a", 5);
    awaitRows("sums", "a|5");
    long next = new Manifest(rig.cluster.store(), name).read().lastEpoch() + 1;
    send("a", 70);
    awaitRows("sums", "a|75");
    rig.client.stop(name);

    Path negated = file(script.formatted("-n"));
    assertThat(run("try", name, "--code", negated, "--from-epoch=" + next))
        .as(said)
        .isEqualTo(CANNOT_VERIFY);
    assertThat(said).contains("would misread the state", "--keep-state");

    String id =
        rig.cluster
            .cli()
            .run("find", name, "--match=75", "--json")
            .objects()
            .getFirst()
            .get("id")
            .asText();
    Path bundle = dir.resolve("sums.bundle");
    assertThat(run("fetch", name, "--chain", id, "-o", bundle)).as(said).isZero();
    assertThat(run("replay", bundle, "--code", file(script.formatted("place"))))
        .as(said)
        .isEqualTo(CANNOT_VERIFY);
    assertThat(said).contains("metadata of events");

    rig.client.cancel(name);
    assertThat(
            run(
                "repair",
                name,
                "--code",
                negated,
                "--from-epoch=" + next,
                "-o",
                dir.resolve("sums")))
        .as(said)
        .isEqualTo(CANNOT_VERIFY);
  }

  @Test
  void aKeyKeepsItsEarlierValueThoughItsColumnsChangePlaces() throws Exception {
    server.sql("CREATE TABLE prices (id text, shop text, n bigint, PRIMARY KEY (id, shop))");
    String script =
        "CREATE TABLE prices (id STRING, shop STRING, n BIGINT, PRIMARY KEY (%s) NOT ENFORCED)"
            + in("prices")
            + "INSERT INTO prices SELECT id, 'york', n FROM events WHERE n > %d;";
    submit("order", script.formatted("id, shop", 0), "tea", 250);
    awaitRows("prices", "tea|york|250");
    rig.client.stop(name);
    long first = new Manifest(rig.cluster.store(), name).read().lastEpoch() + 1;
    assertThat(run("upgrade", name, file(script.formatted("shop, id", -1)))).as(said).isZero();
    resumeWith("tea", 0, "milk", 0);
    awaitRows("prices", "milk|york|0", "tea|york|0");

    assertThat(repair(script.formatted("shop, id", 0), first, "--apply")).as(said).isZero();
    resumeWith("jam", 90);
    Rig.eventually(() -> server.sql("TABLE prices").contains("jam|york|90"));
    assertThat(server.sql("TABLE prices ORDER BY 1"))
        .containsExactly("jam|york|90", "tea|york|250");
  }

  @Test
  void aLateApplyWritesOnceAndARowThatDoesNotFitIsRefused() throws Exception {
    server.sql("CREATE TABLE late (id text PRIMARY KEY, n smallint)");
    String script =
        table("late", "late", "n")
            + "INSERT INTO late SELECT id, SUM(n) * %d FROM events GROUP BY id;";
    submit("late", script.formatted(100), "a", 7);
    awaitRows("late", "a|700");
    assertThat(repair(script.formatted(100_000))).as(said).isEqualTo(REFUSED);
    assertThat(said).contains("can't hold 700000");

    assertThat(repair(script.formatted(1), 1, "--stop")).as(said).isZero();
    assertThat(run("upgrade", name, "--repair", mended)).as(said).isZero();
    assertThat(run("upgrade", name, "--repair", mended, "--apply")).as(said).isZero();
    awaitRows("late", "a|7");
    resumeWith("a", 1);
    awaitRows("late", "a|8");
    rig.client.stop(name);
    long last = new Manifest(rig.cluster.store(), name).read().lastEpoch();
    assertThat(run("upgrade", name, "--repair", mended, "--apply")).as(said).isZero();
    assertThat(new Manifest(rig.cluster.store(), name).read().lastEpoch()).isEqualTo(last);
  }

  @Test
  void aSecondApplyWritesJustTheOutputsThatTheFirstLeft() throws Exception {
    server.sql(
        "CREATE TABLE early (id text PRIMARY KEY, n bigint); CREATE TABLE tardy (LIKE early"
            + " INCLUDING ALL)");
    String script =
        table("early", "early", "n")
            + table("tardy", "tardy", "n")
            + "INSERT INTO early SELECT id, n * %1$d FROM events; INSERT INTO tardy SELECT id, n *"
            + " %1$d FROM events;";
    submit("halves", script.formatted(100), "a", 7);
    awaitRows("tardy", "a|700");
    assertThat(repair(script.formatted(1), 1, "--stop")).as(said).isZero();
    assertThat(run("upgrade", name, "--repair", mended, "--apply", "--keys=tardy=append"))
        .as(said)
        .isZero();
    awaitRows("early", "a|7");
    server.sql("UPDATE early SET n = 8");

    assertThat(run("upgrade", name, "--repair", mended, "--apply")).as(said).isZero();
    long last = new Manifest(rig.cluster.store(), name).read().lastEpoch();
    Rig.eventually(() -> rig.client.status(name).published() == last);
    assertThat(server.sql("TABLE tardy")).containsExactly("a|7");
    assertThat(server.sql("TABLE early")).containsExactly("a|8");
    assertThat(run("upgrade", name, "--repair", mended, "--apply")).as(said).isZero();
    assertThat(new Manifest(rig.cluster.store(), name).read().lastEpoch()).isEqualTo(last);
  }

  @Test
  void aLateApplyClaimsNoOutputThatTheFirstLeft() throws Exception {
    server.sql(
        "CREATE TABLE given (id text PRIMARY KEY, n bigint); CREATE TABLE passed (LIKE given"
            + " INCLUDING ALL)");
    String script =
        table("given", "given", "n")
            + table("passed", "passed", "n")
            + "INSERT INTO given SELECT id, n * %1$d FROM events; INSERT INTO passed SELECT id, n *"
            + " %1$d FROM events;";
    submit("collected", script.formatted(100), "a", 7);
    awaitRows("passed", "a|700");
    assertThat(repair(script.formatted(1), 1, "--stop")).as(said).isZero();
    Object[] first = {"upgrade", name, "--repair", mended, "--apply", "--keys=passed=append"};
    assertThat(run(first)).as(said).isZero();
    var manifest = new Manifest(rig.cluster.store(), name);
    long epoch = manifest.read().lastEpoch();
    assertThat(run("upgrade", name, "--capture", "none")).as(said).isZero();
    resumeWith("b", 1);
    Rig.eventually(() -> manifest.read().epoch(epoch).orElseThrow().commitChange() == 0);

    assertThat(run("upgrade", name, "--repair", mended, "--apply")).as(said).isEqualTo(REFUSED);
    assertThat(run(first)).as(said).isZero();
    awaitRows("passed", "a|700", "b|1");
  }

  /**
   * The bug and the fix each write random queries to a table of their own, to one that had rows,
   * and to two columns of a third. The same fix also runs for real, into copies of those tables.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachRowIsAsARealRunLeavesItOrIsListedAsLeft(int seed) throws Exception {
    var random = new SplittableRandom(seed);
    String repaired = "repaired" + seed;
    String real = "real" + seed;
    for (String schema : List.of(repaired, real)) {
      server.sql(
          """
          CREATE SCHEMA %s; SET search_path = %1$s;
          CREATE TABLE own (id text PRIMARY KEY, x bigint); CREATE TABLE filled (LIKE own INCLUDING ALL);
          CREATE TABLE shared (LIKE own INCLUDING ALL, y bigint);
          INSERT INTO filled SELECT 'k' || n, -n FROM generate_series(0, 20) n\
          """
              .formatted(schema));
    }
    List<Object> events = new ArrayList<>();
    for (int i = 0; i < 80; i++) {
      events.addAll(List.of("k" + random.nextInt(40), random.nextInt(10)));
    }
    events.addAll(List.of("last", 100));
    String fix = randomScript(random);
    submit(repaired, randomScript(random).replace("SCHEMA", repaired), events.toArray());
    awaitEverywhere(repaired, "last");
    int exit = repair(fix.replace("SCHEMA", repaired));
    Set<String> left = new HashSet<>();
    for (String line : Files.readAllLines(mended.resolve("corrections.jsonl"))) {
      JsonNode it = Json.MAPPER.readTree(line);
      if (it.has("lastValueUnknown")) {
        left.add(
            it.get("output").asText().replaceFirst("_.", "")
                + "|"
                + Json.MAPPER.readTree(it.get("key").asText()).get("id").asText());
      }
    }
    assertThat(exit).as(said).isEqualTo(left.isEmpty() ? 0 : CANNOT_VERIFY);
    assertThat(left).noneMatch(it -> it.startsWith("own|"));

    resumeWith("later", 100);
    assertThat(
            run(
                "submit",
                file(fix.replace("SCHEMA", real)),
                "--name",
                real,
                "--parallelism=2",
                "--epoch=300ms"))
        .as(said)
        .isZero();
    awaitEverywhere(repaired, "later");
    awaitEverywhere(real, "later");

    assertThat(rowsBut(left, repaired))
        .anyMatch(it -> it.startsWith("shared|k"))
        .isEqualTo(rowsBut(left, real));
  }

  private static String randomScript(SplittableRandom random) {
    var script = new StringBuilder();
    for (String output : List.of("own_x", "filled_x", "shared_x", "shared_y")) {
      List<String> queries =
          List.of(
              "id, n * %d FROM events WHERE n > %d",
              "id, SUM(n) * %d FROM events WHERE n > %d GROUP BY id",
              "id, SUM(n) * %d FROM events WHERE n > %d GROUP BY id HAVING COUNT(*) <> 2");
      // No order holds between two outputs, so real runs would differ if one of them deleted rows.
      String query = queries.get(random.nextInt(output.startsWith("shared") ? 2 : 3));
      String[] names = output.split("_", 2);
      script
          .append(table(output, "SCHEMA." + names[0], names[1]))
          .append(
              "INSERT INTO %s SELECT %s;"
                  .formatted(output, query.formatted(1 + random.nextInt(2), random.nextInt(7))));
    }
    return script.toString();
  }

  private static List<String> rowsBut(Set<String> left, String schema) throws IOException {
    return server
        .sql(
            "SET search_path = %s; SELECT 'own', *, 0 FROM own UNION SELECT 'filled', *, 0 FROM filled UNION SELECT 'shared', * FROM shared ORDER BY 1, 2"
                .formatted(schema))
        .stream()
        .filter(row -> left.stream().noneMatch(it -> row.startsWith(it + "|")))
        .toList();
  }

  private static void awaitEverywhere(String schema, String id) throws Exception {
    Rig.eventually(() ->
        rowsBut(Set.of(), schema).stream()
                .filter(it -> it.matches("\\w+\\|" + id + "\\|\\d+\\|\\d+"))
                .count()
            == 3);
  }

  private static String table(String alias, String table, String column) {
    return "CREATE TABLE %s (id STRING PRIMARY KEY NOT ENFORCED, %s BIGINT)"
            .formatted(alias, column)
        + in(table);
  }

  private static String in(String table) {
    return " WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:%d/postgres', 'table-name' = '%s', 'username' = 'postgres');\n"
        .formatted(server.port(), table);
  }

  private Path file(String script) throws IOException {
    String events =
        """
        CREATE TABLE events (id STRING, n BIGINT, place BIGINT METADATA FROM 'offset' VIRTUAL) WITH ('connector' = 'kafka',
          'topic' = '%s', 'properties.bootstrap.servers' = '%s', 'scan.startup.mode' = 'earliest-offset', 'format' = 'json');
        """
            .formatted(name, rig.broker.address());
    return Files.writeString(Files.createTempFile(dir, name, ".sql"), events + script);
  }

  private void submit(String pipeline, String script, Object... idsAndNumbers) throws Exception {
    name = pipeline;
    rig.kafka.create(name, 1);
    send(idsAndNumbers);
    assertThat(run("submit", file(script), "--name", name, "--parallelism=2", "--epoch=300ms"))
        .as(said)
        .isZero();
  }

  private void send(Object... idsAndNumbers) throws Exception {
    for (int i = 0; i < idsAndNumbers.length; i += 2) {
      rig.producer
          .send(
              new ProducerRecord<>(
                  name,
                  "{\"id\":\"%s\",\"n\":%s}".formatted(idsAndNumbers[i], idsAndNumbers[i + 1])))
          .get();
    }
  }

  private void resumeWith(Object... idsAndNumbers) throws Exception {
    rig.client.resume(name);
    send(idsAndNumbers);
  }

  private int repair(String script) throws Exception {
    return repair(script, 1, "--apply");
  }

  private int repair(String script, long first, String how) throws Exception {
    rig.client.stop(name); // This waits for every capture to be listed.
    mended = Files.createTempDirectory(dir, "mended");
    return run("repair", name, "--code", file(script), "--from-epoch=" + first, how, "-o", mended);
  }

  private int run(Object... arguments) throws Exception {
    var result = rig.cluster.cli().run(arguments);
    said = result.out() + result.err();
    return result.exit();
  }

  private static List<String> numbers(String topic) {
    return rig.kafka.records(topic).stream()
        .map(it ->
            it.value() == null ? "deleted" : new String(it.value(), UTF_8).replaceAll("\\D", ""))
        .toList();
  }

  private static void awaitRows(String table, String... rows) throws Exception {
    String query = "TABLE " + table + " ORDER BY 1";
    Wait.until(Duration.ofMinutes(2), () -> server.sql(query).equals(List.of(rows)));
    assertThat(server.sql(query)).containsExactly(rows);
  }
}
