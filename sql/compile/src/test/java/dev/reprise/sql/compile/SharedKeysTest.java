package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.SharedKeys;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reading positions are kept just where several tasks may write one key. */
class SharedKeysTest {
  private static final String TABLES =
      """
      CREATE TABLE t (id INT, name STRING, v BIGINT)
        WITH ('connector' = 'filesystem', 'path' = 'in', 'format' = 'json');
      CREATE TABLE ids (id INT, v BIGINT, PRIMARY KEY (id) NOT ENFORCED)
        WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://h/db', 'table-name' = 'ids');
      CREATE TABLE names (name STRING, v BIGINT, PRIMARY KEY (name) NOT ENFORCED)
        WITH ('connector' = 'jdbc', 'url' = 'jdbc:postgresql://h/db', 'table-name' = 'names');
      CREATE TABLE topic (name STRING, v BIGINT, PRIMARY KEY (name) NOT ENFORCED)
        WITH ('connector' = 'upsert-kafka', 'topic' = 'a', 'properties.bootstrap.servers' = 'h:1',
          'key.format' = 'json', 'value.format' = 'json');
      CREATE TABLE events (name STRING, v BIGINT)
        WITH ('connector' = 'kafka', 'topic' = 'b', 'properties.bootstrap.servers' = 'h:1',
          'key.format' = 'json', 'key.fields' = 'name', 'value.format' = 'json');
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          4 | true  | INSERT INTO ids SELECT id, v FROM t
          1 | false | INSERT INTO ids SELECT id, v FROM t
          4 | false | INSERT INTO ids SELECT id, SUM(v) FROM t GROUP BY id
          4 | false | INSERT INTO ids SELECT MAX(id), SUM(v) FROM t GROUP BY name
          4 | true  | INSERT INTO names SELECT name, SUM(v) FROM t GROUP BY name
          4 | false | INSERT INTO topic SELECT name, SUM(v) FROM t GROUP BY name
          4 | true  | INSERT INTO events SELECT name, v FROM t
          4 | true  | INSERT INTO ids SELECT id, SUM(v) FROM t WHERE v = 1 GROUP BY id; INSERT INTO ids SELECT id, MAX(v) FROM t WHERE v = 2 GROUP BY id
          4 | false | INSERT INTO ids SELECT id, SUM(v) FROM t GROUP BY id HAVING SUM(v) > 9; INSERT INTO ids SELECT id, 0 FROM t GROUP BY id HAVING SUM(v) <= 9
          4 | true  | INSERT INTO ids SELECT id, MAX(v) FROM t WHERE v = 1 GROUP BY id HAVING COUNT(*) < 9; INSERT INTO ids SELECT id, MAX(v) FROM t WHERE v = 2 GROUP BY id HAVING COUNT(*) < 9
          1 | true  | EXECUTE STATEMENT SET BEGIN INSERT INTO ids SELECT id, SUM(v) FROM t GROUP BY id; INSERT INTO ids SELECT id, v FROM t; END
          """)
  void aScriptPaysOnlyWhereItsPlanProvesNothing(int tasks, boolean shared, String insert) {
    var code = Dataflow.of(SqlScript.of(TABLES + insert + ";").get(), Map.of());
    SharedKeys found = SharedKeys.of(code, code.plan(tasks, Map.of()), _ -> true);

    assertThat(found.outputs()).hasSize(shared ? 1 : 0);
    assertThat(found.operators().contains("t")).isEqualTo(shared);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          false | id, v FROM c WHERE v = 1                | id, v FROM c WHERE v = 2
          false | id, v FROM c WHERE v IN (1, 3)          | id, g FROM c WHERE v = 2 AND g > 0
          false | id, v FROM c WHERE v < 5                | id, v FROM c WHERE v >= 5
          false | id, v FROM c WHERE v > 7                | id, v FROM c WHERE v <= 5
          false | id, v FROM c WHERE s = 'a'              | id, v FROM c WHERE s <> 'a'
          false | id, v FROM c WHERE s = 'open'           | id, v FROM c WHERE s = 'closed'
          false | id, v FROM c WHERE s IS NULL            | id, v FROM c WHERE s IS NOT NULL
          false | id, v FROM c WHERE s LIKE 'a%'          | id, v FROM c WHERE s NOT LIKE 'a%'
          true  | id, v FROM c WHERE v <= 5               | id, v FROM c WHERE v >= 5
          true  | id, v FROM c WHERE v > 5                | id, v FROM c WHERE v < 7
          true  | id, v FROM c WHERE v < 7                | id, v FROM c WHERE v > 5
          true  | id, v FROM c WHERE v = 1                | id, g FROM c WHERE g = 2
          true  | id, v FROM c WHERE v = 1 OR g = 1       | id, v FROM c WHERE v = 2
          true  | g, v FROM c WHERE v = 1                 | g, v FROM c WHERE v = 2
          true  | id, v FROM c WHERE v = 1                | id + 1, v FROM c WHERE v = 2
          true  | id, v FROM c WHERE v = 1                | id, v FROM d WHERE v = 2
          """)
  void mergedInsertsCompeteUnlessTheyExcludeEachOther(boolean compete, String one, String other) {
    String script =
        """
        CREATE TABLE c (id INT PRIMARY KEY NOT ENFORCED, g INT, v BIGINT, s STRING)
          WITH ('connector' = 'filesystem', 'path' = 'c', 'format' = 'debezium-json');
        CREATE TABLE d LIKE c;
        INSERT INTO ids SELECT %s; INSERT INTO ids SELECT %s
        """
            .formatted(one, other);
    var code = Dataflow.of(SqlScript.of(TABLES + script).get(), Map.of());
    var plan = code.plan(4, Map.of());

    assertThat(plan.operators()).anyMatch(it -> it.name().equals("ids-merge-of-2"));
    assertThat(plan.portsTo("ids")).hasSize(compete ? 2 : 1);
    assertThat(SharedKeys.of(code, plan, _ -> true).operators().contains("c")).isEqualTo(compete);
  }

  /** Merged INSERTs undo each other's deletions, which is right only if rows move between them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0 | c WHERE v = 1; live WHERE v = 1
          0 | c WHERE v = 1; other WHERE v = 1
          0 | c WHERE v IN (SELECT v FROM t); live WHERE v IN (SELECT v FROM t)
          0 | dump WHERE v IN (SELECT v FROM t); c WHERE v IN (SELECT v FROM t)
          0 | c WHERE v = 1; resumed WHERE v = 1
          2 | c WHERE v = 1; live WHERE v = 1; live WHERE v = 2
          2 | c WHERE v = 1; again WHERE v = 2
          2 | (SELECT id, COUNT(*) v FROM c GROUP BY id) WHERE v = 1; (SELECT id, COUNT(*) v FROM again GROUP BY id) WHERE v > 1
          2 | t WHERE id IN (SELECT id FROM dump); t WHERE NOT EXISTS (SELECT 1 FROM dump WHERE dump.id = t.id)
          0 | dump WHERE id IN (SELECT id FROM t); c WHERE id IN (SELECT id FROM t)
          0 | c WHERE id IN (SELECT id FROM other); live WHERE id IN (SELECT id FROM other)
          0 | t WHERE v IN (SELECT v FROM c); dump WHERE v IN (SELECT v FROM c)
          2 | (SELECT s.id, s.v FROM sent s JOIN dump d ON s.id = d.id); t WHERE NOT EXISTS (SELECT 1 FROM dump WHERE dump.id = t.id)
          2 | sent WHERE id IN (SELECT id FROM dump); t WHERE NOT EXISTS (SELECT 1 FROM dump WHERE dump.id = t.id)
          0 | (SELECT s.id, s.v FROM sent s JOIN t ON s.id = t.id); (SELECT c.id, c.v FROM c LEFT JOIN t ON c.id = t.id)
          2 | dump; t WHERE NOT EXISTS (SELECT 1 FROM dump WHERE dump.id = t.id)
          """)
  void insertsAreMergedIfTheyReadOneInputSideBySide(int merged, String sources) {
    String script =
        """
        CREATE TABLE c (id INT PRIMARY KEY NOT ENFORCED, v BIGINT)
          WITH ('connector' = 'filesystem', 'path' = 'c', 'format' = 'debezium-json');
        CREATE TABLE again WITH ('path' = 'c/') LIKE c;
        CREATE TABLE other WITH ('path' = 'other') LIKE c;
        CREATE TABLE live WITH ('path' = 'live', 'scan.after' = 'c') LIKE c;
        CREATE TABLE resumed WITH ('scan.after' = 'c') LIKE c;
        CREATE TABLE sent WITH ('path' = 'sent') LIKE t;
        CREATE TABLE dump WITH ('path' = 'dump', 'scan.after' = 't') LIKE t;
        """
            + (";" + sources).replace(";", "; INSERT INTO ids SELECT id, v FROM ").substring(1);
    var plan = Dataflow.of(SqlScript.of(TABLES + script).get(), Map.of()).plan(4, Map.of());

    assertThat(plan.operators().stream().map(it -> it.name()).filter(it -> it.contains("merge")))
        .containsExactlyElementsOf(merged == 0 ? List.of() : List.of("ids-merge-of-" + merged));
  }
}
