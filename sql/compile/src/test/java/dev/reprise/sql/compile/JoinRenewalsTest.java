package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.fixtures.KnownBug;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JoinRenewalsTest {
  private static final String TABLES =
      """
      SET 'table.exec.state.ttl' = '16 s';
      CREATE TABLE t (k INT, n INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
      CREATE TABLE asked (k INT, n INT) WITH ('connector' = 'filesystem', 'path' = 'a', 'format' = 'csv');
      CREATE VIEW d AS SELECT DISTINCT k, n FROM t WHERE n > 0;
      CREATE VIEW e AS SELECT DISTINCT k FROM t WHERE n = 0;
      """;

  /**
   * The join leaves out the column that tells its two rows apart. One of them keeps coming, and the
   * other stays away for ever longer, so that it returns at every stage of its expiry.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "d",
        "(SELECT d.k FROM d JOIN e ON d.k = e.k)",
        "(SELECT d.k FROM d LEFT JOIN e ON d.k = e.k)",
        "(SELECT k FROM d UNION ALL SELECT k FROM t WHERE n < 0)",
        "(SELECT k FROM t WHERE n > 0 GROUP BY k, n HAVING MAX(n) > 0)"
      })
  void aRowThatReturnsTakesThePlaceOfItsExpiredCopy(String rows) {
    String query = "SELECT a.n FROM asked a JOIN " + rows + " b ON a.k = b.k";
    try (var test = TestPipeline.of(SqlScript.of(TABLES + query))) {
      for (int away = 14; away < 24; away++) {
        for (int second = 0; second < away; second++) {
          test.advanceClock(Duration.ofSeconds(1)).sendLines("t", "1,0\n1,1\n");
        }
        test.sendLines("t", "1,2\n").run().sendLines("asked", "1," + away + "\n");
        String found = "+I[" + away + "]";
        assertThat(test.lines("result")).filteredOn(found::equals).as(found).hasSize(2);
      }
    }
  }

  @Test
  void aPairLastsALifetimeThoughOneOfItsRowsIsOlder() {
    String query = "SELECT a.n FROM t JOIN e ON t.k = e.k JOIN asked a ON a.k = t.n";
    try (var test = TestPipeline.of(SqlScript.of(TABLES + query))) {
      test.sendLines("t", "1,5\n").advanceClock(Duration.ofSeconds(15));
      test.sendLines("t", "1,0\n").advanceClock(Duration.ofSeconds(15));
      assertThat(test.sendLines("asked", "5,7\n").lines("result")).containsExactly("+I[7]");
    }
  }

  /** Release 0.6.0 compiled the jar, and lets the second join forget the pair of 1,2 and 2,3. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void aScriptOfRelease060CarriesOnAndGivesNoRowAgain(int roundsBefore) throws IOException {
    String script = Files.readString(Path.of("src/test/resources/expiring-by-0.6.0.sql"));
    try (var old = PipelineCode.load(Path.of("src/test/resources/expiring-by-0.6.0.jar"));
        var test = TestPipeline.of(old)) {
      for (int round = 0; round < 16; round++) {
        if (round == roundsBefore) {
          test.upgrade(SqlScript.of(script));
        }
        test.sendLines("t", "1,2\n2,3\n3,4\n").advanceClock(Duration.ofSeconds(5));
      }
      assertThat(test.sendLines("t", "3,5\n").lines("result"))
          .containsExactly("+I[1, 4]", "+I[1, 5]");
    }
  }

  /** The second join's pair is due at 16 s, and the rows that it came from not until 31 s. */
  @Test
  void whatRelease060LeftUnrenewedLastsUntilItsFirstRenewal() throws IOException {
    String script = Files.readString(Path.of("src/test/resources/expiring-by-0.6.0.sql"));
    try (var old = PipelineCode.load(Path.of("src/test/resources/expiring-by-0.6.0.jar"));
        var test = TestPipeline.of(old)) {
      test.sendLines("t", "1,2\n2,3\n").advanceClock(Duration.ofSeconds(15));
      test.sendLines("t", "1,2\n2,3\n").run().upgrade(SqlScript.of(script));
      test.advanceClock(Duration.ofSeconds(15)).sendLines("t", "3,4\n");
      assertThat(test.lines("result")).containsExactly("+I[1, 4]");
      test.advanceClock(Duration.ofSeconds(5)).sendLines("t", "3,5\n");
      assertThat(test.lines("result")).containsExactly("+I[1, 4]");
    }
  }

  /** The pair's rows expire at 16 s, and its copy in the second join gets until 32 s. */
  @Test
  void aRowThatReturnsInThatTimeShouldBeJoinedOnce() throws IOException {
    String script = Files.readString(Path.of("src/test/resources/expiring-by-0.6.0.sql"));
    try (var old = PipelineCode.load(Path.of("src/test/resources/expiring-by-0.6.0.jar"));
        var test = TestPipeline.of(old)) {
      test.sendLines("t", "1,2\n2,3\n").run().upgrade(SqlScript.of(script));
      test.advanceClock(Duration.ofSeconds(24)).sendLines("t", "1,2\n2,3\n").run();
      List<String> lines = test.sendLines("t", "3,4\n").lines("result");
      assertThat(lines).containsOnly("+I[1, 4]");
      KnownBug.breaks(() -> assertThat(lines).hasSize(1));
    }
  }

  /** Renewals reach only the first of these, and the join stores rows otherwise if they do. */
  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "RIGHT JOIN"})
  void aJoinKeepsItsRowsWhenAnUpgradeEndsTheirRenewals(String join) {
    String query = TABLES + "SELECT a.n FROM asked a " + join + " (%s) b ON a.k = b.k";
    for (String rows : List.of("SELECT k FROM e WHERE RAND() < 2", "SELECT k FROM t WHERE n = 0")) {
      try (var test = TestPipeline.of(SqlScript.of(query.formatted("SELECT k FROM e")))) {
        test.sendLines("t", "1,0\n2,0\n").advanceClock(Duration.ofSeconds(10));
        test.keepState("result-join");
        test.upgrade(
            SqlScript.of(query.formatted(rows)),
            rows.contains("FROM e") ? new String[0] : new String[] {"e-group"});
        test.advanceClock(Duration.ofSeconds(5)).sendLines("asked", "1,7\n");
        test.advanceClock(Duration.ofSeconds(5)).sendLines("asked", "1,8\n2,9\n");
        assertThat(test.lines("result"))
            .as(rows)
            .filteredOn(it -> !it.contains("null") && !it.contains("NULL"))
            .containsExactly("+I[7]");
      }
    }
  }

  /** One row with 50 partners comes ten times a second, for two lifetimes. */
  @Test
  void aBusyRowRenewsItsPairsEightTimesInALifetime() {
    long renewals = eventsOfABusyRow(TABLES) - eventsOfABusyRow(TABLES.replace("16 s", "0 s"));
    assertThat(renewals).isLessThan(2 * 8 * (50 + 51));
  }

  private static long eventsOfABusyRow(String tables) {
    String query = "SELECT COUNT(*) FROM d JOIN e ON d.k = e.k GROUP BY d.n";
    try (var test = TestPipeline.of(SqlScript.of(tables + query))) {
      for (int tick = 0; tick < 320; tick++) {
        test.sendLines("t", "1,0\n1," + (1 + tick % 50) + "\n");
        test.advanceClock(Duration.ofMillis(100));
      }
      assertThat(test.lines("result")).hasSize(50);
      return test.events();
    }
  }

  /** The upgrade makes the DISTINCT forget its row before the join does, as expiry can. */
  @Test
  void aRowThatASharedDistinctSendsAgainIsKeptOnce() {
    String script =
        """
        SET 'table.exec.state.ttl' = '16 s';
        CREATE TABLE t (k INT, n INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
        CREATE VIEW d AS SELECT /*+ NAME('%s') */ DISTINCT k FROM t WHERE n = 0;
        SELECT n FROM t JOIN d ON t.k = d.k WHERE n > 0 UNION ALL SELECT k FROM d
        """;
    try (var test = TestPipeline.of(SqlScript.of(script.formatted("first")))) {
      test.sendLines("t", "1,0\n").keepState("result-join", "second-group");
      test.upgrade(SqlScript.of(script.formatted("second")), "first-group");
      test.sendLines("t", "1,0\n").run().sendLines("t", "1,7\n");
      assertThat(test.lines("result")).containsExactly("+I[1]", "+I[1]", "+I[7]");
    }
  }
}
