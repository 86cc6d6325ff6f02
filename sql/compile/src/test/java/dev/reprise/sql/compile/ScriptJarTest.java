package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
public class ScriptJarTest {
  private static final String SCRIPT =
      """
      CREATE FUNCTION Describe_It AS 'dev.reprise.sql.compile.ScriptJarTest$Describe';
      CREATE TABLE t (n INT, s STRING, d DATE) WITH ('connector' = 'kafka', 'topic' = 't', 'format' = 'json',
        'scan.startup.mode' = 'latest-offset', 'properties.bootstrap.servers' = 'localhost:1',
        'properties.sasl.password' = 'open&sesame');
      SELECT describe_it(n), describe_it(s), describe_it(d), word
      FROM t LEFT JOIN UNNEST(describe_it(s, ' ')) AS u (word) ON TRUE;
      """;

  @TempDir Path dir;

  /** A user's function. */
  public static final class Describe {
    public long eval(long n) {
      return n + 1;
    }

    public String eval(String text) throws IOException {
      return text == null ? "none" : "text";
    }

    public LocalDateTime eval(LocalDate day) {
      return day == null ? null : day.atTime(12, 0);
    }

    public List<String> eval(String text, String separator) {
      return text == null ? null : List.of(text.split(separator, -1));
    }
  }

  @Test
  void theJarRunsAloneWithTheUsersFunctions() throws IOException {
    try (var code = PipelineCode.load(compile("a.jar").jar());
        var test = TestPipeline.of(code)) {
      assertThat(
              test.sendLines("t", "{\"n\":1,\"s\":\"a b\",\"d\":\"2027-01-02\"}\n{}")
                  .lines("result"))
          .containsExactly(
              "+I[2, text, 2027-01-02 12:00:00.000000, a]",
              "+I[2, text, 2027-01-02 12:00:00.000000, b]",
              "+I[null, none, null, null]");
    }
  }

  /** A user's aggregate: the distinct words, in order. */
  public static final class Words {
    /** How often each has been seen. */
    public static final class Seen {
      final Map<String, Integer> counts = new TreeMap<>();
    }

    public Seen createAccumulator() {
      return new Seen();
    }

    public void accumulate(Seen seen, String word) {
      seen.counts.merge(word, 1, Integer::sum);
    }

    public void retract(Seen seen, String word) {
      seen.counts.compute(word, (_, count) -> count == 1 ? null : count - 1);
    }

    public String getValue(Seen seen) {
      return String.join(" ", seen.counts.keySet());
    }
  }

  @Test
  void aUsersAggregateTakesRetractions() {
    var script =
        SqlScript.of(
            """
            CREATE FUNCTION words AS 'dev.reprise.sql.compile.ScriptJarTest$Words';
            CREATE TABLE t (k INT, s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
            SELECT words(s) FROM (SELECT MAX(w) AS s FROM t, LATERAL TABLE(SPLIT(s, ' ')) AS u (w) GROUP BY k);
            """);
    try (var test = TestPipeline.of(script).parallelism(1)) {
      assertThat(test.sendLines("t", "1,b\n2,a c").lines("result"))
          .containsExactly("+I[b]", "-D[b]", "+I[a b]", "-D[a b]", "+I[b]", "-D[b]", "+I[b c]");
    }
  }

  @Test
  void oneScriptGivesOneJar() throws IOException {
    assertThat(compile("a.jar").jar()).hasSameBinaryContentAs(compile("b.jar").jar());
  }

  @Test
  void anIcebergTableIsAskedForEachDeclaredField() throws IOException {
    String script =
        """
        CREATE TABLE t (`a,b` INT, r ARRAY<ROW<x INT>>, c AS 1) WITH ('connector' = 'iceberg', 'uri' = 'jdbc:none');
        SELECT c FROM t;
        """;
    assertThat(SqlCompiler.compile(script, dir.resolve("a.jar")).inputs().values())
        .singleElement()
        .asString()
        .contains("columns=a\\,b,r.element.x&");
  }

  @Test
  void addressesStayOutOfTheJar() throws IOException {
    CompiledScript compiled = compile("a.jar");
    assertThat(compiled.inputs())
        .isEqualTo(
            Map.of(
                "t", "kafka://localhost:1/t?idle=never&sasl.password=open%26sesame&start=latest"));
    assertThat(SqlCompiler.compile(SCRIPT.replace("sesame", "barley"), dir.resolve("b.jar")).jar())
        .hasSameBinaryContentAs(compiled.jar());
  }

  private CompiledScript compile(String jar) throws IOException {
    return SqlCompiler.compile(SCRIPT, dir.resolve(jar));
  }
}
