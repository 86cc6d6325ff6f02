package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.junit.TestPipeline;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aHeaderIsPassedOverWithAnyTitleAboveIt(boolean ignoring) {
    SqlScript script = script("shop_id STRING, v INT, w INT", ignoring);
    for (String top :
        List.of(
            "",
            "shop_id,v,w\n",
            "Sales in March\n,v,w\n",
            "shop_id,,w\n",
            "\uFEFF\"Shop ID\", V ,W,\r\n",
            "Sales in March\n\nshop_id,v,w\n",
            "Sales in March,,\n,,\n\"By shop,\nand day\"\nshop_id,v,w\n",
            "\"Net\" sales\nPrinted,today\nshop_id,v,w\n")) {
      assertThat(rows(script, top + "a,1,2\nb,3,4"))
          .as(top)
          .containsExactly("[a, 1, 2]", "[b, 3, 4]");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"b,a,c", "a,c", "Title\nn,a,b,c", "a,b,c,d", ",a,b", "a,,b", ",a,b,c"})
  void aHeaderThatShowsMisplacedCellsStops(String top) {
    assertThat(rows(script("a STRING, b STRING, c INT", true), top + "\nx,y,1"))
        .singleElement()
        .asString()
        .startsWith("stops: this header does not have just the columns a, b, c");
  }

  @Test
  void noRowIsTakenForATitle() {
    assertThat(rows(script("a STRING, b STRING", true, 2), "x,y\na,b\nz"))
        .containsExactly("[a, b]", "[x, y]", "[z, null]");
    assertThat(rows(script("a STRING", true), "x\na")).containsExactly("[a]", "[x]");
    SqlScript longer = script("a STRING, b STRING, c INT", true);
    assertThat(rows(longer, "a\nx,y")).containsExactly("[a, null, null]", "[x, y, null]");
    assertThat(rows(longer, "a,b\nx,y")).containsExactly("[x, y, null]");
    assertThat(rows(longer, "x,y\na,b")).containsExactly("[a, b, null]", "[x, y, null]");
  }

  @Test
  void aHeaderFurtherDownIsABadLine() {
    String joined = "name,city\nann,york\n\uFEFFName, city\nname,bath";
    assertThat(rows(script("name STRING, city STRING", true), joined))
        .containsExactly("[ann, york]", "[name, bath]");
    assertThat(rows(script("name STRING, city STRING", false), joined))
        .singleElement()
        .asString()
        .startsWith("stops: this line repeats the table's header");
    assertThat(rows(script("a STRING, b STRING", true), "x,y\na,b\nz"))
        .containsExactly("[x, y]", "[z, null]");
  }

  private static SqlScript script(String columns, boolean ignoring) {
    return script(columns, ignoring, PlanRule.CURRENT);
  }

  private static SqlScript script(String columns, boolean ignoring, int planVersion) {
    return SqlScript.of(
        "CREATE TABLE t (%s) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv', 'csv.ignore-parse-errors' = '%s'); SELECT * FROM t"
            .formatted(columns, ignoring),
        planVersion);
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
