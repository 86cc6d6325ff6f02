package dev.reprise.sql.compile;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;

/** A seeded history of a small table that has a unique id, and the nullable x and y. */
final class RandomTable {
  private record Cells(int id, String x, String y) {
    @Override
    public String toString() {
      return "{\"id\":%d,\"x\":%s,\"y\":%s}".formatted(id, x, y);
    }
  }

  private final Map<Integer, Cells> rows = new TreeMap<>();
  private final StringBuilder exact = new StringBuilder();
  private final StringBuilder byKey = new StringBuilder();

  static RandomTable of(SplittableRandom random, int changes) {
    var table = new RandomTable();
    int nulls = random.nextInt(4);
    for (int i = 0; i < changes; i++) {
      int id = random.nextInt(1, 12);
      if (table.rows.containsKey(id) && random.nextInt(3) == 0) {
        table.delete(id);
      } else {
        table.put(new Cells(id, cell(random, nulls), cell(random, nulls)));
      }
    }
    return table;
  }

  /** Each row is its id, x and y, with a dash for NULL. It first has other values. */
  static RandomTable of(String... rows) {
    var table = new RandomTable();
    for (boolean last : new boolean[] {false, true}) {
      for (String row : rows) {
        String x = row.substring(1, 2).replace("-", "null");
        String y = row.substring(2).replace("-", "null");
        int id = row.charAt(0) - '0';
        table.put(last ? new Cells(id, x, y) : new Cells(id, y, "" + id));
      }
    }
    return table;
  }

  private static String cell(SplittableRandom random, int nullsInTen) {
    return random.nextInt(10) < nullsInTen ? "null" : "" + random.nextInt(1, random.nextInt(3, 8));
  }

  private void put(Cells row) {
    Cells old = rows.put(row.id, row);
    String change = "{\"op\":\"%s\",\"before\":%s,\"after\":%s}\n";
    exact.append(change.formatted(old == null ? "c" : "u", old, row));
    byKey.repeat(change.formatted(old == null ? "c" : "u", old, row), 1 + row.id % 2);
  }

  private void delete(int id) {
    String change = "{\"op\":\"d\",\"before\":%s}\n";
    exact.append(change.formatted(rows.remove(id)));
    byKey.append(change.formatted(new Cells(id, "null", "null")));
  }

  /** The rows that are left in the end, in the order of their ids. */
  String json() {
    return rows.values().stream().map(it -> it + "\n").collect(joining());
  }

  /** Debezium's events, each once and with the whole old row. */
  String changes() {
    return exact.toString();
  }

  /** Debezium's events, of which some come twice. A deletion has only its key. */
  String changesByKey() {
    return byKey.toString();
  }

  /** A query that gives PostgreSQL the rows that are left in the end. */
  String query() {
    return "SELECT 0 id, 0 x, 0 y WHERE FALSE"
        + rows.values().stream()
            .map(it -> " UNION ALL SELECT %d, %s, %s".formatted(it.id, it.x, it.y))
            .collect(joining());
  }
}
