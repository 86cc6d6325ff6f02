package dev.reprise.cli;

import static dev.reprise.fixtures.Await.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Scripts, through the real command. */
class SqlIT {
  private static final Path EXAMPLE = Shell.REPOSITORY.resolve("examples/sql-revenue");

  @TempDir Path dir;
  private Shell shell;

  @BeforeEach
  void copyTheExample() throws IOException {
    shell = new Shell(dir);
    Files.copy(
        EXAMPLE.resolve("orders/orders.jsonl"),
        Files.createDirectory(dir.resolve("orders")).resolve("orders.jsonl"));
    for (String script : List.of("revenue.sql", "revenue-bug.sql")) {
      Files.copy(EXAMPLE.resolve("src/main/sql", script), dir.resolve(script));
    }
  }

  @AfterEach
  void stopTheCluster() throws Exception {
    if (Files.exists(dir.resolve("cluster"))) {
      shell.run("cluster", "down", "--dir", "cluster");
    }
  }

  @Test
  void aCrashNamesItsScript() throws Exception {
    Files.writeString(dir.resolve("ratio.sql"), "SELECT n,\n1 / n FROM (VALUES 0) AS v (n)");
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    shell.ok("submit", "ratio.sql", "--name", "ratio", "--parallelism", 1);
    Outputs.eventually("a crash", () -> shell.run("status", "ratio").out().contains("crash  "));

    assertThat(shell.run("status", "ratio").out()).contains("at line 2 of ratio.sql");
  }

  @Test
  void aSecondPipelineMayNotDivideAKeyedTableUnasked() throws Exception {
    String script =
        """
        CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, g INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
        CREATE TABLE o WITH ('path' = 'o'%s) LIKE t;
        INSERT INTO o SELECT * FROM t WHERE g = %d
        """;
    Files.writeString(
        Files.createDirectory(dir.resolve("t")).resolve("a.json"),
        "{\"op\":\"c\",\"after\":{\"id\":1,\"g\":1}}\n");
    Files.writeString(dir.resolve("one.sql"), script.formatted("", 1));
    Files.writeString(dir.resolve("two.sql"), script.formatted("", 2));
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    shell.ok("submit", "one.sql", "--name", "one", "--parallelism", 1);

    assertThat(shell.run("submit", "two.sql", "--name", "two").exitedWith(2).err())
        .contains("one already copies rows of t", "one script");

    Files.writeString(dir.resolve("two.sql"), script.formatted(", 'sink.shared' = 'true'", 2));
    shell.ok("submit", "two.sql", "--name", "two", "--parallelism", 1);
  }

  @Test
  void aScriptRunsWithNoCluster() throws Exception {
    assertThat(
            shell
                .ok(
                    "sql",
                    "revenue.sql",
                    "--final",
                    "-e",
                    "SELECT shop, SUM(amount) FROM revenue GROUP BY shop")
                .out())
        .isEqualTo("[leeds, 635.00]\n[york, 475.00]\n");
    assertThat(
            shell
                .ok(
                    "sql",
                    "-e",
                    "SELECT 'a' || CHR(27); EXPLAIN SELECT MAX(n) FROM (VALUES 1, 2) AS v (n)")
                .out())
        .startsWith("+I[a\\u001b]\n")
        .contains("operator result-group", "keeps");
    assertThat(
            shell
                .run("sql", "-e", "SELECT n,\nn + 1,\n1 / n FROM (VALUES 0) AS v (n)")
                .exitedWith(4)
                .err())
        .contains("/ by zero", "at line 3 of the script");
    assertThat(shell.run("sql", "-e", "SELECT\n nope").exitedWith(2).err())
        .contains("line 2, column 2", "\n   nope\n   ^");
  }

