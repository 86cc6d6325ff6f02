package dev.reprise.sql.oracle;

import dev.reprise.api.internal.PlanRule;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/**
 * Reads every odd spelling in {@code spellings.txt} as every type, in JSON and in CSV. Errors are
 * ignored, so what Flink can't read must be NULL here too.
 */
final class Spellings {
  private static final List<String> SCALARS =
      List.of(
          "BOOLEAN",
          "TINYINT",
          "SMALLINT",
          "INT",
          "BIGINT",
          "FLOAT",
          "DOUBLE",
          "DECIMAL(5, 2)",
          "DECIMAL(38, 10)",
          "STRING",
          "VARCHAR(3)",
          "CHAR(3)",
          "BYTES",
          "DATE",
          "TIME",
          "TIME(3)",
          "TIMESTAMP(0)",
          "TIMESTAMP(3)",
          "TIMESTAMP(6)",
          "TIMESTAMP_LTZ(3)",
          "TIMESTAMP_LTZ(6)");
  private static final List<String> NESTED =
      List.of("ARRAY<BOOLEAN>", "ARRAY<INT>", "MAP<STRING, BOOLEAN>", "ROW<a BOOLEAN, b TINYINT>");

  /**
   * The manual's reading of a boolean, for the spellings that Flink takes for false. In CSV, an
   * empty one is NULL.
   */
  private static final String TRUTH =
      """
      CASE WHEN id NOT LIKE 'BOOLEAN%' THEN CAST(NULL AS BOOLEAN)
        WHEN REGEXP(LOWER(id), ' of [ '']*(t|yes|y|1)[ '']*$') THEN TRUE
        WHEN REGEXP(LOWER(id), ' of [ '']*(true|false|f|no|n|0|)[ '']*$') THEN c0 END AS c0\
      """;

  private Spellings() {}

  static List<Question> questions(Path dir) throws IOException {
    List<String> spellings = Corpus.read("spellings.txt").lines().toList();
    List<String> all = Stream.concat(SCALARS.stream(), NESTED.stream()).toList();
    List<String> json = new ArrayList<>();
    List<String> csv = new ArrayList<>();
    for (int column = 0; column < all.size(); column++) {
      String type = all.get(column);
      for (String spelling :
          spellings.stream().filter(it -> !isInAnotherForm(type, it.replace("\"", ""))).toList()) {
        String id = all.get(column) + " of " + spelling.replace('"', '\'').replace('\\', '/');
        // Flink loses its place in a line that has an object or an array for another kind of value.
        if (spelling.startsWith("[")
            ? id.matches("(ARRAY|STRING).*")
            : !spelling.startsWith("{") || id.matches("(MAP|ROW|STRING).*")) {
          // Within a nested value, only the booleans that Flink reads rightly are compared.
          String value =
              id.matches(".+BOOLEAN.* of [\\[{].*")
                  ? spelling.replaceAll("yes|\\\\u00e9|\\d[.\\de]*", "0")
                  : spelling;
          json.add("{\"id\":\"%s\",\"c%d\":%s}".formatted(id, column, value));
        }
        if (column < SCALARS.size() && !spelling.matches("[\\[{].*")) {
          csv.add(
              '"'
                  + id
                  + '"'
                  + ",".repeat(column + 1)
                  + spelling
                  + ",".repeat(SCALARS.size() - column)
                  + "end");
        }
      }
    }
    Path jsonFolder = SampleTables.folderOf(dir.resolve("spelt-json"), json);
    Path csvFolder = SampleTables.folderOf(dir.resolve("spelt-csv"), csv);
    // Unless errors are ignored, timestamps are read in another way.
    List<String> times =
        json.stream()
            .filter(it ->
                it.matches(
                    ".*TIMESTAMP\\(.*:\"[-\\d]{10} [:\\d]{8}[.\\d]*\"}|.*_LTZ.*:\"[-\\d]{10}"
                        + " .*Z\"}"))
            .toList();
    return Stream.of(
            inEachPlan(
                "json-times",
                SampleTables.folderOf(
                    dir.resolve("spelt-times"),
                    Collections.nCopies(150, times).stream().flatMap(List::stream).toList()),
                all,
                ", 'json.ignore-parse-errors' = 'false'"),
            inEachPlan("json", jsonFolder, all, ""),
            inEachPlan(
                "json-iso",
                SampleTables.folderOf(
                    dir.resolve("spelt-iso"),
                    json.stream()
                        .map(it -> it.replaceAll("(-\\d\\d) (\\d\\d:)", "$1T$2"))
                        .toList()),
                all,
                ", 'json.timestamp-format.standard' = 'ISO-8601'"),
            inEachPlan("csv", csvFolder, SCALARS, ""),
            inEachPlan("csv-null", csvFolder, SCALARS, ", 'csv.null-literal' = 'null'"))
        .flatMap(List::stream)
        .toList();
  }

  /**
   * Flink takes such a value for NULL, and Reprise reads it or stops. formats.sql has those cases.
   */
  private static boolean isInAnotherForm(String type, String text) {
    String clock = "\\d\\d:\\d\\d:\\d\\d(\\.\\d*)?";
    String own =
        switch (type.replaceFirst("\\(.*", "")) {
          case "DATE" -> "\\d{4}-\\d\\d-\\d\\d";
          case "TIME" -> clock;
          case "TIMESTAMP" -> "[-\\d]{10} " + clock;
          case "TIMESTAMP_LTZ" -> "[-\\d]{10} " + clock + "Z";
          default -> null;
        };
    return own != null
        ? !text.matches(own) && text.matches(" *(\\d{4}[-/]|\\d+:|\\d{5}).*")
        : type.matches(".*INT|FLOAT|DOUBLE|DECIMAL.*")
            ? text.equals("1,000") || text.matches(type.endsWith("INT") ? "-?\\d+\\.0" : " 12 |١٢")
            : text.contains("4.0]");
  }

  private static List<Question> inEachPlan(
      String name, Path folder, List<String> types, String options) {
    var columns = new StringJoiner(", ");
    var expected = new StringJoiner(", ", "id, ", ", tail");
    var cut = new StringJoiner(", ", "id, ", ", tail");
    for (int i = 0; i < types.size(); i++) {
      columns.add("c" + i + " " + types.get(i));
      String column =
          i == 0 ? (name.startsWith("csv") ? TRUTH.replace("0|)", "0)") : TRUTH) : "c" + i;
      expected.add(column);
      cut.add(cutToItsDigits(column, types.get(i)));
    }
    String table =
        """
        CREATE TABLE spelt (id STRING, %s, tail STRING) WITH ('connector' = 'filesystem', 'path' = '%s',
          'format' = '%s', '%3$s.ignore-parse-errors' = 'true'%s)
        """
            .formatted(columns, folder, name.replaceFirst("-.*", ""), options);
    // Flink also loses its place after bad Base64, and drops the row.
    String from = " FROM spelt WHERE id NOT LIKE 'BYTES%' OR c12 IS NOT NULL";
    return List.of(
        new Question(
            "spellings-" + name, List.of(table), "SELECT *" + from, "SELECT " + cut + from),
        new Question(
            "spellings-" + name + Corpus.FIRST_PLAN,
            List.of(table),
            "SELECT *" + from,
            "SELECT " + expected + from,
            PlanRule.FIRST));
  }

  /** Has Flink drop the digits of a second that it keeps beyond a column's own. */
  private static String cutToItsDigits(String column, String type) {
    return type.matches("TIME|TIMESTAMP.*\\([03]\\)")
        ? "CAST(CAST(%s AS STRING) AS %s) AS %1$s".formatted(column, type)
        : column;
  }
}
