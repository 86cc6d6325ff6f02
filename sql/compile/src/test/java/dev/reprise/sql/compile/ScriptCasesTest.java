package dev.reprise.sql.compile;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.junit.TestPipeline;
import dev.reprise.sql.plan.syntax.SqlRefused;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs the cases in src/test/resources. Each is some statements, which follow tables.sql, and then
 * the final rows or the refusal, each line after "--> ". -Dreprise.approve=true rewrites those.
 */
@Tag("slow")
class ScriptCasesTest {
  private static final Path CASES = Path.of("src/test/resources");
  private static final String ANSWER = "--> ";

  @ParameterizedTest
  @ValueSource(strings = {"queries.sql", "formats.sql", "refusals.sql", "overflows.sql"})
  void eachCaseGivesItsAnswer(String name) throws IOException {
    Path file = CASES.resolve(name);
    String answered = answered(Files.readString(file));
    if (Boolean.getBoolean("reprise.approve")) {
      Files.writeString(file, answered);
    }
    assertThat(file).hasContent(answered);
  }

  static String answered(String cases) throws IOException {
    // On one line, so that each case starts at line 2.
    String tables = Files.readString(CASES.resolve("tables.sql")).replace('\n', ' ');
    var answered = new StringJoiner("\n");
    for (String block : cases.split("\n\n", -1)) {
      String script = block.lines().filter(it -> !it.startsWith(ANSWER)).collect(joining("\n"));
      answered.add(
          script
              + "\n"
              + answer(tables + "\n" + script).map(it -> ANSWER + it + "\n").collect(joining()));
    }
    return answered.toString();
  }

  /**
   * A comment such as "-- in: TEXT" gives a line to the table called t, and "-- plan version 1"
   * compiles the case by that.
   */
  private static Stream<String> answer(String script) throws IOException {
    int version = script.contains("-- plan version 1") ? PlanRule.FIRST : PlanRule.CURRENT;
    try (var test = TestPipeline.of(SqlScript.of(script, version))) {
      String own = script.substring(script.indexOf('\n'));
      for (String table : List.of("orders", "rates")) {
        if (own.contains(" " + table)) {
          test.sendLines(table, Files.readString(CASES.resolve(table + ".jsonl")));
        }
      }
      own.lines()
          .filter(it -> it.startsWith("-- in: "))
          .forEach(it -> test.sendLines("t", it.substring("-- in: ".length()) + "\n"));
      if (!own.contains("FROM") || own.contains("VALUES")) {
        test.sendLines(own.contains("INTO o") ? "o-values" : "result-values", "{\"row\":0}");
      }
      test.finish();
      return own.contains("INSERT INTO o") || own.contains("TABLE o ")
          ? test.lines("o").stream()
          : folded(test.lines("result"));
    } catch (SqlRefused e) {
      return e.getMessage().lines().limit(1);
    } catch (AssertionError e) {
      return Stream.of("fails: " + e.getCause().getMessage());
    }
  }

  static Stream<String> folded(List<String> changes) {
    List<String> rows = new ArrayList<>();
    changes.stream().filter(it -> it.startsWith("+I")).forEach(it -> rows.add(it.substring(2)));
    changes.stream()
        .filter(it -> it.startsWith("-D") && !rows.remove(it.substring(2)))
        .toList()
        .forEach(rows::add);
    return rows.stream().sorted();
  }
}
