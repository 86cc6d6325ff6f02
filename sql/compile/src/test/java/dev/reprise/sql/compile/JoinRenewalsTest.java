package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.junit.TestPipeline;
import org.junit.jupiter.api.Test;

class JoinRenewalsTest {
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
