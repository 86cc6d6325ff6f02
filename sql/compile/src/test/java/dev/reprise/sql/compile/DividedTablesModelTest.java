package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.reprise.api.Message;
import dev.reprise.junit.TestPipeline;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * However a script divides a keyed table, each key ends with a row that one of its queries gives,
 * or with none if none does. That holds from the start of a random history, from its middle, and
 * through a move to plan version 3 that needs no option. The script may ask for {@code sink.shared}
 * only if it has missed how some key began. -Dseeds=N tries more histories, and every input with
 * every shape.
 */
class DividedTablesModelTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int SEEDS = Integer.getInteger("seeds", 1);
  private static final int KEYS = 30;
  private static final int FILES = 6;
  private static final int CHANGES_IN_A_FILE = 25;
  private static final String TOPIC =
      "'topic' = 't', 'properties.bootstrap.servers' = 'broker.invalid:1', ";
  private static final String UPSERTS =
      TOPIC + "'connector' = 'upsert-kafka', 'key.format' = 'json', 'value.format' = 'json'";
  private static final String CHANGES =
      TOPIC
          + "'connector' = 'kafka', 'scan.startup.mode' = 'earliest-offset', 'format' ="
          + " 'debezium-json'";
  private static final String FOLDER =
      "'connector' = 'filesystem', 'path' = 't', 'format' = 'debezium-json'";
  private static final String LIFETIME = "SET 'table.exec.state.ttl' = '1 min';";

  /** {@code terse} is whether some old rows have only their key. */
  enum Input {
    EXACT("SET 'table.exec.source.cdc-events-duplicate' = 'false';", CHANGES, false),
    TOPIC("", CHANGES, false),
    TERSE_TOPIC(LIFETIME, CHANGES, true),
    SHUFFLED_FOLDER(LIFETIME, FOLDER, false),
    TERSE_SHUFFLED_FOLDER("", FOLDER, true),
    UPSERT_TOPIC("", UPSERTS, true),
    EXPIRING_UPSERTS(LIFETIME, UPSERTS, true);

    final String settings;
    final String options;
    final boolean terse;

    Input(String settings, String options, boolean terse) {
      this.settings = settings;
      this.options = options;
      this.terse = terse;
    }
  }

  enum Start {
    BEGINNING,
    MIDDLE,
    MOVE
  }

  record Row(int g, int h, int v) {}

  /** {@code answers} gives the values that the table may have for a row. */
  record Shape(String text, Function<Row, Stream<Integer>> answers) {
    @Override
    public String toString() {
      return text;
    }
  }

  private static final String A = "SELECT id, v FROM t WHERE g = 0";
  private static final String B = "SELECT id, v FROM t WHERE g = 1";
  private static final String B_BY_OTHER_COLUMNS = B + " AND h < 9";
  private static final String OVERLAPPING = "SELECT id, v + 10 FROM t WHERE h = 0";
  private static final String AND = "; INSERT INTO o ";
  private static final String UNION = " UNION ALL ";

  static Stream<Arguments> scripts() {
    Function<Row, Stream<Integer>> a = it -> it.g == 0 ? Stream.of(it.v) : Stream.of();
    Function<Row, Stream<Integer>> ab = it -> it.g < 2 ? Stream.of(it.v) : Stream.of();
    Function<Row, Stream<Integer>> c = it -> it.h == 0 ? Stream.of(it.v + 10) : Stream.of();
    List<Shape> shapes =
        List.of(
            new Shape(A, a),
            new Shape(B + AND + A, ab),
            new Shape(A + AND + B_BY_OTHER_COLUMNS, ab),
            new Shape(A + AND + OVERLAPPING, it -> Stream.concat(a.apply(it), c.apply(it))),
            new Shape(A + UNION + B, ab),
            new Shape(A + UNION + B_BY_OTHER_COLUMNS, ab),
            new Shape(A + UNION + "SELECT id, v FROM u WHERE g = 0", a),
            new Shape(
                "SELECT id, v + RAND_INTEGER(1) FROM (%s)".formatted(A + UNION + B)
                    + AND
                    + OVERLAPPING
                    + " AND g = 2",
                it -> it.g == 2 ? c.apply(it) : ab.apply(it)));
    List<Arguments> all = new ArrayList<>();
    int turn = 0;
    for (Input input : Input.values()) {
      for (int i = 0; i < shapes.size(); i++) {
        if (SEEDS > 1 || turn++ % 3 == 1) {
          all.add(Arguments.of(input, shapes.get(i)));
        }
      }
    }
    return all.stream();
  }

  @ParameterizedTest
  @MethodSource("scripts")
  void theTableEndsAsItsQueriesDo(Input input, Shape shape) throws IOException {
    for (boolean answered : input.terse ? List.of(true, false) : List.of(false)) {
      if (!answered && input == Input.EXPIRING_UPSERTS) {
        continue; // It is refused.
      }
      String text = text(input, shape, answered);
      SqlScript script = SqlScript.of("SET 'reprise.plan-version' = '3';" + text);
      SqlScript earlier = SqlScript.of(text, 2);
      for (Start start : Start.values()) {
        // Nothing shows that a topic of upserts has lost its start, unless the script says so.
        if (start == Start.MIDDLE && !answered && input == Input.UPSERT_TOPIC) {
          continue;
        }
        for (int seed = 0; seed < SEEDS; seed++) {
          String trial = "%s, answered: %s, seed %d".formatted(start, answered, seed);
          try {
            new Trial(input, shape, seed).run(start, earlier, script);
          } catch (AssertionError e) {
            boolean mayAsk =
                !answered && input.terse && input != Input.UPSERT_TOPIC && start != Start.BEGINNING;
            if (!mayAsk || !String.valueOf(e.getMessage()).contains("sink.shared")) {
              throw new AssertionError(trial + ": " + e.getMessage(), e);
            }
          }
        }
      }
    }
  }

  /** A join's other side may change before the retraction of a row that has left it comes. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void soItDoesIfAnInsertJoins(int seed) throws IOException {
    var shape =
        new Shape(
            "SELECT t.id, t.v FROM t JOIN t other ON other.id = t.id WHERE t.g = 0" + AND + B,
            it -> it.g < 2 ? Stream.of(it.v) : Stream.of());
    SqlScript script = SqlScript.of(text(Input.TOPIC, shape, false));
    new Trial(Input.TOPIC, shape, seed).run(Start.BEGINNING, script, script);
  }

  private static String text(Input input, Shape shape, boolean answered) {
    return input.settings
        + """
        CREATE TABLE t (id INT PRIMARY KEY NOT ENFORCED, g INT, h INT, v INT NOT NULL) WITH (%s);
        CREATE TABLE u LIKE t;
        CREATE TABLE o (id INT PRIMARY KEY NOT ENFORCED, v INT NOT NULL) WITH (%s%s);
        INSERT INTO o %s
        """
            .formatted(input.options, UPSERTS, answered ? ", 'sink.shared' = 'false'" : "", shape);
  }

  private static final class Trial {
    private final Input input;
    private final Shape shape;
    private final int seed;
    private final Random random;
    private final Map<Integer, Row> rows = new TreeMap<>();
    private int time;
    private int file;

    Trial(Input input, Shape shape, int seed) {
      this.input = input;
      this.shape = shape;
      this.seed = seed;
      random = new Random(seed);
    }

    void run(Start start, SqlScript earlier, SqlScript script) throws IOException {
      try (var test =
          TestPipeline.of(start == Start.MOVE ? earlier : script)
              .seed(seed)
              .partitions("t", FILES)) {
        List<List<Message>> half = halfOfTheHistory();
        if (start != Start.MIDDLE) {
          send(half, test, start == Start.BEGINNING);
        }
        // The table is right so far, whatever the earlier plan version has done.
        Map<Integer, Integer> table = new TreeMap<>();
        int written = 0;
        if (start != Start.BEGINNING) {
          answers().forEach((id, values) -> table.put(id, values.iterator().next()));
          written = test.messages("o").size();
        }
        if (start == Start.MOVE) {
          if (shape.text.contains(UNION) && shape.text.contains(AND)) {
            assertThatThrownBy(() -> test.upgrade(script)).hasMessageContaining("never had");
            return;
          }
          test.upgrade(script);
        }
        send(halfOfTheHistory(), test, true);
        for (Message it : test.finish().messages("o").stream().skip(written).toList()) {
          Integer v = it.value() == null ? null : JSON.readTree(it.value()).path("v").asInt();
          table.compute(JSON.readTree(it.key()).path("id").asInt(), (_, _) -> v);
        }
        Map<Integer, Set<Integer>> answers = answers();
        assertThat(table.keySet()).isEqualTo(answers.keySet());
        table.forEach((id, v) -> assertThat(v).as("key " + id).isIn(answers.get(id)));
      }
    }

    private Map<Integer, Set<Integer>> answers() {
      Map<Integer, Set<Integer>> all = new TreeMap<>();
      rows.forEach((id, row) -> all.put(id, new TreeSet<>(shape.answers.apply(row).toList())));
      all.values().removeIf(Set::isEmpty);
      return all;
    }

    private void send(List<List<Message>> files, TestPipeline test, boolean pauses) {
      boolean folder = input.options.equals(FOLDER);
      if (folder) {
        Collections.shuffle(files, random);
      }
      for (List<Message> changes : files) {
        test.send("t", folder ? file++ : 0, changes)
            .advanceClock(Duration.ofSeconds(pauses ? random.nextInt(100) : 0));
      }
    }

    private List<List<Message>> halfOfTheHistory() {
      List<List<Message>> files = new ArrayList<>();
      for (int i = 0; i < FILES / 2; i++) {
        files.add(Stream.generate(this::change).limit(CHANGES_IN_A_FILE).toList());
      }
      return files;
    }

    private Message change() {
      int id = random.nextInt(KEYS);
      Row before = rows.get(id);
      Row after =
          before != null && random.nextInt(5) == 0
              ? null
              : new Row(random.nextInt(3), random.nextInt(2), random.nextInt(2));
      rows.compute(id, (_, _) -> after);
      String key = "{\"id\":" + id + "}";
      String value = json(id, after);
      if (!input.options.equals(UPSERTS)) {
        value =
            "{\"op\":\"%s\",\"before\":%s,\"after\":%s,\"ts_ms\":%d}"
                .formatted(
                    before == null ? "c" : after == null ? "d" : "u",
                    before != null && input.terse && random.nextBoolean() ? key : json(id, before),
                    value,
                    ++time);
      }
      return new Message(
          key.getBytes(UTF_8), value == null ? null : value.getBytes(UTF_8), List.of(), 0);
    }

    private static @Nullable String json(int id, @Nullable Row row) {
      return row == null
          ? null
          : "{\"id\":%d,\"g\":%d,\"h\":%d,\"v\":%d}".formatted(id, row.g, row.h, row.v);
    }
  }
}
