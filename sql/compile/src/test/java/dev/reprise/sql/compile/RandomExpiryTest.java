package dev.reprise.sql.compile;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import dev.reprise.junit.TestPipeline;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs random queries with and without a lifetime. -Dreprise.seeds=N tries more of them. */
@Tag("slow")
class RandomExpiryTest {
  private static final int LIFETIME_SECONDS = RandomExpiringQuery.LIFETIME_SECONDS;

  static LongStream seeds() {
    return LongStream.range(0, Integer.getInteger("reprise.seeds", 6));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void expiryChangesNothingUntilRowsStopComingAndThenLeavesNothing(long seed) {
    RandomExpiringQuery.Compiled script = RandomExpiringQuery.of(seed);
    try (var expiring = TestPipeline.of(script.expiring()).seed(seed);
        var lasting = TestPipeline.of(script.lasting()).parallelism(1)) {
      var rows = new RecurringRows(new Random(seed), script.query());
      for (int second = 0; second < 6 * LIFETIME_SECONDS; second++) {
        rows.send(second, List.of(expiring, lasting));
        if (second < 60 && second % 20 == seed % 20) {
          expiring.stopFor(Duration.ofMillis(new Random(second).nextInt(60_000)));
        }
        expiring.advanceClock(Duration.ofSeconds(1));
        lasting.advanceClock(Duration.ofSeconds(1));
        assertThat(table(expiring, 0))
            .as("second %d of%n%s", second, script.query())
            .isEqualTo(table(lasting, 0));
      }
      checkThatRepeatsCostLittle(rows, expiring, lasting);
      checkThatIdleStateGoes(script, rows, expiring);
    }
  }

  /** Plan version 1 gives each key a clock timer, and version 2 gives it an alarm. */
  @ParameterizedTest
  @MethodSource("seeds")
  void alarmsRingJustWhenTimersDid(long seed) {
    String query = RandomExpiringQuery.chain(seed);
    SqlScript first = RandomExpiringQuery.expiring(query, 1);
    SqlScript second = RandomExpiringQuery.expiring(query, 2);
    try (var timed = TestPipeline.of(first).parallelism(1);
        var alarmed = TestPipeline.of(second).parallelism(1);
        var upgraded = TestPipeline.of(first).parallelism(1)) {
      List<TestPipeline> all = List.of(timed, alarmed, upgraded);
      var random = new Random(seed);
      var rows = new RecurringRows(random, query);
      for (int step = 0; step < 90; step++) {
        rows.sendOne(all);
        var time = Duration.ofMillis(500L * random.nextInt(random.nextInt(6) == 0 ? 40 : 6));
        boolean stops = random.nextInt(8) == 0;
        all.forEach(it -> (stops ? it.stopFor(time) : it.run().advanceClock(time)).run());
        if (step % 20 == 19) {
          upgraded.upgrade(step % 40 == 19 ? second : first);
        }
        assertThat(List.of(alarmed.lines("result"), upgraded.lines("result")))
            .as("step %d of %s", step, query)
            .containsOnly(timed.lines("result"));
      }
      for (TestPipeline test : all) {
        long events = test.advanceClock(Duration.ofSeconds(2 * LIFETIME_SECONDS)).events();
        assertThat(test.finish().events()).as("keys were left for the end").isEqualTo(events);
      }
    }
  }

  /** Until the clock has moved by an eighth of the lifetime, no row is renewed again. */
  private static void checkThatRepeatsCostLittle(
      RecurringRows rows, TestPipeline expiring, TestPipeline lasting) {
    List<TestPipeline> both = List.of(expiring, lasting);
    both.forEach(it -> it.advanceClock(Duration.ofMillis(1)));
    rows.sendAll(both);
    long extra = expiring.events() - lasting.events();
    for (int i = 0; i < 7; i++) {
      both.forEach(it -> it.advanceClock(Duration.ofMillis(100)));
      rows.sendAll(both);
    }
    assertThat(expiring.events() - lasting.events()).isEqualTo(extra);
  }

  /** Then no timer is left, and rows find nothing of those before them. */
  private static void checkThatIdleStateGoes(
      RandomExpiringQuery.Compiled script, RecurringRows rows, TestPipeline used) {
    long events = used.advanceClock(Duration.ofSeconds(LIFETIME_SECONDS * 5 / 4)).events();
    assertThat(used.advanceClock(Duration.ofDays(1)).events()).as(script.query()).isEqualTo(events);
    int old = used.lines("result").size();
    try (var fresh = TestPipeline.of(script.expiring())) {
      rows.sendAll(List.of(used, fresh));
      assertThat(table(used, old)).as(script.query()).isEqualTo(table(fresh, 0));
    }
  }

  /** How often each row is there, which is negative if it was retracted too often. */
  private static Map<String, Integer> table(TestPipeline test, int skipped) {
    Map<String, Integer> copies = new TreeMap<>();
    List<String> changes = test.lines("result");
    for (String change : changes.subList(skipped, changes.size())) {
      copies.merge(change.substring(2), change.startsWith("+") ? 1 : -1, Integer::sum);
    }
    copies.values().removeIf(it -> it == 0);
    return copies;
  }

  /** The tables' rows. Each comes again within the lifetime, and often only just. */
  private static final class RecurringRows {
    private record Row(String table, int k, int n) implements Comparable<Row> {
      @Override
      public int compareTo(Row other) {
        return toString().compareTo(other.toString());
      }
    }

    private final Map<Row, Integer> due = new TreeMap<>();
    private final Random random;
    private final List<String> tables;

    RecurringRows(Random random, String query) {
      this.random = random;
      tables =
          List.of("t", "u", "c").stream()
              .filter(it -> query.matches("(?s).*FROM " + it + "\\b.*"))
              .toList();
    }

    void send(int second, List<TestPipeline> tests) {
      for (String table : tables) {
        if (random.nextInt(second < 4 ? 1 : 10) == 0) {
          var row = new Row(table, random.nextInt(4), random.nextInt(4));
          boolean keyed = !table.equals("t");
          due.keySet().removeIf(it -> keyed && it.table.equals(table) && it.k == row.k);
          if (keyed && random.nextInt(5) == 0) {
            tests.forEach(it -> send(it, row, true));
          } else {
            due.put(row, second);
          }
        }
      }
      due.replaceAll((row, at) -> {
        if (at > second) {
          return at;
        }
        tests.forEach(it -> send(it, row, false));
        return second + LIFETIME_SECONDS - 1 - random.nextInt(2) * random.nextInt(15);
      });
    }

    /** Sends a row that may never come again. */
    void sendOne(List<TestPipeline> tests) {
      var row =
          new Row(tables.get(random.nextInt(tables.size())), random.nextInt(3), random.nextInt(3));
      tests.forEach(it -> send(it, row, false));
    }

    /** Leaves out the change stream, whose own rows never expire, and so have no deadline. */
    void sendAll(List<TestPipeline> tests) {
      due.keySet().stream()
          .filter(row -> !row.table.equals("c"))
          .forEach(row -> tests.forEach(it -> send(it, row, false)));
    }

    private static void send(TestPipeline test, Row row, boolean deleted) {
      String json = "{\"k\":%d,\"n\":%d}".formatted(row.k, row.n);
      switch (row.table) {
        case "t" -> test.sendLines("t", row.k + "," + row.n + "\n");
        case "c" ->
            test.sendLines(
                "c",
                (deleted ? "{\"op\":\"d\",\"before\":%s}" : "{\"op\":\"r\",\"after\":%s}")
                    .formatted(json));
        default -> {
          byte[] key = ("{\"k\":" + row.k + "}").getBytes(UTF_8);
          test.send("u", new Message(key, deleted ? null : json.getBytes(UTF_8), List.of(), 0));
        }
      }
    }
  }
}
