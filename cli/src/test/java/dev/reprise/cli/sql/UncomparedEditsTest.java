package dev.reprise.cli.sql;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.UncomparedEdits;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.sql.compile.SqlScript;
import dev.reprise.store.manifest.CodeFile;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Release 0.7.0 did not note all that a script's state depends on. */
class UncomparedEditsTest {
  private static final String TABLE =
      "CREATE TABLE t (k INT, a INT, b INT, j STRING) WITH ('connector' = 'filesystem', 'path' ="
          + " 't', 'format' = 'csv'); ";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          SELECT SUM(a) FROM t | a INT, b INT | b INT, a INT | the order of an input's columns
          SELECT SUM(a) FROM t | j STRING | j STRING, more INT |
          SELECT a FROM t | a INT, b INT | b INT, a INT |
          SELECT SUM(x) FROM (SELECT a AS x FROM t UNION ALL SELECT b FROM t WHERE k > 0) | a AS x FROM t UNION ALL SELECT b | b AS x FROM t UNION ALL SELECT a | which branch
          SELECT SUM(CAST(JSON_VALUE(j, '$' RETURNING INT) AS DOUBLE) + 1) FROM t | G INT | G BIGINT | JSON_VALUE
          """)
  void anEditOfSuchADetailWaitsUntilTheScriptHasBeenCompiledAgain(
      String query, String old, String edited, @Nullable String named) {
    Dataflow was = Dataflow.of(SqlScript.of(TABLE + query).get(), Map.of());
    Dataflow is = Dataflow.of(SqlScript.of((TABLE + query).replace(old, edited)).get(), Map.of());

    if (named == null) {
      assertThat(refusal("0-sql2", was, is)).isNull();
    } else {
      assertThat(refusal("0-sql2", was, is)).contains("result-group", named, "own text first");
    }
    assertThat(refusal("1-sql2", was, was)).isNull();
    assertThat(refusal("0-sql3", was, is)).isNull();
  }

  private static @Nullable String refusal(String digest, Dataflow was, Dataflow is) {
    return new UncomparedEdits(
            new CodeFile("a.sql", digest),
            was.plan(1, Map.of()),
            CodeFile.ofScript("a.sql", "1"),
            is.plan(1, Map.of()))
        .refusal(requireNonNull(is.script()).details(), _ -> true);
  }
}
