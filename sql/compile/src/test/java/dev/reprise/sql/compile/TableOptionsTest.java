package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.sql.compile.tables.TuningOptions;
import dev.reprise.sql.plan.SqlSession;
import dev.reprise.sql.plan.functions.FunctionCatalog;
import dev.reprise.sql.plan.syntax.ScriptParser;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Goes through options.txt. A block begins with a use of a table and its options. Each other line
 * is one more option, which must change the pipeline, or after "!" must be refused.
 */
@Tag("slow")
class TableOptionsTest {
  static Stream<String> blocks() throws IOException {
    return Stream.of(Files.readString(Path.of("src/test/resources/options.txt")).split("\n\n"));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("blocks")
  void eachOptionHasAnEffectOrOnlyTunesOrIsRefused(String block) throws IOException {
    String manual = Files.readString(Path.of("../../docs/reference/sql.md"));
    List<String> lines = block.lines().toList();
    String use = lines.getFirst();
    String plain = pipeline(use);
    for (String option : lines.subList(1, lines.size())) {
      if (option.startsWith("!")) {
        assertRefused(use, option.substring(1));
      } else {
        assertThat(pipeline(use + " " + option).equals(plain))
            .as("%s ignores %s", use, option)
            .isFalse();
      }
    }
    for (String key : TuningOptions.of(use.split(" ", 3)[1])) {
      assertThat(manual.contains("`" + key)).as("the manual lists " + key).isTrue();
      assertThat(pipeline(use + " " + key + "=1").equals(plain))
          .as("%s ignores %s", use, key)
          .isEqualTo(!block.contains("\n" + key + "="));
      assertRefused(use, key.replaceFirst("\\.?$", "-other=1"));
    }
  }

  private static void assertRefused(String use, String option) {
    String other =
        use.startsWith("write")
            ? "(scan|source)\\..*"
            : use.startsWith("read") ? "sink\\..*" : "(scan|sink)\\..*";
    if (!option.matches(other)) {
      assertThatThrownBy(() -> pipeline(use + " " + option), "%s takes %s", use, option)
          .hasMessageContaining("the option '" + option.split("=", 2)[0]);
    }
  }

  /** Its code and its URLs. */
  private static String pipeline(String use) throws IOException {
    String[] words = use.split(" ", 2);
    String options =
        ("connector=" + words[1]).replaceAll("([^ =]+)=(\\S*)", "'$1'='$2'").replace(' ', ',');
    String query =
        switch (words[0]) {
          case "read" -> "SELECT * FROM t";
          case "write" -> "INSERT INTO t (k_id) VALUES (1)";
          default ->
              "CREATE TABLE g (n INT, p AS PROCTIME()) WITH ('connector' = 'datagen'); SELECT s"
                  + " FROM g JOIN t FOR SYSTEM_TIME AS OF g.p ON n = k_id";
        };
    String script =
        "CREATE TABLE t (k_id INT PRIMARY KEY NOT ENFORCED, s STRING, d DECIMAL(5, 2), ts TIMESTAMP(3)) WITH (%s);\n%s"
            .formatted(options, query);
    try (var functions = new FunctionCatalog()) {
      var session = new SqlSession(functions);
      var translated =
          new Translator(
              ScriptParser.parse(script).stream()
                  .flatMap(it -> session.take(it).stream())
                  .toList());
      return translated.java() + translated.outline.inputs + translated.outline.outputs;
    }
  }
}
