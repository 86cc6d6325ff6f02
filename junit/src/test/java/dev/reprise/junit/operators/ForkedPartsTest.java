package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.junit.TestPipeline;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The branches of a fork each have a record's own parts, and share its reference data. */
class ForkedPartsTest {
  record Count(long n) {}

  record Box(Object held) {}

  /** The test kit starts the pipeline afresh now and then. */
  private int starts;

  /** What each of three branches makes of each record. */
  @SuppressWarnings("unchecked")
  private <T> List<Long> thrice(int records, IntFunction<T> part, ToLongFunction<T> use) {
    try (var test =
        TestPipeline.of(() ->
            pipeline -> {
              starts++;
              Flow<Box> boxes =
                  pipeline
                      .read("in", Count.class)
                      .untimed()
                      .map(Box.class, it -> new Box(part.apply((int) it.n)));
              for (int i = 0; i < 3; i++) {
                boxes
                    .map(Count.class, it -> new Count(use.applyAsLong((T) it.held)))
                    .writeTo("out");
              }
            })) {
      test.parallelism(1);
      IntStream.range(0, records).forEach(n -> test.send("in", new Count(n)));
      return test.finish().output("out", Count.class).stream().map(Count::n).toList();
    }
  }

  static final class Basket {
    final List<Object> items;

    Basket(List<?> items) {
      this.items = new ArrayList<>(items);
    }

    long empty() {
      long count = items.size();
      items.clear();
      return count;
    }
  }

  static final class Product {
    final List<Product> related;
    transient String label;

    Product(List<Product> related) {
      this.related = related;
    }

    String label() {
      if (label == null) {
        label = "pen";
      }
      return label;
    }
  }

  private static List<Product> catalogue(int size) {
    List<Product> all = new ArrayList<>();
    IntStream.range(0, size).forEach(_ -> all.add(new Product(all)));
    return all;
  }

  @Test
  void eachBranchHasItsOwnLargePart() {
    assertThat(thrice(3, _ -> new Basket(Collections.nCopies(50_000, "pen")), Basket::empty))
        .hasSize(9)
        .containsOnly(50_000L);
  }

  @Test
  void aPartThatPointsIntoACatalogueIsKeptApartFromTheFirstRecordOn() {
    for (int size : new int[] {2000, 60_000, 500_000}) {
      List<Product> all = catalogue(size);
      assertThat(
              thrice(
                  3,
                  n -> new Basket(all.subList(n, n + 2)),
                  it -> (all.contains((Product) it.items.getLast()) ? 10 : 0) + it.empty()))
          .hasSize(9)
          .containsOnly(12L);
    }
  }

  /** A table that counts how often its rows are looked at. */
  private static List<Long> table(int size, Runnable onRead) {
    return Collections.unmodifiableList(
        new AbstractList<>() {
          @Override
          public Long get(int index) {
            onRead.run();
            return 7L;
          }

          @Override
          public int size() {
            return size;
          }
        });
  }

  record Prices(List<Long> table, StringBuilder note) {
    long quote() {
      return table.getFirst() + note.append('a').length();
    }
  }

  @Test
  void aSharedTableIsWalkedOnlyForTheFirstRecordAndAHugeOneNever() {
    for (int size : new int[] {20_000, 50_000_000}) {
      var reads = new AtomicLong();
      List<Long> table = table(size, reads::incrementAndGet);
      assertThat(thrice(500, _ -> new Prices(table, new StringBuilder()), Prices::quote))
          .hasSize(1500)
          .containsOnly(8L);
      assertThat(reads).hasValueLessThan(starts * 10L * 20_000);
    }
  }

  static final class Junction {
    final List<Junction> roads = new ArrayList<>();
    final List<Long> tolls;

    Junction(List<Long> tolls) {
      this.tolls = tolls;
    }
  }

  @Test
  void aNetworkThatEachRecordEntersElsewhereIsNotWalkedForEach() {
    var reads = new AtomicLong();
    List<Junction> all =
        Stream.generate(() -> new Junction(table(1, reads::incrementAndGet))).limit(5000).toList();
    var random = new Random(1);
    all.forEach(it -> random.ints(3, 0, all.size()).mapToObj(all::get).forEach(it.roads::add));
    assertThat(thrice(300, all::get, it -> it.roads.size())).containsOnly(3L);
    // To find that a junction is large takes up to 200 reads, at each of two forks.
    assertThat(reads).hasValueLessThan(starts * 20L * all.size() + 300 * 2 * 200);
  }

  @Test
  void aTableThatAnotherThreadChangesFailsNoRecord() {
    List<Long> table =
        table(
            2000,
            () -> {
              throw new ConcurrentModificationException();
            });
    assertThat(thrice(2, _ -> new Prices(table, new StringBuilder()), it -> it.table.size()))
        .hasSize(6)
        .containsOnly(2000L);
  }

  static final class Pool {
    final ReentrantLock lock = new ReentrantLock();
    final List<String> idle = new ArrayList<>(Collections.nCopies(2000, "connection"));
  }

  @Test
  void aLargeServiceIsNeverSplit() {
    var pool = new Pool();
    thrice(1, _ -> pool, it -> it.idle.removeLast().length());
    assertThat(pool.idle).hasSize(1997);
  }

  static final class Tags {
    final transient Set<String> seen = new HashSet<>();
    transient int tries = 1;
  }

  @Test
  void eachBranchHasItsOwnTransientFields() {
    assertThat(thrice(2, _ -> new Tags(), it -> it.seen.add("a") ? 1 : 0)).containsOnly(1L);
    assertThat(thrice(2, _ -> new Tags(), it -> ++it.tries)).containsOnly(2L);
  }

  @Test
  void fillingACacheDoesNotCostAnObjectItsIdentity() {
    List<Product> all = catalogue(3);
    assertThat(thrice(2, all::get, it -> all.contains(it) ? it.label().length() : 0))
        .containsOnly(3L);
  }

  @Test
  void eachBranchHasItsOwnMatcher() {
    assertThat(
            thrice(
                1,
                _ -> Pattern.compile("(a|b)*c").matcher("xabc ac"),
                it -> it.find() ? it.start() : -1))
        .containsExactly(1L, 1L, 1L);
  }
}
