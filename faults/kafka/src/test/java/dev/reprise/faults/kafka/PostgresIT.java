package dev.reprise.faults.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.client.ClusterClient;
import dev.reprise.faults.kafka.accounts.Accounts;
import dev.reprise.faults.rig.Wait;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.fixtures.PostgresServer;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.regex.Pattern;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;
import org.junit.jupiter.api.io.TempDir;

/** Pipelines between Kafka and PostgreSQL, on a real node with the packaged plug-in. */
@EnabledIf(PostgresServer.INSTALLED)
class PostgresIT {
  private static final String PASSWORD = "s3cret&of-the-database";

  @TempDir static Path dir;
  private static Rig rig;
  private static PostgresServer server;

  @BeforeAll
  static void start() throws Exception {
    server = PostgresServer.start();
    server.sql(
        "CREATE USER reprise REPLICATION PASSWORD '%s'; ALTER DATABASE postgres OWNER TO reprise"
            .formatted(PASSWORD));
    rig = new Rig(dir);
    Files.writeString(rig.secrets.resolve("db"), PASSWORD);
  }

  @AfterAll
  static void stop() throws IOException {
    try (var _ = server) {
      rig.close();
    }
  }

  @Test
  void aCopyBesideItsOriginalLeavesThatItsSlotAndItsGroup() throws Exception {
    server.sql(
        "CREATE TABLE drilled (n int PRIMARY KEY); ALTER TABLE drilled REPLICA IDENTITY FULL;"
            + " INSERT INTO drilled VALUES (1)");
    rig.topics("drill", 1);
    Path script =
        Files.writeString(
            dir.resolve("drill.sql"),
            """
            CREATE TABLE db (n INT) WITH ('connector' = 'postgres-cdc', 'hostname' = '127.0.0.1', 'port' = '%d',
              'database-name' = 'postgres', 'schema-name' = 'public', 'table-name' = 'drilled', 'username' = 'postgres');
            CREATE TABLE topic (n INT) WITH ('connector' = 'kafka', 'topic' = 'drill-in', 'format' = 'json',
              'properties.bootstrap.servers' = '%s', 'properties.group.id' = 'live', 'scan.startup.mode' = 'group-offsets', 'properties.auto.offset.reset' = 'earliest');
            CREATE TABLE copied (n INT) WITH ('connector' = 'filesystem', 'path' = '%s/drill', 'format' = 'debezium-json');
            INSERT INTO copied SELECT n FROM db UNION ALL SELECT n FROM topic;
            """
                .formatted(server.port(), rig.broker.address(), dir));
    reprise("submit", script, "--name=drill", "--epoch=300ms", "--parallelism=1");
    Rig.eventually(() -> rig.client.status("drill").sourceRecords() == 1);
    rig.client.stop("drill");
    server.sql("SELECT pg_copy_logical_replication_slot('reprise_drill_db', 'spare')");
    String slot =
        rig.client.running("drill").inputs().get("db") + "&publication=reprise_drill_db&slot=";
    assertThatThrownBy(() ->
            reprise(
                "fork",
                "drill",
                "trial",
                "--in=db=" + slot + "absent",
                "--out=copied=" + dir + "/trial"))
        .hasMessageContaining("the slot absent");

    reprise("backup", dir.resolve("copy"));
    try (Store copy = Stores.open(dir + "/copy")) {
      copy.delete(Secret.OBJECT);
      reprise("cluster", "up", "--nodes=1", "--dir", dir.resolve("beside"), "--store", copy.url());
      try (var client = ClusterClient.connect(copy)) {
        assertThatThrownBy(() -> reprise("restore", "drill", "--store", copy.url(), "--moved"))
            .hasMessageContaining("replication slot or consumer group");
        String elsewhere = "--out=copied=" + dir + "/elsewhere";
        assertThatThrownBy(() -> reprise("restore", "drill", "--store", copy.url(), elsewhere))
            .hasMessageContaining("replication slot");
        reprise("restore", "drill", "--store", copy.url(), elsewhere, "--in=db=" + slot + "spare");
        assertThat(client.running("drill").inputs().get("topic")).doesNotContain("group=live");
      } finally {
        reprise("cluster", "down", "--dir", dir.resolve("beside"));
      }
    }
    rig.client.cancel("drill");

    reprise("backup", dir.resolve("ended"));
    try (Store copy = Stores.open(dir + "/ended")) {
      copy.delete(Secret.OBJECT);
      reprise("cluster", "up", "--nodes=1", "--dir", dir.resolve("after"), "--store", copy.url());
      reprise("cluster", "down", "--dir", dir.resolve("after"));
      reprise("restore", "--store", copy.url()); // It must not forget that the copy is apart.
      reprise("cluster", "up", "--nodes=1", "--dir", dir.resolve("after"), "--store", copy.url());
      try {
        assertThatThrownBy(() -> reprise("restore", "drill", "--store", copy.url(), "--moved"))
            .as("since a fork would take the slot")
            .hasMessageContaining("replication slot or consumer group");
      } finally {
        reprise("cluster", "down", "--dir", dir.resolve("after"));
      }
    }
  }

