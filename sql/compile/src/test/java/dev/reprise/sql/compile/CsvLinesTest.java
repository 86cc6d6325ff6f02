package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.junit.TestPipeline;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of a CSV file's lines are rows. */
@Tag("slow")
class CsvLinesTest {
  private static final List<String> CELLS =
      List.of(
          "7",
          " 7 ",
          "\"7\"",
          "300",
          "1.5",
          "NaN",
          "(12)",
          "\"1,200\"",
          "2027-01-31",
          "31.01.2027",
          "Sat 9 Jan 2027",
          "10:00:00",
          "2027-01-31 10:00:00",
          "yes",
          "YWJj",
          "Sales in 2027",
          "Exported 9 Jan 2027 by the billing system",
          "2027 Q1",
          "12 ab",
          "\"\"");

  /** A short line is a row just if its cell has a value in a whole one, and stops if that does. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "TINYINT",
        "DOUBLE",
        "DECIMAL(3, 1)",
        "BOOLEAN",
        "DATE",
        "TIME",
        "TIMESTAMP(3)",
        "BYTES",
        "STRING"
      })
  void aShortLineAgreesWithAWholeOne(String type) {
    SqlScript script = script("c " + type + ", n INT", true);
    for (String cell : CELLS) {
      assertThat(rows(script, cell))
          .as(cell)
          .isEqualTo(
              rows(script, cell + ",").stream().filter(it -> !it.equals("[null, null]")).toList());
    }
  }

  private static SqlScript script(String columns, boolean ignoring) {
    return SqlScript.of(
        "CREATE TABLE t (%s) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = '%s'); SELECT * FROM t"
            .formatted(columns, ignoring));
  }

  private static List<String> rows(SqlScript script, String file) {
    try (var test = TestPipeline.of(script)) {
      return ScriptCasesTest.folded(test.sendFile("t", file.getBytes(UTF_8)).lines("result"))
          .toList();
    } catch (AssertionError e) {
      return List.of("stops: " + e.getCause().getMessage());
    }
  }
}
