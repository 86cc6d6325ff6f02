package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.junit.TestPipeline;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Between a retraction and its insertion, a group has totals that no epoch publishes. */
class PassingTotalsTest {
  private static final String TABLES =
      """
      CREATE TABLE t (id INT, n INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
      CREATE VIEW latest AS SELECT id, LAST_VALUE(n) AS n FROM t GROUP BY id;
      CREATE TABLE o (k INT PRIMARY KEY NOT ENFORCED, v INT) WITH ('connector' = 'upsert-kafka',
        'topic' = 'o', 'properties.bootstrap.servers' = 'broker.invalid:1', 'key.format' = 'json', 'value.format' = 'json');
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          2 | SUM(n) * 100 FROM latest                  | 1,20000000 2,-20000000 3,20000000 2,-19999999 | [2000000100]
          3 | 100 / SUM(n) FROM latest                  | 1,5 2,7 3,-5 2,10                             | [10]
          3 | 100 / COUNT(NULLIF(n, 0)) FROM latest     | 1,5 2,0 1,6                                   | [100]
          3 | SUM(n) FROM latest HAVING 100 / SUM(n) > 1 | 1,5 2,7 3,-5 2,10                            | [10]
          """)
  void arithmeticThatFailsOnlyForThemStopsNothing(
      int planVersion, String query, String rows, String answer) {
    try (var test = TestPipeline.of(SqlScript.of(TABLES + "SELECT " + query, planVersion))) {
      for (String row : rows.split(" ", -1)) {
        test.sendLines("t", row).run();
      }
      assertThat(ScriptCasesTest.folded(test.finish().lines("result"))).containsExactly(answer);
    }
  }

  @Test
  void aFailureThatLastsStopsTheScript() {
    try (var test = TestPipeline.of(SqlScript.of(TABLES + "SELECT 100 / SUM(n) FROM latest"))) {
      test.sendLines("t", "1,5").run();
      assertThatThrownBy(() -> test.sendLines("t", "2,-5").finish())
          .hasMessageContaining("divides by zero, in the query at line 5");
    }
  }

  @Test
  void aGroupThatGoesWhileItFailsIsStillDeleted() {
    String script =
        """
        CREATE TABLE c (k INT, n INT) WITH ('connector' = 'filesystem', 'path' = 'c', 'format' = 'debezium-json');
        INSERT INTO o SELECT k, 100 / SUM(n) FROM c GROUP BY k
        """;
    String change = "{\"op\":\"%s\",\"%s\":{\"k\":1,\"n\":%d}}\n";
    try (var test = TestPipeline.of(SqlScript.of(TABLES + script)).parallelism(1)) {
      test.sendLines("c", change.formatted("c", "after", 5) + change.formatted("c", "after", 0))
          .run();
      test.sendLines("c", change.formatted("d", "before", 5) + change.formatted("d", "before", 0));
      assertThat(test.finish().messages("o")).hasSize(2).last().extracting(Message::value).isNull();
    }
  }
}