  @Test
  void aQueryLeavesNoSlot() throws Exception {
    server.sql(
        "CREATE TABLE zeros (n int PRIMARY KEY); ALTER TABLE zeros REPLICA IDENTITY FULL; INSERT"
            + " INTO zeros VALUES (0)");
    String script =
        """
        CREATE TABLE zeros (n INT) WITH ('connector' = 'postgres-cdc', 'hostname' = '127.0.0.1', 'port' = '%d',
          'database-name' = 'postgres', 'schema-name' = 'public', 'table-name' = 'zeros', 'username' = 'postgres');
        SELECT 1 / n FROM zeros\
        """
            .formatted(server.port());
    assertThatThrownBy(() -> reprise("sql", "-e", script)).hasMessageContaining("by zero");
    assertThat(
            server.sql(
                "SELECT slot_name FROM pg_replication_slots; SELECT pubname FROM pg_publication"))
        .noneMatch(it -> it.endsWith("zeros"));
  }

  private static Path copying(String table, String columns, String read) throws IOException {
    return Files.writeString(
        dir.resolve(table + ".sql"),
        """
        CREATE TABLE %s (%s, PRIMARY KEY (id) NOT ENFORCED) WITH ('connector' = 'postgres-cdc', 'hostname' = '127.0.0.1', 'port' = '%d',
          'database-name' = 'postgres', 'schema-name' = 'public', 'table-name' = '%1$s', 'username' = 'postgres',
          'scan.startup.mode' = 'latest-offset');
        CREATE TABLE %1$s_copy (id INT, n INT, PRIMARY KEY (id) NOT ENFORCED) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:%3$d/postgres',
          'table-name' = '%1$s_copy', 'username' = 'reprise', 'password' = '${secret:db}');
        INSERT INTO %1$s_copy SELECT id, %4$s FROM %1$s;
        """
            .formatted(table, columns, server.port(), read));
  }

  private static void makeWithCopy(String table) throws IOException {
    sql(
        """
        CREATE TABLE # (id int PRIMARY KEY, userid int, twice int GENERATED ALWAYS AS (2 * id) STORED);
        ALTER TABLE # REPLICA IDENTITY FULL; CREATE TABLE #_copy (id int PRIMARY KEY, n int)
        """
            .replace("#", table));
  }

  @Test
  void aColumnThatTheChangesLackIsNotReadAsNull() throws Exception {
    makeWithCopy("users");
    String columns = "id INT, userId INT, twice INT, later INT";
    for (String wrong : List.of("userId", "twice", "later")) {
      assertThatThrownBy(() -> reprise("submit", copying("users", columns, wrong), "--name=users"))
          .hasMessageContaining("no column '" + wrong + "'");
    }
    reprise("submit", copying("users", columns, "id"), "--name=users", "--epoch=300ms");
    reprise("upgrade", "users", copying("users", columns, "later"));
    rig.awaitProblem("users", "no column 'later'");
    sql("ALTER TABLE users ADD later int; INSERT INTO users (id, later) VALUES (1, 7)");
    awaitRows("TABLE users_copy", "1|7");
    rig.client.cancel("users");
  }

  @Test
  void aPurgeDropsASlotThatNobodyElseHasMadeOrNeeds() throws Exception {
    for (String name : List.of("own", "remade", "forked")) {
      makeWithCopy(name);
      reprise("submit", copying(name, "id INT", "id"), "--name=" + name, "--epoch=300ms");
      sql("INSERT INTO " + name + " VALUES (1)");
      awaitRows("TABLE " + name + "_copy", "1|1");
      rig.client.cancel(name);
      awaitRows("SELECT active::text FROM pg_replication_slots" + ofSlot(name), "false");
    }
    sql("SELECT pg_drop_replication_slot('reprise_remade_remade')");
    sql("INSERT INTO remade VALUES (2)");
    sql("SELECT pg_create_logical_replication_slot('reprise_remade_remade', 'pgoutput')");
    reprise("fork", "forked", "heir");
    rig.client.stop("heir");

    reprise("purge", "own", "--all");
    assertThat(sql("SELECT 1 FROM pg_replication_slots" + ofSlot("own"))).isEmpty();
    for (String name : List.of("remade", "forked")) {
      var purged = rig.cluster.cli().run("purge", name, "--all");
      purged.orThrow();
      assertThat(purged.err()).contains("pg_drop_replication_slot");
      awaitRows("SELECT active::text FROM pg_replication_slots" + ofSlot(name), "false");
      sql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots" + ofSlot(name));
    }
    rig.client.cancel("heir");
  }

