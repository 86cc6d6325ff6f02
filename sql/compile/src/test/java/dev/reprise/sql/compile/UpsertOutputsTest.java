package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.fixtures.KnownBug;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.junit.TestPipeline;
import dev.reprise.store.manifest.OutputRows;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpsertOutputsTest {
  private static final String UPSERTS =
      "'connector' = 'upsert-kafka', 'topic' = 'x', 'properties.bootstrap.servers' = 'broker:9092',"
          + " 'key.format' = 'json', 'value.format' = 'json'";
  private static final String FOLDER =
      "'connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json'";
  private static final String TABLES =
      """
      CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, n INT) WITH (%s);
      CREATE TABLE u (id INT PRIMARY KEY NOT ENFORCED, n INT) WITH (%s);
      CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED, n INT, mark STRING) WITH (%2$s);
      """;

  @ParameterizedTest
  @CsvSource({
    "false, table.exec.state.ttl, 0 s",
    "false, table.exec.state.ttl, 1 h",
    "true, table.exec.state.ttl, 1 h",
    "true, table.exec.source.cdc-events-duplicate, false"
  })
  void aFilteredCopyDeletesAKeyJustWhenItsRowLeaves(boolean debezium, String option, String value) {
    String script =
        "SET '%s' = '%s';".formatted(option, value)
            + TABLES.formatted(debezium ? FOLDER : UPSERTS, UPSERTS)
            + "INSERT INTO o"
            + (!debezium && value.equals("1 h") ? " /*+ OPTIONS('sink.shared' = 'false') */" : "")
            + " SELECT id, 12 / n, 'x' FROM t WHERE n <> 0";
    var random = new Random(1);
    List<@Nullable String> expected = new ArrayList<>();
    try (var test = TestPipeline.of(SqlScript.of(script))) {
      Integer old = null;
      for (int i = 0; i < 200; i++) {
        Integer n = random.nextInt(5) == 0 ? null : random.nextInt(4);
        if (Objects.equals(n, old)) {
          continue;
        }
        test.send("t", debezium ? change(old, n) : upsert(1, n));
        if (n != null && n != 0) {
          expected.add("{\"id\":1,\"n\":%d,\"mark\":\"x\"}".formatted(12 / n));
        } else if (old != null && old != 0) {
          expected.add(null);
        }
        old = n;
      }
      assertThat(test.messages("o")).map(UpsertOutputsTest::text).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void aColumnThatVariesIsComputedAsItsRowIsWritten(int planVersion) {
    String script =
        TABLES.formatted(UPSERTS, UPSERTS)
            + "INSERT INTO o SELECT t.id, t.n, CAST(u.n AS STRING) || ' at ' || UUID() FROM t JOIN"
            + " u ON t.id = u.id";
    try (var test = TestPipeline.of(SqlScript.of(script, planVersion))) {
      test.send("t", upsert(1, 10), upsert(2, 20)).send("u", upsert(1, 5), upsert(2, 6)).run();
      test.send("u", upsert(1, 7), upsert(2, null));
      Map<String, String> table = new HashMap<>();
      test.messages("o").forEach(it -> table.compute(it.keyText(), (_, _) -> text(it)));
      assertThat(table.values())
          .singleElement()
          .asString()
          .matches("\\{\"id\":1,\"n\":10,\"mark\":\"7 at [-0-9a-f]{36}\"}");
    }
  }

  @Test
  void aFolderOfChangesIsReadInOrderEvenWithNoKey(@TempDir Path dir) throws IOException {
    String script = "CREATE TABLE t (id INT) WITH (%s); SELECT * FROM t".formatted(FOLDER);
    assertThat(SqlCompiler.compile(script, dir.resolve("t.jar")).inputs().get("t"))
        .contains("serial=true");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void aLakeGetsColumnsThatAreNotNullAsRequiredOnes(int planVersion) {
    String script =
        """
        CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, n INT) WITH (%s);
        CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED, n INT NOT NULL, day DATE NOT NULL, note STRING)
          WITH ('connector' = 'iceberg', 'uri' = 'http://catalog.invalid');
        INSERT INTO o SELECT id, n, IF(n > 0, DATE '2027-01-01', NULL), 'x' FROM t
        """
            .formatted(UPSERTS);
    SqlScript compiled = SqlScript.of(script, planVersion);
    OutputRows rows = Dataflow.of(compiled.get(), Map.of()).plan(1, Map.of()).rowsOf("o");
    assertThat(requireNonNull(StagedRows.schemaOf(rows)).columns())
        .extracting(it -> it.nullable())
        .containsExactly(planVersion < 3, planVersion < 3, planVersion < 3, true);
    try (var test = TestPipeline.of(compiled)) {
      assertThat(test.send("t", upsert(1, 10), upsert(1, null)).messages("o")).hasSize(2);
    }
  }

  @Test
  void anOperatorThatMergesInsertsGivesNoPartialResults() {
    String script =
        TABLES.formatted(UPSERTS, UPSERTS)
            + "INSERT INTO o SELECT id, n, 'a' FROM t WHERE n = 1;"
            + "INSERT INTO o SELECT id, n, 'b' FROM t WHERE n = 2";
    Dataflow code = Dataflow.of(SqlScript.of(script).get(), Map.of());
    assertThat(code.onlyPassesRowsOn("o-merge-of-2")).isTrue();
    assertThat(code.onlyPassesRowsOn("o-filter")).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT id, 2, 'b' FROM placed p WHERE EXISTS (SELECT 1 FROM sent s WHERE s.id = p.id)",
        "SELECT p.id, 2, 'b' FROM placed p JOIN sent s ON s.id = p.id",
        "SELECT id, 2, 'b' FROM sent",
        "SELECT DISTINCT id, 2, 'b' FROM sent UNION ALL SELECT id, 2, 'b' FROM sent WHERE id < 0"
      })
  void aRowThatMovesToAnAppendingInsertStays(String appending) {
    for (String leaving :
        List.of(
            "FROM placed p WHERE NOT EXISTS (SELECT 1 FROM sent s WHERE s.id = p.id)",
            "FROM placed p LEFT JOIN sent s ON s.id = p.id WHERE s.id IS NULL",
            "FROM (SELECT id FROM placed EXCEPT SELECT id FROM sent) p")) {
      String script =
          TABLES.formatted(UPSERTS, UPSERTS)
              + """
              CREATE TABLE placed (id INT NOT NULL) WITH ('connector' = 'filesystem', 'path' = 'p', 'format' = 'csv');
              CREATE TABLE sent WITH ('path' = 's') LIKE placed;
              INSERT INTO o %s; INSERT INTO o SELECT p.id, 1, 'a' %s
              """
                  .formatted(appending, leaving);
      try (var test = TestPipeline.of(SqlScript.of(script))) {
        for (int id = 0; id < 10; id++) {
          test.sendLines("placed", id + "\n").run().sendLines("sent", id + "\n");
          assertThat(text(test.messages("o").getLast())).as(leaving).contains("\"n\":2");
        }
      }
    }
  }

  /** The first and last filters exclude each other, so their merge needs no second lane. */
  @Test
  void anUpgradeMayAddAndRemoveTheLanesOfAMerge() {
    String script =
        TABLES.formatted(UPSERTS, UPSERTS)
            + "INSERT INTO o SELECT id, n, 'a' FROM t WHERE n = 1;"
            + "INSERT INTO o SELECT id, n, 'b' FROM t WHERE n %s";
    try (var test = TestPipeline.of(SqlScript.of(script.formatted("> 1")))) {
      test.send("t", upsert(1, 1)).run();
      for (String filter : List.of("> 0", "> 1")) {
        test.keepState("o-filter", "o-filter-2", "o-merge-of-2");
        String[] dropped = filter.equals("> 0") ? new String[0] : new String[] {"o-lane"};
        test.upgrade(SqlScript.of(script.formatted(filter)), dropped);
        test.send("t", upsert(1, 3), upsert(1, 1), upsert(1, 2)).run();
        assertThat(text(test.messages("o").getLast())).contains("\"n\":2");
      }
      assertThat(test.send("t", upsert(1, 0)).messages("o").getLast().value()).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"ev, true", "ev GROUP BY id HAVING COUNT(*) > 1, false"})
  void aMergeStartsEmptyOnlyIfItNeedsNoEarlierRows(String other, boolean asks) {
    String text =
        TABLES.formatted(UPSERTS, UPSERTS)
            + """
            CREATE TABLE ev (id INT NOT NULL) WITH ('connector' = 'filesystem', 'path' = 'e', 'format' = 'csv');
            INSERT INTO o SELECT id, 0, 'a' FROM %s;
            INSERT INTO o SELECT id, 1, 'b' FROM ev GROUP BY id HAVING COUNT(*) = 1
            """
                .formatted(other);
    try (var test = TestPipeline.of(SqlScript.of("SET 'reprise.plan-version' = '2';" + text))) {
      test.sendLines("ev", "1\n").run();
      SqlScript moved = SqlScript.of("SET 'reprise.plan-version' = '3';" + text);
      if (asks) {
        assertThatThrownBy(() -> test.upgrade(moved)).hasMessageContaining("o-merge-of-2");
      } else {
        test.upgrade(moved).sendLines("ev", "1\n");
        assertThat(text(test.messages("o").getLast())).contains("\"n\":0");
      }
    }
  }

  @Test
  void aJoinOnTheKeyShouldSendNoTombstoneForAnUpdate() {
    String script =
        TABLES.formatted(UPSERTS, UPSERTS)
            + "INSERT INTO o SELECT t.id, u.n, 'x' FROM t JOIN u ON t.id = u.id";
    try (var test = TestPipeline.of(SqlScript.of(script))) {
      test.send("t", upsert(1, 10)).send("u", upsert(1, 5)).run().send("u", upsert(1, 6));
      List<Message> written = test.messages("o");
      assertThat(text(written.getLast())).contains("\"n\":6");
      KnownBug.breaks(() -> assertThat(written).allMatch(it -> it.value() != null));
    }
  }

  @Test
  void aKeyThatVariesIsStillRefused() {
    String script =
        TABLES.formatted(UPSERTS, UPSERTS)
            + "INSERT INTO o SELECT RAND_INTEGER(9), t.n, UUID() FROM t JOIN u ON t.id = u.id";
    assertThatThrownBy(() -> SqlScript.of(script))
        .hasMessageContaining("RAND_INTEGER can't be applied to updating rows");
  }

  private static @Nullable String text(Message message) {
    return message.value() == null ? null : new String(message.value(), UTF_8);
  }

  private static Message upsert(int id, @Nullable Integer n) {
    byte[] key = "{\"id\":%d}".formatted(id).getBytes(UTF_8);
    return new Message(key, n == null ? null : row(id, n).getBytes(UTF_8), List.of(), 0);
  }

  private static Message change(@Nullable Integer before, @Nullable Integer after) {
    String op = before == null ? "c" : after == null ? "d" : "u";
    return Message.of(
        "{\"op\":\"%s\",\"before\":%s,\"after\":%s}"
            .formatted(op, row(1, before), row(1, after))
            .getBytes(UTF_8));
  }

  private static String row(int id, @Nullable Integer n) {
    return n == null ? "null" : "{\"id\":%d,\"n\":%d}".formatted(id, n);
  }
}
