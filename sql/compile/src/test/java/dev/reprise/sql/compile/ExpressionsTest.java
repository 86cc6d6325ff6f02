package dev.reprise.sql.compile;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.junit.TestPipeline;
import dev.reprise.sql.plan.syntax.ScriptParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the comparison with Flink can't ask: users' functions, and very long expressions. */
@Tag("slow")
public class ExpressionsTest {
  public static final class Own {
    private final List<String> reused = new ArrayList<>();
    private int calls;

    public Integer eval() {
      return ++calls;
    }

    public String eval(List<String> words) {
      Collections.sort(words);
      return words.getFirst();
    }

    public List<String> eval(String word) {
      reused.clear();
      reused.add(word);
      return reused;
    }

    public String eval(Float number) {
      return "float";
    }

    public String eval(Double number) {
      return "double";
    }

    public String eval(Long a, Long b) {
      return "whole";
    }

    public String eval(double a, double b) {
      return "double";
    }

    public boolean isDeterministic() {
      return false;
    }
  }

  @Test
  void aFunctionHasItsOwnCopies() {
    assertThat(run("SELECT f(a), a, f('x'), f('y') FROM (SELECT ARRAY['b', s] AS a FROM t)"))
        .containsExactly("+I[a, [b, a], [x], [y]]");
  }

  @Test
  void aValueThatIsNeverNullGoesToItsOwnTypesOverload() {
    assertThat(run("SELECT f(9007199254740993, 9007199254740993) FROM t"))
        .containsExactly("+I[whole]");
  }

  @ParameterizedTest
  @ValueSource(strings = {"t", "(SELECT MAX(s) AS s FROM t)"})
  void totalsMayBeMany(String rows) {
    assertThat(run("SELECT %s FROM %s".formatted(terms(110, "AVG(ASCII(s) + 0e0 * #)", ","), rows)))
        .containsExactly("+I[" + terms(110, "97.0", ", ") + "]");
  }

  @Test
  void aNumberIsWidenedToADouble() {
    assertThat(run("SELECT f(CAST(1 AS BIGINT)), f(1.5), f(CAST(1 AS FLOAT)) FROM t"))
        .containsExactly("+I[double, double, float]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LEAST(f(), 5) = 1",
        "GREATEST(f() + 1, 0) = 2",
        "IFNULL(f(), 0) = 1",
        "NULLIF(f(), 5) = 1",
        "f() BETWEEN 1 AND 1",
        "f() IN (7, 1)",
        "CASE f() WHEN 7 THEN FALSE WHEN 1 THEN TRUE END",
        "LEAST(GREATEST(f(), 0), 5) + f() = 3"
      })
  void anArgumentIsComputedOnce(String truth) {
    assertThat(run("SELECT " + truth + " FROM t")).containsExactly("+I[TRUE]");
    assertThat(run("SELECT s FROM t WHERE " + truth)).containsExactly("+I[a]");
  }

  @Test
  void expressionsMayBeLong() {
    String query =
        "SELECT %s, CHAR_LENGTH(%s), CHAR_LENGTH(CONCAT(%s)), GREATEST(%s) FROM t"
            .formatted(
                terms(200, "COALESCE(ASCII(s), #)", "+"),
                terms(200, "s", "||"),
                terms(300, "s", ","),
                terms(150, "ASCII(s) + #", ","));
    assertThat(run(query)).containsExactly("+I[19400, 200, 300, 246]");
  }

  @Test
  void aFunctionNeedsNoPackage(@TempDir Path dir) throws IOException {
    Path source =
        Files.writeString(
            dir.resolve("Twice.java"),
            "public class Twice { public String eval(String s) { return s + s; } }");
    String jar = dir.resolve("f.jar").toString();
    ToolProvider.findFirst("javac")
        .orElseThrow()
        .run(System.out, System.err, "-proc:none", source.toString());
    ToolProvider.findFirst("jar")
        .orElseThrow()
        .run(System.out, System.err, "cf", jar, "-C", dir.toString(), "Twice.class");
    assertThat(
            run("CREATE FUNCTION twice AS 'Twice' USING JAR '" + jar + "'; SELECT twice(s) FROM t"))
        .containsExactly("+I[aa]");
  }

  @Test
  void thePromptWaitsOnlyForWhatCanStillBeClosed() {
    assertThat(ScriptParser.isComplete("SELECT ‘a’;")).isTrue();
    assertThat(ScriptParser.isComplete("SELECT /* ‘a’;")).isFalse();
    assertThat(ScriptParser.isComplete("SELECT 'so ‘a’;")).isFalse();
  }

  private static String terms(int count, String term, String between) {
    return IntStream.range(0, count)
        .mapToObj(i -> term.replace("#", "" + i))
        .collect(joining(between));
  }

  private static List<String> run(String query) {
    String script =
        """
        CREATE FUNCTION f AS '%s';
        CREATE TABLE t (s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
        """
            .formatted(Own.class.getName());
    try (var test = TestPipeline.of(SqlScript.of(script + query))) {
      return test.sendLines("t", "a").lines("result");
    }
  }
}