  /** A hold keeps the parent's state until its fork has begun. */
  @Test
  void aSlotGoesWithTheLastStateThatCouldCarryOnFromIt() throws Exception {
    makeWithCopy("aged");
    Path script = copying("aged", "id INT", "id");
    reprise("submit", script, "--name=aged", "--epoch=300ms", "--retention=4s");
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    rig.client.hold("aged", Instant.EPOCH, tomorrow, tomorrow);
    sql("INSERT INTO aged VALUES (1)");
    awaitRows("TABLE aged_copy", "1|1");
    rig.client.cancel("aged");
    reprise("fork", "aged", "younger");
    rig.client.stop("younger");
    String active = "SELECT active::text FROM pg_replication_slots" + ofSlot("aged");
    awaitRows(active, "false");

    rig.client.hold("aged", Instant.EPOCH, tomorrow, Instant.EPOCH);
    Rig.eventually(() -> new Manifest(rig.cluster.store(), "aged").read().snapshots().isEmpty());
    assertThat(sql(active)).as("the fork still needs it").containsExactly("false");

    rig.client.cancel("younger");
    awaitRows(active);
  }

  private static String ofSlot(String pipeline) {
    return " WHERE slot_name = 'reprise_%s_%1$s'".formatted(pipeline);
  }

  /** A pipeline that is stopped stands for one whose tasks are slow to start. */
  @Test
  void anInputWithNoSnapshotGetsEveryChangeOnceItsCommandHasReturned() throws Exception {
    makeWithCopy("early");
    makeWithCopy("added");
    reprise("submit", copying("early", "id INT", "id"), "--name=begun", "--epoch=300ms");
    sql("INSERT INTO early VALUES (1)");
    assertThat(sql("SELECT slot_name FROM pg_replication_slots")).contains("reprise_begun_early");
    awaitRows("TABLE early_copy", "1|1");
    rig.client.stop("begun");
    Path next = copying("added", "id INT", "id");
    Files.writeString(next, Files.readString(dir.resolve("early.sql")) + Files.readString(next));
    reprise("upgrade", "begun", next);
    assertThat(sql("SELECT slot_name FROM pg_replication_slots")).contains("reprise_begun_added");
    sql("INSERT INTO added VALUES (2)");
    rig.client.resume("begun");
    awaitRows("TABLE added_copy", "2|2");
    var dropped =
        rig.cluster.cli().run("upgrade", "begun", dir.resolve("early.sql"), "--drop=added");
    dropped.orThrow();
    assertThat(dropped.err())
        .contains("pg_drop_replication_slot('reprise_begun_added')")
        .doesNotContain("reprise_begun_early");
    rig.client.cancel("begun");
  }

  @Test
  void oneCommandPutsABugsWrongRowsRightInATableAndATopic() throws Exception {
    sql(
        """
        CREATE TABLE owners AS SELECT 1 account, 'Ann' AS name;
        CREATE TABLE balances (account int PRIMARY KEY, owner text, cents bigint CHECK (cents < 1000),
          reprise_id text)\
        """);
    rig.topics("accounts", 1);
    reprise(
        "submit",
        PipelineJar.of(dir, Accounts.class),
        "--name=accounts",
        "--parallelism=2",
        "--epoch=300ms",
        "--set=fee=1",
        "--set=owners=" + url("owners"),
        "--in=postings=" + rig.broker.url("accounts-in"),
        "--out=table=" + url("balances"),
        "--out=topic=" + rig.broker.url("accounts-out"));
    // The bug leaves the first account wrong, the second open and the third closed.
    post(1, 100, 1, -10, 2, 5, 2, -5, 3, 8, 3, -7, 4, 40);
    String balances = "SELECT account, owner, cents FROM balances ORDER BY 1";
    awaitRows(balances, "1|Ann|89", "2||-1", "4||40");

    post(5, 5000, 4, 2);
    rig.awaitProblem("accounts", "refuses the row balance.");
    reprise(
        "upgrade",
        "accounts",
        "--out=table=" + url("balances") + "&refused=set-aside",
        "--redirect=table");
    awaitRows(balances, "1|Ann|89", "2||-1", "4||42");
    assertThat(sql("SELECT record FROM reprise_refused"))
        .containsExactly("{\"account\":5,\"owner\":null,\"cents\":5000}");
    String wrongId = sql("SELECT reprise_id FROM balances WHERE account = 1").getFirst();

    rig.client.stop("accounts"); // This waits for every capture to be listed.
    rig.client.resume("accounts");
    reprise(
        "repair",
        "accounts",
        "--set=fee=0",
        "--from-epoch=1",
        "--apply",
        "-o",
        dir.resolve("mended"));
    rig.restartNode();
    post(4, -1);
    awaitRows(balances, "1|Ann|90", "3||1", "4||41");
    rig.client.stop("accounts");
    List<String> topic =
        rig.kafka.records("accounts-out").stream()
            .map(it -> new String(it.value() == null ? it.key() : it.value(), UTF_8))
            .toList();
    assertThat(topic).hasSize(13).endsWith("{\"account\":4,\"owner\":null,\"cents\":41}");
    assertThat(topic.subList(9, 12))
        .containsExactlyInAnyOrder(
            "{\"account\":1,\"owner\":\"Ann\",\"cents\":90}",
            "{\"account\":2}",
            "{\"account\":3,\"owner\":null,\"cents\":1}");

    sql("DROP TABLE owners, balances");
    assertThat(reprise("trace", "accounts", wrongId)).contains("-10");
    assertThat(rig.cluster.cli().run("audit", "accounts").out()).contains(" 0 diverged");
    assertThat(new Manifest(rig.cluster.store(), "accounts").read().versions().toString())
        .doesNotContain(PASSWORD);
  }

