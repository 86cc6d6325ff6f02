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
import org.junit.jupiter.params.provider.ValueSource;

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

  public static final class WithoutRetract {
    public long[] createAccumulator() {
      return new long[1];
    }

    public void accumulate(long[] count, int unused) {
      count[0]++;
    }

    public long getValue(long[] count) {
      return count[0];
    }
  }

  @Test
  void aSubqueryOverAppendedRowsNeedsNoRetractThoughItsOuterRowsUpdate() {
    String script =
        """
        CREATE FUNCTION f AS '%s';
        CREATE TABLE t (id INT, v INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
        SELECT n, (SELECT f(id) FROM t WHERE v = a.v) FROM (SELECT v, MAX(id) n FROM t GROUP BY v) a
        """
            .formatted(WithoutRetract.class.getName());
    try (var test = TestPipeline.of(SqlScript.of(script))) {
      assertThat(test.sendLines("t", "1,7\n5,7\n").lines("result")).last().isEqualTo("+I[5, 2]");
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

  /** Each # stands for a call. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "id FROM t a WHERE (SELECT #(id) FROM t WHERE v = a.id) = 0",
        "id, (SELECT #(id) + 1 FROM t WHERE v > a.id) FROM t a",
        "id, (SELECT #(id) FROM t WHERE v = a.id HAVING #(id) < 2) FROM t a",
        "id, (SELECT #(id) FROM t WHERE v = a.id), (SELECT #(v) FROM t WHERE id = a.v + 1) FROM t"
            + " a",
        "id, n, s FROM t a, LATERAL (SELECT #(id) AS n, SUM(id) AS s FROM t WHERE v = a.id)",
        "id, (SELECT #(id) + 1 FROM t WHERE v = 0) FROM t",
        "id, (SELECT #(id) + 1 FROM t WHERE v = a.id) FROM (SELECT DISTINCT id FROM t) a",
        "id FROM t, (SELECT #(id) AS n FROM t WHERE v = 0) WHERE id > n + 1",
        "id FROM t a WHERE id - 1 IN (SELECT #(id) FROM t WHERE v = a.id)",
        "id FROM t WHERE id - 1 NOT IN (SELECT #(id) FROM t WHERE v = 0)",
        "id, (SELECT #(m) FROM (SELECT v, MAX(id) m FROM t GROUP BY v) WHERE m = a.id) FROM t a"
      })
  void aFunctionThatCountsAgreesWithCountInASubquery(String query) {
    assertThat(folded("Tallying", query.replace("#", "f")))
        .isNotEmpty()
        .isEqualTo(folded("Tallying", query.replace("#", "COUNT")));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          NullForSome | id, (SELECT f(id) FROM t WHERE v = a.id) FROM t a | [[1, none], [2, null]]
          NullForSome | (SELECT f(id) FROM t), (SELECT f(id) FROM t WHERE v = 0) FROM t | [[null, none], [null, none]]
          Dividing | id, (SELECT f(id) FROM t WHERE v = a.id) FROM t a | [[1, null], [2, 5]]
          """)
  void noRowsDifferFromAResultOfNull(String function, String query, String expected) {
    assertThat(folded(function, query)).hasToString(expected);
  }

  private static List<String> folded(String function, String query) {
    String script =
        """
        CREATE FUNCTION f AS '%s$%s';
        CREATE TABLE t (id INT, v INT) WITH ('connector' = 'filesystem', 'path' = 't', 'format' = 'csv');
        SELECT %s
        """
            .formatted(AccumulatorsTest.class.getName(), function, query);
    try (var test = TestPipeline.of(SqlScript.of(script))) {
      return ScriptCasesTest.folded(test.sendLines("t", "1,2\n2,2\n").lines("result")).toList();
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
