package dev.reprise.sql.oracle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.reprise.api.internal.PlanRule;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The written queries and expressions. In both files, a block begins with a comment that names it.
 */
final class Corpus {
  private static final String VALUES =
      """
      CREATE TABLE v (id INT, b BOOLEAN, ti TINYINT, si SMALLINT, i INT, l BIGINT, f FLOAT, x DOUBLE,
        p DECIMAL(10, 2), q DECIMAL(38, 10), s STRING, w STRING, num STRING, d DATE, tm TIME,
        ts TIMESTAMP(3), us TIMESTAMP(6), lt TIMESTAMP_LTZ(3), dt STRING, a ARRAY<INT>,
        m MAP<STRING, INT>, r ROW<x INT, y STRING>, url STRING, j STRING)
      """;

  private static final String UNTIDY =
      """
      CREATE TABLE untidy_FORMAT (id INT, n INT, s STRING, p DECIMAL(4, 1), b BOOLEAN, ts TIMESTAMP(3), d DATE)
        WITH ('connector' = 'filesystem', 'path' = 'FOLDER', 'format' = 'FORMAT', 'FORMAT.ignore-parse-errors' = 'true')
      """;

  /**
   * The expressions in which Flink wraps a number around, or makes NULL of it, where a script
   * stops. They are asked about numbers that stay in range.
   */
  private static final Set<String> OVERFLOWING =
      Set.of("arithmetic", "decimals", "rounding", "casts-of-numbers");

  /** Ends the name of a query in which only the first plan version does as Flink does. */
  static final String FIRST_PLAN = "-in-first-plan";

  private Corpus() {}

  /** Writes the tables into a folder, and returns the questions about them. */
  static List<Question> questions(Path dir) throws IOException {
    return Stream.concat(expressions(dir).stream(), queries(dir).stream()).toList();
  }

  static List<Question> expressions(Path dir) throws IOException {
    List<Question> questions = new ArrayList<>();
    List<String> extreme = tableOfValues(dir, "values");
    List<String> moderate = tableOfValues(dir, "moderate-values");
    blocks("expressions.sql")
        .forEach((name, text) -> {
          String query = text.lines().collect(joining(",\n", "SELECT id,\n", " FROM v"));
          questions.add(new Question(name, OVERFLOWING.contains(name) ? moderate : extreme, query));
        });
    questions.addAll(Spellings.questions(dir));

    return questions;
  }

  static List<Question> queries(Path dir) throws IOException {
    List<Question> questions = new ArrayList<>();
    List<String> tables = new ArrayList<>(SampleTables.write(dir, 1));
    for (String format : List.of("json", "csv")) {
      Path folder =
          SampleTables.folderOf(dir.resolve(format), read("untidy." + format).lines().toList());
      tables.add(UNTIDY.replace("FORMAT", format).replace("FOLDER", folder.toString()));
    }
    blocks("queries.sql")
        .forEach((name, text) -> {
          List<String> versions = List.of(text.split("\n-- Flink is asked:\n"));
          List<String> before = new ArrayList<>(tables);
          before.addAll(List.of(versions.getFirst().split(";\n")));
          String query = before.removeLast();
          questions.add(
              new Question(
                  name,
                  before,
                  query,
                  versions.size() == 1 ? query : versions.getLast(),
                  name.endsWith(FIRST_PLAN) ? PlanRule.FIRST : PlanRule.CURRENT));
        });
    return questions;
  }

  private static List<String> tableOfValues(Path dir, String name) throws IOException {
    Path rows = SampleTables.folderOf(dir.resolve(name), read(name + ".jsonl").lines().toList());
    return List.of(
        "SET 'table.local-time-zone' = 'Europe/Paris'", VALUES + SampleTables.options(rows));
  }

  private static Map<String, String> blocks(String file) throws IOException {
    Map<String, String> blocks = new LinkedHashMap<>();
    for (String block : read(file).strip().split("\n\n", -1)) {
      String[] parts = block.split("\n", 2);
      blocks.put(parts[0].substring("-- ".length()), parts[1]);
    }
    return blocks;
  }

  static String read(String file) throws IOException {
    try (InputStream in = Corpus.class.getResourceAsStream("/" + file)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
