package dev.reprise.sql.oracle;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What is left of a changelog: each row, and how often it is there. */
record FinalTable(Map<List<String>, Long> rows) {
  private static final ObjectMapper JSON =
      new ObjectMapper().enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS);
  private static final int SHOWN = 6;

  /** Sums lines of Debezium's JSON, in any order. */
  static FinalTable of(List<String> lines) throws IOException {
    Map<List<String>, Long> rows = new HashMap<>();
    for (String line : lines) {
      JsonNode change = JSON.readTree(line);
      Map.of("before", -1L, "after", 1L)
          .forEach((side, weight) -> {
            if (change.hasNonNull(side)) {
              rows.merge(
                  change.get(side).valueStream().map(FinalTable::text).toList(), weight, Long::sum);
            }
          });
    }
    rows.values().removeIf(count -> count == 0);
    return new FinalTable(rows);
  }

  static FinalTable in(Path folder) throws IOException {
    List<String> lines = new ArrayList<>();
    try (Stream<Path> files = Files.list(Files.createDirectories(folder))) {
      for (Path file :
          files.filter(it -> it.getFileName().toString().matches("[^._].*")).toList()) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return of(lines);
  }

  /**
   * Says how this differs from Flink's table: by column where the first tells rows apart, else by
   * row.
   */
  String differenceFrom(FinalTable flink) {
    Map<String, List<String>> ours = byFirstColumn();
    Map<String, List<String>> theirs = flink.byFirstColumn();
    if (ours.size() < rows.size()
        || theirs.size() < flink.rows.size()
        || !ours.keySet().equals(theirs.keySet())
        || ours.equals(theirs)) {
      return "\n  only here: " + surplus(flink) + "\n  only in Flink: " + flink.surplus(this);
    }
    return ours.keySet().stream()
        .filter(id -> !ours.get(id).equals(theirs.get(id)))
        .limit(SHOWN)
        .flatMap(id ->
            IntStream.range(0, ours.get(id).size())
                .filter(i -> !ours.get(id).get(i).equals(theirs.get(id).get(i)))
                .mapToObj(i ->
                    "\n  row %s, column %d: %s, but in Flink %s"
                        .formatted(id, i, ours.get(id).get(i), theirs.get(id).get(i))))
        .collect(joining());
  }

  private Map<String, List<String>> byFirstColumn() {
    Map<String, List<String>> sorted = new TreeMap<>();
    rows.keySet().forEach(row -> sorted.put(row.getFirst(), row));
    return sorted;
  }

  private List<String> surplus(FinalTable other) {
    return rows.entrySet().stream()
        .filter(it -> !it.getValue().equals(other.rows.get(it.getKey())))
        .map(Object::toString)
        .sorted()
        .limit(SHOWN)
        .toList();
  }

  /** Numbers are compared by value, and maps in any order. */
  private static String text(JsonNode value) {
    if (value.isNumber()) {
      return value.decimalValue().stripTrailingZeros().toPlainString();
    } else if (value.isArray()) {
      return value.valueStream().map(FinalTable::text).toList().toString();
    } else if (value.isObject()) {
      return value
          .propertyStream()
          .map(it -> it.getKey() + "=" + text(it.getValue()))
          .sorted()
          .collect(joining(", ", "{", "}"));
    }
    return value.toString();
  }
}