  @Test
  void anUpgradeKeepsThePlanVersionAndSaysHowToMoveOn() throws Exception {
    String script =
        """
        CREATE TABLE orders (shop STRING) WITH ('connector' = 'filesystem', 'path' = 'orders', 'format' = 'json', 'source.monitor-interval' = '1s');
        SELECT shop, COUNT(*) FROM orders GROUP BY shop
        """;
    String set = "SET 'reprise.plan-version' = '%d';";
    Path file = Files.writeString(dir.resolve("p.sql"), set.formatted(1) + script);
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", "1");
    shell.ok("submit", "p.sql", "--name", "p", "--store", "cluster/store");

    Files.writeString(file, script);
    assertThat(shell.ok("upgrade", "p", "p.sql", "--store", "cluster/store").out())
        .contains("keeps plan version 1", set.formatted(3));

    Files.writeString(file, set.formatted(3) + script);
    assertThat(shell.ok("upgrade", "p", "p.sql", "--store", "cluster/store").out())
        .doesNotContain("plan version");
  }

  @Test
  void shortRowsAreCountedAndAHeaderIsNoRow() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("t"));
    Files.writeString(folder.resolve("a.csv"), "Sales in March\nid,v\na,1\n");
    Files.writeString(folder.resolve("b.csv"), "\nSales in April\nb,2\nc\nd,4,\n");
    Files.writeString(
        dir.resolve("p.sql"),
        """
        CREATE TABLE t (id STRING, v INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = 'true');
        SELECT COUNT(*) FROM t
        """);

    var ran = shell.ok("sql", "--final", "p.sql");

    assertThat(ran.out()).isEqualTo("[5]\n");
    assertThat(ran.err()).contains("2 CSV rows lacked cells", "the first is b.csv line 2 of t");
  }

  @Test
  void aTitleThatWasARowIsJudgedWithItsHeaderAndShortRowsOutliveARepair() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("t"));
    Files.writeString(folder.resolve("a.csv"), "Sales\nname,v,\nleeds,1,1\nyork\n");
    String script =
        """
        SET 'reprise.plan-version' = '%d';
        CREATE TABLE t (name STRING, v INT, w INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv',
          'csv.ignore-parse-errors' = 'true', 'source.monitor-interval' = '1s');
        CREATE TABLE o (s STRING) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json');
        INSERT INTO o SELECT name FROM t
        """;
    Files.writeString(dir.resolve("p.sql"), script.formatted(1));
    Files.writeString(dir.resolve("fix.sql"), script.formatted(2));
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", "1");
    shell.ok("submit", "p.sql", "--name", "p", "--parallelism", "1", "--epoch", "1s");
    eventually(
        "the rows are captured", () -> shell.run("find", "p", "--match", "york").code() == 0);

    for (String row : List.of("Sales", "name", "leeds")) {
      String id =
          shell.ok("find", "p", "--match", row, "--json").json().getFirst().get("id").asText();
      shell.ok("fetch", "p", "--chain", id, "-o", row + ".bundle");
      String said = shell.run("replay", row + ".bundle", "--code", "fix.sql").exitedWith(3).out();
      assertThat(said.contains("every event matched")).as(said).isEqualTo(row.equals("leeds"));
    }

    assertThat(
            shell
                .run(
                    "repair",
                    "p",
                    "--code",
                    "fix.sql",
                    "--from-epoch",
                    "1",
                    "--apply",
                    "-o",
                    "mended")
                .out())
        .contains("2 removed");
    assertThat(shell.ok("status", "p").out()).contains("lacked cells");
  }

  @Test
  void aKeysChangesAreReadInTheOrderOfTheirFiles() throws Exception {
    Path folder = Files.createDirectory(dir.resolve("t"));
    String change = "{\"op\":\"u\",\"before\":{\"k\":1},\"after\":{\"k\":1,\"n\":";
    for (int n = 10; n < 30; n++) {
      Files.writeString(
          folder.resolve("part-" + n), (change + n + "}}\n").repeat(n % 2 == 0 ? 3000 : 1));
    }

    assertThat(
            shell
                .ok(
                    "sql",
                    "--final",
                    "-e",
                    """
                    CREATE TABLE t (k INT PRIMARY KEY NOT ENFORCED, n INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
                    SELECT * FROM t
                    """)
                .out())
        .isEqualTo("[1, 29]\n");
  }

  @Test
  void anAvroTableReadsOnlyWhatItUsesAndTakesCountsForTimes() throws Exception {
    assertThat(
            shell
                .ok(
                    "sql",
                    "--final",
                    "-e",
                    """
                    CREATE TABLE o (a BIGINT NOT NULL, d INT, l TIMESTAMP(6) NOT NULL, r ROW<a BIGINT NOT NULL, bad STRING> NOT NULL, bad STRING)
                      WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'avro', 'avro.timestamp_mapping.legacy' = 'false');
                    INSERT INTO o VALUES (1001, 2, TIMESTAMP '2027-01-31 03:00:00.000456', ROW(5, 'x'), 'x');
                    CREATE TABLE t (bad INT, a TIMESTAMP(3), d DATE, l TIMESTAMP(4), r ROW<bad INT, a TIMESTAMP(3)>)
                      WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'avro');
                    SELECT a, d, CAST(l AS TIMESTAMP(6)), t.r.a FROM t
                    """)
                .out())
        .isEqualTo(
            "[1970-01-01 00:00:01.001, 1970-01-03, 2027-01-31 03:00:00.000400, 1970-01-01"
                + " 00:00:00.005]\n");
  }

  /** The input never ends, so only a barrier can tell that no retraction is on its way. */
  @Test
  void aSubqueryOfSeveralRowsGivesNoValue() throws Exception {
    Files.writeString(Files.createDirectory(dir.resolve("t")).resolve("a"), "1\n2\n");
    String script =
        """
        CREATE TABLE t (n INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'source.monitor-interval' = '1 s');
        CREATE TABLE o (n INT, v INT) WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'debezium-json');
        INSERT INTO o SELECT n, (SELECT SUM(n) FROM t CROSS JOIN UNNEST(ARRAY[n, -n]) AS u (k) GROUP BY k) AS v FROM t
        """;
    Path output = Files.createDirectory(dir.resolve("o"));
    assertThat(shell.run("sql", "-e", script).exitedWith(4).err()).contains("has several rows");
    assertThat(output).isDirectoryNotContaining(it -> !it.getFileName().toString().startsWith("."));
  }

  @Test
  void anAvroTableHeedsDebeziumsUnitsAndReadsATimeAsItsCount() throws Exception {
    Schema schema =
        new Schema.Parser()
            .parse(
                """
                {"type": "record", "name": "r", "fields": [
                  {"name": "a", "type": {"type": "long", "connect.name": "io.debezium.time.MicroTimestamp"}},
                  {"name": "b", "type": {"type": "long", "connect.name": "io.debezium.time.NanoTimestamp"}},
                  {"name": "c", "type": {"type": "long", "connect.name": "io.debezium.time.Timestamp"}},
                  {"name": "d", "type": {"type": "long", "logicalType": "timestamp-micros"}},
                  {"name": "e", "type": {"type": "long", "connect.name": "org.apache.kafka.connect.data.Timestamp"}}]}
                """);
    var row = new GenericData.Record(schema);
    schema.getFields().forEach(it -> row.put(it.pos(), 2_000_000L));
    try (var file = new DataFileWriter<>(new GenericDatumWriter<>(schema))) {
      file.create(schema, Files.createDirectory(dir.resolve("t")).resolve("a.avro").toFile())
          .append(row);
    }
    String script =
        """
        CREATE TABLE t (a TIMESTAMP(3), b TIMESTAMP(3), c TIMESTAMP(3), d BIGINT, e TIMESTAMP(3))
          WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'avro');
        SELECT * FROM t
        """;
    assertThat(shell.ok("sql", "--final", "-e", script).out())
        .isEqualTo(
            "[1970-01-01 00:00:02.000, 1970-01-01 00:00:00.002, 1970-01-01 00:33:20.000,"
                + " 2000000, 1970-01-01 00:33:20.000]\n");
  }

  /** The rows have no watermark, and most of them come after the table has ended. */
  @Test
  void aLookupTakesRowsThatHaveNoWatermark() throws Exception {
    Files.writeString(Files.createDirectory(dir.resolve("names")).resolve("a"), "{\"id\":0}\n");
    String script =
        """
        CREATE TABLE t (n INT, seen AS PROCTIME()) WITH ('connector' = 'datagen', 'number-of-rows' = '20000');
        CREATE TABLE names (id INT) WITH ('connector' = 'filesystem', 'path' = 'names', 'format' = 'json');
        SELECT COUNT(*) FROM t JOIN names FOR SYSTEM_TIME AS OF t.seen ON id = n * 0
        """;
    assertThat(shell.ok("sql", "--final", "-e", script).out()).isEqualTo("[20000]\n");
  }

  /** The reader rests for longer than a publisher may take before its delay is reported. */
  @Test
  void aSlowReaderGetsEveryRow() throws Exception {
    Process sql =
        shell
            .command(
                "sql",
                "-e",
                "CREATE TABLE t (n INT) WITH ('connector' = 'datagen', 'number-of-rows' = '30000');"
                    + " SELECT n FROM t")
            .redirectError(dir.resolve("errors").toFile())
            .start();
    try (var rows = sql.inputReader()) {
      assertThat(rows.readLine()).startsWith("+I[");
      Thread.sleep(8_000);
      assertThat(rows.lines().count()).isEqualTo(29_999);
      assertThat(sql.waitFor()).isZero();
    } finally {
      sql.destroyForcibly();
    }
  }

  @Test
  void aRefusedPasswordIsNotPrinted() throws Exception {
    String script =
        """
        CREATE TABLE t (n INT) WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://127.0.0.1:1/shop', 'table-name' = 't', 'password' = 'hunter2');
        INSERT INTO t VALUES (1)
        """;
    assertThat(shell.run("sql", "-e", script).exitedWith(2).err())
        .contains("'password'")
        .doesNotContain("hunter2");
  }

  @Test
  void aKeyIsFetchedAsItIsTyped() throws Exception {
    String key = "{\"price\":10.5,\"device\":\"AQI=\"}";
    Files.writeString(Files.createDirectory(dir.resolve("t")).resolve("a"), key + "\n");
    Files.writeString(
        dir.resolve("t.sql"),
        """
        CREATE TABLE t (price DECIMAL(8, 2), device BYTES) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json');
        CREATE TABLE o (n BIGINT) WITH ('connector' = 'blackhole');
        INSERT INTO o SELECT COUNT(*) FROM t GROUP BY price, device;
        """);
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    shell.ok("submit", "t.sql", "--name", "t", "--epoch=1h", "--wait");

    assertThat(
            shell
                .ok(
                    "fetch",
                    "t",
                    "--operator=o-group",
                    "--epoch=1",
                    "--key",
                    key,
                    "-o",
                    "key.bundle")
                .out())
        .contains("10.50");
  }

  @Test
  void aWrongRowBecomesATest() throws Exception {
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    shell.ok("submit", "revenue-bug.sql", "--name", "revenue", "--wait");
    String id =
        shell
            .ok("find", "revenue", "--field", "orders=5", "--json")
            .json()
            .getFirst()
            .get("id")
            .asText();
    assertThat(shell.ok("trace", "revenue", id).out())
        .contains(
            "\"placed\":\"2027-01-04 10:59:00\"",
            "revenue-window: aggregate COUNT(*), SUM((price - discount))",
            "at line 20");
    assertThat(shell.ok("trace", "revenue", "--key", "york").out())
        .contains("\"amount_input\":null");
    shell.ok("fetch", "revenue", "--chain", id, "-o", "wrong.bundle");
    assertThat(shell.run("replay", "wrong.bundle", "--code=revenue.sql").exitedWith(1).out())
        .contains("amount 70.00 -> 120.00");
    assertThat(shell.run("try", "revenue", "--code", "revenue.sql").exitedWith(1).out())
        .contains("changes 1 published line");
    shell.ok(
        "keep",
        "wrong.bundle",
        "--code",
        "revenue.sql",
        "--project",
        ".",
        "--name",
        "null-discount");
    assertThat(dir.resolve("src/test/java/script/NullDiscountTest.java"))
        .content()
        .contains("SqlScript.read(\"revenue.sql\").type()");
    shell.ok("audit", "revenue");
  }

  /** {@code COALESCE} gives a column another type. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "sum;  2; v * 2; COALESCE(v * 2, 7); total 6 -> 13",
        "join; 1; v;     COALESCE(v, 7);     total null -> 7"
      })
  void aFixThatRetypesAColumnBecomesATest(
      String query, int planVersion, String bug, String fix, String change) throws Exception {
    Files.writeString(Files.createDirectory(dir.resolve("t")).resolve("a"), "a,3\na,\n");
    Files.writeString(Files.createDirectory(dir.resolve("u")).resolve("a"), "a\n");
    String script =
        """
        SET 'reprise.plan-version' = '%s';
        CREATE TABLE t (k STRING, v BIGINT, ts AS TO_TIMESTAMP_LTZ(0, 3), WATERMARK FOR ts AS ts)
          WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
        CREATE TABLE u (k STRING) WITH ('connector' = 'filesystem', 'path' = 'u', 'format' = 'csv');
        CREATE TABLE o (k STRING, total BIGINT)
          WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json');
        INSERT INTO o \
        """
            + (query.equals("sum")
                ? "SELECT k, SUM(%s) AS total FROM t GROUP BY k, TUMBLE(ts, INTERVAL '1' DAY);"
                : "SELECT a.k, a.x FROM (SELECT k, %s AS x FROM t) a JOIN u ON a.k = u.k;");
    Files.writeString(dir.resolve("p.sql"), script.formatted(planVersion, bug));
    Files.writeString(dir.resolve("fix.sql"), script.formatted(planVersion, fix));
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    shell.ok("submit", "p.sql", "--name", "p", "--parallelism", 1, "--wait");
    String id =
        shell.ok("find", "p", "--field", "k=a", "--json").json().stream()
            .filter(it -> !it.toString().matches(".*total\\W*:3.*"))
            .findFirst()
            .orElseThrow()
            .get("id")
            .asText();
    shell.ok("fetch", "p", "--chain", id, "-o", "p.bundle");

    assertThat(shell.run("replay", "p.bundle", "--code=fix.sql").exitedWith(1).out())
        .contains(change);
    shell.ok("keep", "p.bundle", "--code", "fix.sql", "--project", ".", "--name", "fixed");
    assertThat(dir.resolve("src/test/resources/incidents/fixed.approved.jsonl"))
        .content()
        .contains("\"total\":" + change.replaceFirst(".*> ", "") + "}")
        .doesNotContain("\"total\":0", "\"x\":0");
  }

  /** The product's row, and the sum's first order, are in an earlier epoch than the line. */
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "join; units, cost;          ABS(units), price;         purged;   in no capture",
        "join; units, cost;          units, price;              --output; --chain",
        "join; units, cost;          units, cost - price;       --epochs; --epochs",
        "sum;  SUM(units), COUNT(*); SUM(ABS(units)), COUNT(*); --epochs; --epochs"
      })
  void aFixIsNotJudgedOnAColumnThatWasNotRecorded(
      String query, String bug, String fix, String bundle, String why) throws Exception {
    boolean sum = query.equals("sum");
    Files.writeString(Files.createDirectory(dir.resolve("u")).resolve("a"), "a,100,900\n");
    Files.writeString(Files.createDirectory(dir.resolve("t")).resolve("a"), "a,-1,0\na,-3,2\n");
    String script =
        """
        CREATE TABLE t (k STRING, units BIGINT, n BIGINT,
          ts AS TO_TIMESTAMP_LTZ(n * 3600000, 3), WATERMARK FOR ts AS ts) WITH (%2$s, 'path' = 't');
        CREATE TABLE u (k STRING, cost BIGINT, price BIGINT) WITH (%2$s, 'path' = 'u');
        CREATE TABLE o (units BIGINT, charge BIGINT)
          WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json');
        INSERT INTO o SELECT %1$s FROM t \
        """
            + (sum ? "GROUP BY k, TUMBLE(ts, INTERVAL '1' HOUR);" : "JOIN u ON t.k = u.k;");
    String followed =
        "'connector' = 'filesystem', 'format' = 'csv', 'source.monitor-interval' = '1 s'";
    Files.writeString(dir.resolve("p.sql"), script.formatted(bug, followed));
    Files.writeString(dir.resolve("fix.sql"), script.formatted(fix, followed));
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    shell.ok("submit", "p.sql", "--name", "p", "--parallelism", 1, "--epoch", "1s");
    int lines = Outputs.await(dir.resolve("o"), sum ? 1 : 2).size();
    if (bundle.equals("purged")) {
      awaitCapture("units=-3");
      shell.ok("purge", "p", "--from", "1h ago", "--to", "now");
    }
    long later = epoch() + 2;
    Outputs.eventually("epoch " + later, () -> epoch() >= later);
    Files.writeString(dir.resolve("t/a"), "a,-2,2\na,0,4\n", StandardOpenOption.APPEND);
    Outputs.await(dir.resolve("o"), lines + 1);
    shell.ok("stop", "p");
    String id = awaitCapture(sum ? "units=-5" : "units=-2");
    switch (bundle) {
      case "--output" -> shell.ok("fetch", "p", "--output", id, "-o", "p.bundle");
      case "--epochs" -> shell.ok("fetch", "p", "--chain", id, "--epochs", 1, "-o", "p.bundle");
      default -> shell.ok("fetch", "p", "--chain", id, "-o", "p.bundle");
    }

    var replay = shell.run("replay", "p.bundle", "--code=fix.sql").exitedWith(3);
    assertThat(replay.out() + replay.err()).contains("would misread the state", why);
    assertThat(shell.run("replay", "p.bundle", "--code=fix.sql", "--print").out())
        .doesNotContain("\"charge\":");
    shell.run("keep", "p.bundle", "--code", "fix.sql", "--project", ".").exitedWith(3);
    assertThat(dir.resolve("src")).doesNotExist();
  }

  private long epoch() throws Exception {
    return shell.ok("status", "p", "--json").json().getFirst().get("epoch").asLong();
  }

  /** The id of the first line that has a field's value, once that is captured. */
  private String awaitCapture(String field) throws Exception {
    Outputs.eventually(field, () -> shell.run("find", "p", "--field", field).out().contains("{"));
    return shell.ok("find", "p", "--field", field, "--json").json().getFirst().get("id").asText();
  }

  /** There are enough lines for the source to learn their skeleton, and to log them by it. */
  @Test
  void linesThatNeedMendingAreCountedOnceAndReplay() throws Exception {
    List<String> forms =
        List.of(
            "{\"n\":1,\"s\":\"a\"}",
            "{\"n\":1.5,\"s\":{\"x\":1}}",
            "{\"n\":99999999999,\"s\":\"a\"}",
            "{\"n\":");
    Files.write(
        Files.createDirectory(dir.resolve("t")).resolve("lines"),
        IntStream.range(0, 200_000).mapToObj(i -> forms.get(i % 100 < 4 ? i % 100 : 0)).toList());
    Files.writeString(
        dir.resolve("t.sql"),
        """
        CREATE TABLE t (n INT, s STRING, ts AS TO_TIMESTAMP_LTZ(0, 3), WATERMARK FOR ts AS ts)
          WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'json', 'json.ignore-parse-errors' = 'true');
        CREATE TABLE o WITH ('connector' = 'filesystem', 'path' = 'o', 'format' = 'json')
          AS SELECT COUNT(s) AS texts, SUM(n) AS total FROM t GROUP BY TUMBLE(ts, INTERVAL '1' DAY);
        """);
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    shell.ok("submit", "t.sql", "--name", "t", "--wait");
    assertThat(shell.ok("find", "t", "--match", "total").out())
        .contains("{\"texts\":198000,\"total\":196000}");
    shell.ok("audit", "t");
  }

  @Test
  void anUpgradeKeepsOnlyStateThatMeansTheSame() throws Exception {
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    String followed = "--in=orders=orders?follow=true";
    shell.ok("submit", "revenue-bug.sql", "--name", "revenue", "--epoch", "200ms", followed);
    while (shell.run("find", "revenue", "--field", "orders=5").code() != 0) {
      Thread.sleep(200);
    }
    assertThat(shell.run("upgrade", "revenue", "revenue.sql", followed).exitedWith(2).err())
        .contains("another meaning", "COALESCE(discount, 0)");
    shell.ok(
        "upgrade",
        "revenue",
        "revenue.sql",
        followed,
        "--keep-state",
        "revenue-window",
        "--out=revenue=elsewhere");
    assertThat(shell.run("upgrade", "revenue", "revenue.sql", followed).exitedWith(2).err())
        .contains("Choose with --out revenue=URL");
    shell.ok(
        "fork",
        "revenue",
        "copy",
        "revenue.sql",
        "--keep-state",
        "revenue-window",
        "--out=revenue=copy");
  }
}
