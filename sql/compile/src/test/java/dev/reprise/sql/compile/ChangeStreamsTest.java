package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class ChangeStreamsTest {
  private static final String EXACT = "SET 'table.exec.source.cdc-events-duplicate' = 'false';\n";
  private static final String TABLE =
      """
      CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, n INT, ts TIMESTAMP_LTZ(3) METADATA FROM 'source.timestamp')
        WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json');
      """;
  private static final String COPY =
      TABLE
          + "CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED, n INT) WITH ('connector' = 'url',"
          + " 'url' = 'own://o'); INSERT INTO o SELECT id, n FROM t";
  private static final String BY_FOLDER =
      TABLE.replace("WITH", "PARTITIONED BY (p) WITH").replace("n INT", "n INT, p STRING")
          + "SELECT n FROM t";
  private static final List<SqlScript> PARTITIONED =
      List.of(SqlScript.of(BY_FOLDER, 1), SqlScript.of(BY_FOLDER));

  /**
   * Unless the history is exact, runs of its events are repeated, and deletions have only a key.
   */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void eachRetractionEqualsARowThatWasAdded(boolean exact, boolean timed) {
    var random = new Random(1);
    Map<Integer, String> rows = new HashMap<>();
    Map<Integer, String> expected = new HashMap<>();
    List<String> log = new ArrayList<>();
    List<String> sent = new ArrayList<>();
    for (int second = 0; second < 500; second++) {
      int id = random.nextInt(12);
      int n = random.nextInt(4);
      String before = rows.remove(id);
      expected.remove(id);
      String op = before == null ? "c" : random.nextBoolean() ? "u" : "d";
      if (!op.equals("d")) {
        rows.put(id, "{\"id\":%d,\"n\":%d}".formatted(id, n));
        if (n > 0) {
          expected.put(id, List.of(n, timed ? second % 60 : 0).toString());
        }
      } else if (!exact) {
        before = "{\"id\":" + id + "}";
      }
      log.add(
          "{\"before\":%s,\"after\":%s,\"op\":\"%s\",\"source\":{\"ts_ms\":%d}}"
              .formatted(before, rows.get(id), op, second * 1000));
      sent.add(log.getLast());
      if (!exact && second % 20 == 19) {
        sent.addAll(log.subList(log.size() - random.nextInt(20), log.size()));
      }
    }
    String query = "SELECT n, " + (timed ? "EXTRACT(SECOND FROM ts)" : "0") + " FROM t WHERE n > 0";
    try (var test =
        TestPipeline.of(SqlScript.of((exact ? EXACT : "") + TABLE + query)).parallelism(1)) {
      List<String> result = new ArrayList<>();
      for (String change : test.sendLines("t", String.join("\n", sent)).lines("result")) {
        String row = change.substring(2);
        assertThat(change.startsWith("+") ? result.add(row) : result.remove(row))
            .as(change)
            .isTrue();
      }
      assertThat(result).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected.values());
    }
  }

  @ParameterizedTest
  @CsvSource({
    "a c 2;b c 1;b d 1, 2",
    "a c 1;a d 1;b c 2, 2",
    "a c 1;b u 2;c u 3, 3",
    "a c 1;b u 2;b d 2, 0",
    "a c 1;b d 1, 0",
    "a c 3;b c 1;b c 2;b d 1;b d 2, 3",
    "a c 1;b r 1;b d 1, 0",
    "a r 1;b r 1;b d 1, 0",
    "a c 2 30;b r 1 0;b d 1 20, 2",
    "a c 2 30;b r 1;b d 1 20, 2",
    "a c 2 0;b c 1 0;b d 1 0, 2",
    "a u 2 30 1;b r 1 0, 2",
    "a d 2 30 1;b r 1 0, 0",
    "a c 2 30;b d 1 20 1;c r 1 0, 2",
    "a u 2 30 5;b r 9 0, 9",
    "a c 3 60;b r 1 0;c u 2 40 1;c d 2 50 2, 3",
    "a u 2 30;b r 1 0;c c 3 10, 1",
    "a c 2 30;b r 1 0, 1",
    "a c 2 30;a d 2 40;b r 1, 1",
    "a r 3 0;b u 2 30;c r 1 0, 1",
    "a r 3;a u 2 30;b r 1;c u 4 40, 4",
    "a c 1 10;b r 1 0;b d 1 20, 0",
    "a c 1 10;b c 1 20;b d 1 30, 0",
    "a c 2 20;b c 1 10;b d 1 20, 2",
    "a c 1 10;a d 1 20;b c 2 20, 2",
    "a c 1 10;b d 1 10, 0",
    "a u 2 20;b c 1 10, 2",
    "a u 2 20;a d 2 30;b c 1 10, 0",
    "a c 2 30;b c 1 10;b d 1 20, 2"
  })
  void aKeysChangesMayLieInSeveralPartitions(String changes, int last) {
    for (SqlScript script : PARTITIONED) {
      try (var test = TestPipeline.of(script)) {
        assertThat(total(send(test, changes).finish())).isEqualTo(last);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"a u 2 30;b r 1 0", "a d 2 30;b r 1 0", "a c 2 30;b d 1 20;c r 1 0"})
  void aSnapshotThatCouldBeFirstOrLastStopsThePipelineAtItsEnd(String changes) {
    try (var test = TestPipeline.of(PARTITIONED.getLast())) {
      send(test, changes).run();
      assertThatThrownBy(test::finish).hasMessageContaining("nothing says which came first");
    }
  }

  /** The upgrade comes after each number of the changes. */
  @Test
  void whatRelease060KeptOfPartitionsCarriesOver() throws IOException {
    SqlScript script = SqlScript.read("src/test/resources/partitions-by-0.6.0.sql");
    Map<String, Integer> histories =
        Map.of(
            "a c 2;b c 1;b d 1;b c 5;b d 5", 2,
            "a c 1;b u 2;b d 2;c c 4", 4,
            "a c 2 30;b c 1 10;b d 1 20;c c 3 5;c d 3 6", 2,
            "a c 2 30;b r 1 0;b u 4 40;c c 3 35", 4,
            "a u 2 30 1;a u 3 40 2;b r 1 0", 3,
            "a d 1 30 1;b r 1 0", 0,
            "b r 1 0;a u 2 30 1", 2,
            "a u 2 30 1;b r 1 0;b u 1 10 1;c d 2 40 2", 0);
    try (var old = PipelineCode.load(Path.of("src/test/resources/partitions-by-0.6.0.jar"))) {
      histories.forEach((history, last) -> {
        List<String> changes = List.of(history.split(";", -1));
        for (int cut = 1; cut < changes.size(); cut++) {
          try (var test = TestPipeline.of(old)) {
            send(test, String.join(";", changes.subList(0, cut))).run().upgrade(script);
            send(test, String.join(";", changes.subList(cut, changes.size()))).finish();
            assertThat(ScriptCasesTest.folded(test.lines("result")))
                .as("%s, after %d", history, cut)
                .isEqualTo(last == 0 ? List.of() : List.of("[" + last + "]"));
          }
        }
      });
    }
  }

  /**
   * Each change is its folder, its operation, its value, any time that Debezium gave it, and the
   * value before it if that is known.
   */
  private static TestPipeline send(TestPipeline test, String changes) {
    for (String change : changes.split(";", -1)) {
      String[] words = (change + " null null").split(" ", -1);
      String value =
          "{\"op\":\"%s\",\"after\":{\"id\":1,\"n\":%s},\"ts_ms\":%s,\"before\":{\"id\":1,\"n\":%s}}"
              .formatted(words[1], words[2], words[3], words[4]);
      var folder = new Message.Header("p", words[0].getBytes(UTF_8));
      test.send("t", new Message(null, value.getBytes(UTF_8), List.of(folder), 0));
    }
    return test;
  }

  private static int total(TestPipeline test) {
    return test.lines("result").stream()
        .mapToInt(it -> Integer.parseInt(it.replaceAll("[^-\\d]", "")))
        .sum();
  }

  @Test
  void aCopyGoesByTheTimesOfFilesAndByTheOrderOfTheirLines() {
    try (var test = TestPipeline.of(SqlScript.of(COPY)).partitions("t", 2)) {
      for (int n : List.of(10, 8, 9, 12, 11)) {
        String update =
            "{\"op\":\"u\",\"before\":{\"id\":1},\"after\":{\"id\":1,\"n\":%d},\"ts_ms\":%<d}"
                .formatted(n);
        var line = Message.of(update.getBytes(UTF_8));
        test.send("t", n == 10 ? 0 : 1, List.of(line)).run();
      }
      assertThat(test.lines("o"))
          .map(it -> it.replaceAll(".*\"n\\W+(\\d+).*", "$1"))
          .containsExactly("10", "12", "11");
    }
  }

  @ParameterizedTest
  @CsvSource({"0 s", "1 h"})
  void aScalarSubqueryMayHaveSeveralRowsOnlyWhileChangesAreInFlight(String ttl) {
    String script =
        "SET 'table.exec.state.ttl' = '%s'; %s SELECT id, (SELECT n FROM t) FROM t"
            .formatted(ttl, TABLE);
    String created = "{\"op\":\"c\",\"after\":{\"id\":%d,\"n\":%<d}}\n";
    try (var test = TestPipeline.of(SqlScript.of(script))) {
      test.sendLines("t", created.formatted(1)).run();
      test.sendLines("t", created.formatted(2) + "{\"op\":\"d\",\"before\":{\"id\":1}}");
      assertThat(ScriptCasesTest.folded(test.lines("result"))).containsExactly("[2, 2]");
      assertThatThrownBy(() -> test.sendLines("t", created.formatted(3)).run())
          .hasMessageContaining("has several rows");
    }
  }

  @Test
  void aScriptOfRelease050IsToldHowToKeepItsState() throws IOException {
    String script = Files.readString(Path.of("src/test/resources/compiled-by-0.5.0.sql"));
    String row = "{\"id\":%d,\"shop\":\"york\",\"amount\":%<d}";
    try (var old = PipelineCode.load(Path.of("src/test/resources/compiled-by-0.5.0.jar"));
        var test = TestPipeline.of(old)) {
      for (int id : List.of(5, 7)) {
        test.sendLines("t", "{\"op\":\"c\",\"after\":" + row.formatted(id) + "}").run();
      }
      assertThatThrownBy(() -> test.upgrade(SqlScript.of(script)))
          .hasMessageContaining("'table.exec.source.cdc-events-duplicate' = 'false'")
          .hasMessageNotContaining("--keep-state");
      test.upgrade(SqlScript.of(EXACT + script));
      test.sendLines("t", "{\"op\":\"d\",\"before\":" + row.formatted(5) + "}");
      assertThat(test.lines("result")).last().isEqualTo("+I[york, 7]");
    }
  }

  @Test
  void aCopyByTheTablesOwnKeyKeepsNoRowsAndSoCarriesOn() {
    String copy =
        COPY.replace(
            "'filesystem', 'path' = 't'",
            "'kafka', 'topic' = 't', 'properties.group.id' = 'g', 'properties.bootstrap.servers' ="
                + " 'broker:9092'");
    try (var test = TestPipeline.of(SqlScript.of(EXACT + copy))) {
      test.sendLines("t", "{\"op\":\"c\",\"after\":{\"id\":1}}").run().upgrade(SqlScript.of(copy));
      assertThat(test.sendLines("t", "{\"op\":\"c\",\"after\":{\"id\":2}}").lines("o")).hasSize(2);
    }
  }
}
