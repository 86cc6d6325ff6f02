package dev.reprise.sql.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A user's accumulator follows the rules for state. */
@Tag("slow")
public class AccumulatorsTest {
  public record Seen(Set<String> all, Map<Integer, List<String>> byLength) {}

  public static class InRecord {
    public Seen createAccumulator() {
      return new Seen(new HashSet<>(), new HashMap<>());
    }

    public void accumulate(Seen seen, String word) {
      seen.all.add(word);
      seen.byLength.computeIfAbsent(word.length(), _ -> new ArrayList<>()).add(word);
    }

    public String getValue(Seen seen) {
      return seen.all + " " + seen.byLength;
    }
  }

  public static final class LinkedInRecord extends InRecord {
    @Override
    public Seen createAccumulator() {
      return new Seen(new LinkedHashSet<>(), new HashMap<>());
    }
  }

  public static final class Linked {
    final Set<String> all = new LinkedHashSet<>();

    public Linked createAccumulator() {
      return new Linked();
    }

    public void accumulate(Linked seen, String word) {
      seen.all.add(word);
    }

    public String getValue(Linked seen) {
      return seen.all.toString();
    }
  }

  public static final class Reversed {
    final PriorityQueue<String> all = new PriorityQueue<>(Comparator.reverseOrder());

    public Reversed createAccumulator() {
      return new Reversed();
    }

    public void accumulate(Reversed seen, String word) {
      seen.all.add(word);
    }

    public String getValue(Reversed seen) {
      return seen.all.peek();
    }
  }

  public static class Counting {
    public long[] createAccumulator() {
      return new long[1];
    }

    public void accumulate(long[] count, int unused) {
      count[0]++;
    }

    public void retract(long[] count, int unused) {
      count[0]--;
    }
  }

  public static final class Tallying extends Counting {
    public long getValue(long[] count) {
      return count[0];
    }
  }

  public static final class NullForSome extends Counting {
    public @Nullable String getValue(long[] count) {
      return count[0] == 0 ? "none" : null;
    }
  }

  public static final class Dividing extends Counting {
    public long getValue(long[] count) {
      return 10 / count[0];
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          Tallying | id, 0 FROM t a WHERE (SELECT f(id) FROM t WHERE v = a.id) = 0 | [[1, 0]]
          Tallying | id, n FROM t a, LATERAL (SELECT f(id) AS n FROM t WHERE v = a.id) | [[1, 0], [2, 2]]
          Tallying | id, (SELECT f(id) + 1 FROM t WHERE v = 0) FROM t | [[1, 1], [2, 1]]
          Tallying | id FROM t, (SELECT f(id) AS n FROM t WHERE v = 0) WHERE id > n + 1 | [[2]]
          NullForSome | id, (SELECT f(id) FROM t WHERE v = a.id) FROM t a | [[1, none], [2, null]]
          NullForSome | (SELECT f(id) FROM t), (SELECT f(id) FROM t WHERE v = 0) FROM t | [[null, none], [null, none]]
          NullForSome | n, c FROM t a, LATERAL (SELECT f(id) AS n, COUNT(*) AS c FROM t WHERE v = a.id) | [[none, 0], [null, 2]]
          Dividing | id, (SELECT f(id) FROM t WHERE v = a.id) FROM t a | [[1, null], [2, 5]]
          """)
  void aSubqueryWithNoRowsGivesAnEmptyOnesValue(String function, String query, String expected) {
    String script =
        """
        CREATE FUNCTION f AS '%s$%s';
        CREATE TABLE t (id INT, v INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
        SELECT %s
        """
            .formatted(AccumulatorsTest.class.getName(), function, query);
    try (var test = TestPipeline.of(SqlScript.of(script))) {
      List<String> rows = new ArrayList<>();
      List<String> changes = test.sendLines("t", "1,2\n2,2\n").lines("result");
      changes.stream().filter(it -> it.startsWith("+")).forEach(it -> rows.add(it.substring(2)));
      changes.stream()
          .filter(it -> it.startsWith("-"))
          .forEach(it -> assertThat(rows.remove(it.substring(2))).as(it).isTrue());
      assertThat(rows.stream().sorted().toList()).hasToString(expected);
    }
  }

  @Test
  void aRecordsCollectionsCanBeChanged() {
    assertThat(run("InRecord")).last().isEqualTo("+I[[a, b] {1=[b, a, b]}]");
  }

  @ParameterizedTest
  @CsvSource({
    "Linked, LinkedHashSet",
    "LinkedInRecord, LinkedHashSet",
    "Reversed, has a comparator"
  })
  void anOrderIsNeverLostInSilence(String function, String complaint) {
    assertThatThrownBy(() -> run(function)).hasStackTraceContaining(complaint);
  }

  private static List<String> run(String function) {
    String script =
        """
        CREATE FUNCTION f AS '%s$%s';
        CREATE TABLE t (s STRING) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
        SELECT f(s) FROM t
        """
            .formatted(AccumulatorsTest.class.getName(), function);
    try (var test = TestPipeline.of(SqlScript.of(script)).parallelism(1)) {
      return test.sendLines("t", "b\na\nb").lines("result");
    }
  }
}