  @Test
  void theGuideFromKafkaToPostgresWorks() throws Exception {
    List<String> blocks = follow("kafka-to-postgres.md", "totals", "payments");
    String totals = "SELECT card, spent, last_paid FROM totals ORDER BY card";
    awaitRows(totals, blocks.get(3).split("\n", 0));

    rig.client.stop("totals");
    assertThat(
            reprise(
                "trace",
                "totals",
                sql("SELECT reprise_id FROM totals WHERE card = 'a'").getFirst()))
        .contains("0.25");
    Path fixed =
        Files.writeString(
            dir.resolve("fixed.sql"),
            blocks.get(1).replace("FROM payments", "FROM payments WHERE amount <> 3"));
    reprise(
        "repair",
        "totals",
        "--code",
        fixed,
        "--from-epoch=1",
        "--apply",
        "-o",
        dir.resolve("fixed"));
    awaitRows(totals, "a|12.75|2027-01-31 09:02:00.5");
  }

  @Test
  void theGuideToChangeStreamsWorksThroughAKill() throws Exception {
    List<String> blocks = follow("change-streams.md", "enriched", "orders");
    awaitRows("TABLE enriched ORDER BY id", blocks.get(3).split("\n", 0));
    rig.restartNode();
    sql(blocks.get(4));
    awaitRows("TABLE enriched ORDER BY id", blocks.get(5).split("\n", 0));
    rig.client.stop("enriched");
    assertThat(rig.cluster.cli().run("audit", "enriched").out()).contains(" 0 diverged");
  }

  /**
   * Makes a guide's tables, submits its script and sends its input. Returns all its blocks of data.
   */
  private static List<String> follow(String guide, String name, String topic) throws Exception {
    String text =
        Files.readString(Path.of("../../docs/guides", guide))
            .replace("localhost:9092", "BROKER")
            .replace("5432", "" + server.port())
            .replace("BROKER", rig.broker.address())
            .replace("localhost", "127.0.0.1")
            .replace("shop", "postgres");
    List<String> blocks =
        Pattern.compile("(?s)```(?:sql|json|text)\n(.*?)```")
            .matcher(text)
            .results()
            .map(it -> it.group(1))
            .toList();
    sql(blocks.get(0));
    rig.kafka.create(topic, 1);
    for (String line : blocks.get(2).lines().toList()) {
      send(topic, line);
    }
    reprise(
        "submit",
        Files.writeString(dir.resolve(name + ".sql"), blocks.get(1)),
        "--name",
        name,
        "--parallelism=2",
        "--freshness=2s");
    return blocks;
  }

  private static String url(String table) {
    return "postgres://127.0.0.1:%d/postgres/%s?user=reprise&password=${secret:db}"
        .formatted(server.port(), table);
  }

  private static List<String> sql(String statements) throws IOException {
    return server.sql("SET ROLE reprise; " + statements);
  }

  private static void awaitRows(String query, String... rows) throws Exception {
    Wait.until(Duration.ofMinutes(3), () -> sql(query).equals(List.of(rows)));
    assertThat(sql(query)).containsExactly(rows);
  }

  private static String reprise(Object... arguments) throws Exception {
    var result = rig.cluster.cli().run(arguments);
    result.orThrow();
    return result.out();
  }

  private static void post(int... accountsAndCents) throws Exception {
    for (int i = 0; i < accountsAndCents.length; i += 2) {
      send(
          "accounts-in",
          "{\"account\":%d,\"cents\":%d}".formatted(accountsAndCents[i], accountsAndCents[i + 1]));
    }
  }

  private static void send(String topic, String value) throws Exception {
    rig.producer.send(new ProducerRecord<>(topic, value)).get();
  }
}
