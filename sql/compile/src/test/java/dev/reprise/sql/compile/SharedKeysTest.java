package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.SharedKeys;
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
          4 | false | CREATE TABLE c (id INT, v BIGINT) WITH ('connector' = 'filesystem', 'path' = 'c', 'format' = 'debezium-json'); CREATE TABLE d LIKE c; INSERT INTO ids SELECT id, v FROM c WHERE v = 1; INSERT INTO ids SELECT id, v FROM d WHERE v = 2
          1 | true  | EXECUTE STATEMENT SET BEGIN INSERT INTO ids SELECT id, SUM(v) FROM t GROUP BY id; INSERT INTO ids SELECT id, v FROM t; END
          """)
  void aScriptPaysOnlyWhereItsPlanProvesNothing(int tasks, boolean shared, String insert) {
    var code = Dataflow.of(SqlScript.of(TABLES + insert + ";").get(), Map.of());
    SharedKeys found = SharedKeys.of(code, code.plan(tasks, Map.of()), _ -> true);

    assertThat(found.outputs()).hasSize(shared ? 1 : 0);
    assertThat(found.operators().contains("t")).isEqualTo(shared);
  }
}
