package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Sends a table's random history through a join with itself, to a table that has its key. Read back
 * by that key, it must equal the join of the last rows. Histories have metadata, repeats,
 * tombstones and deletions with only a key. -Dreprise.seeds=N tries more of them.
 */
@Tag("slow")
class RandomChangesTest {
  private record Row(int parent, long time) {}

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void theCopyEndsAsTheTableDoes(boolean fromDebezium, boolean toDebezium) {
    String tables =
        """
        CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, parent INT NOT NULL, ts TIMESTAMP_LTZ(3) METADATA FROM 'timestamp') %s;
        CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED, grandparent INT NOT NULL, changed BIGINT) %s;
        """
            .formatted(options(fromDebezium), options(toDebezium));
    var join =
        SqlScript.of(
            tables
                + "INSERT INTO o SELECT a.id, b.parent, EXTRACT(MILLISECOND FROM a.ts) FROM t a"
                + " JOIN t b ON a.parent = b.id");
    var reader = SqlScript.of(tables + "SELECT * FROM o");
    for (int seed = 0; seed < Integer.getInteger("reprise.seeds", 4); seed++) {
      Map<Integer, Row> table = new HashMap<>();
      List<Message> history = history(new Random(seed), fromDebezium, table);
      List<String> result = new ArrayList<>();
      try (var first = TestPipeline.of(join).seed(seed).parallelism(4);
          var second = TestPipeline.of(reader).parallelism(1)) {
        for (String change :
            second.send("o", 0, first.send("t", 0, history).messages("o")).lines("result")) {
          String row = change.substring(2);
          assertThat(change.startsWith("+") ? result.add(row) : result.remove(row))
              .as(change)
              .isTrue();
        }
      }
      assertThat(result)
          .as("seed " + seed)
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(
              table.entrySet().stream()
                  .filter(it -> table.containsKey(it.getValue().parent))
                  .map(it ->
                      List.of(
                              it.getKey(),
                              table.get(it.getValue().parent).parent,
                              it.getValue().time)
                          .toString())
                  .toList());
    }
  }

  private static String options(boolean debezium) {
    return "WITH ('topic' = 't', 'properties.bootstrap.servers' = 'broker.invalid:1', "
        + (debezium
            ? "'connector' = 'kafka', 'scan.startup.mode' = 'earliest-offset', 'format' ="
                + " 'debezium-json')"
            : "'connector' = 'upsert-kafka', 'key.format' = 'json', 'value.format' = 'json')");
  }

  private static List<Message> history(Random random, boolean debezium, Map<Integer, Row> table) {
    List<Message> log = new ArrayList<>();
    List<Message> sent = new ArrayList<>();
    for (int time = 0; time < 200; time++) {
      int id = random.nextInt(30);
      Row before = table.remove(id);
      Row after =
          before != null && random.nextInt(4) == 0 ? null : new Row(random.nextInt(30), time);
      table.compute(id, (_, _) -> after);
      String key = "{\"id\":" + id + "}";
      int start = log.size();
      if (debezium) {
        log.add(
            message(
                key,
                "{\"op\":\"%s\",\"before\":%s,\"after\":%s}"
                    .formatted(
                        before == null ? "c" : after == null ? "d" : "u",
                        after == null && random.nextBoolean() ? key : json(id, before),
                        json(id, after)),
                time));
      }
      if (!debezium || after == null) {
        log.add(message(key, json(id, after), time));
      }
      sent.addAll(
          log.subList(Math.max(0, start - (time % 20 == 0 ? random.nextInt(20) : 0)), log.size()));
    }
    return sent;
  }

  private static String json(int id, Row row) {
    return row == null ? null : "{\"id\":%d,\"parent\":%d}".formatted(id, row.parent);
  }

  private static Message message(String key, String value, long time) {
    return new Message(
        key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8), List.of(), time);
  }
}
