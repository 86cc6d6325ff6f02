package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.junit.TestPipeline;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The branches of a fork each have a record's own parts, and share its reference data. */
class ForkedPartsTest {
  record Count(long n) {}

  record Box(Object held) {}

  /** What each of three branches makes of each record. */
  @SuppressWarnings("unchecked")
  private <T> List<Long> thrice(int records, IntFunction<T> part, ToLongFunction<T> use) {
    try (var test =
        TestPipeline.of(() ->
            pipeline -> {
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

  static final class Shop {
    final List<Article> articles = new ArrayList<>();
    final transient Map<Article, Long> prices = new HashMap<>();

    Shop(int size) {
      IntStream.range(0, size).forEach(_ -> articles.add(new Article(this)));
    }
  }

  static final class Article {
    final Shop shop;
    Long weight;

    Article(Shop shop) {
      this.shop = shop;
    }

    long weight() {
      if (weight == null) {
        weight = 3L;
      }
      return weight;
    }
  }

  @Test
  void aMemoInACatalogueCostsNoRecordsEntryItsIdentity() {
    for (int size : new int[] {3, 2000}) {
      var shop = new Shop(size);
      assertThat(
              thrice(
                  3,
                  shop.articles::get,
                  it -> shop.articles.contains(it) ? shop.prices.computeIfAbsent(it, _ -> 3L) : 0))
          .hasSize(9)
          .containsOnly(3L);
    }
  }

  @Test
  void norDoesOneInTheEntry() {
    var shop = new Shop(2000);
    assertThat(thrice(3, shop.articles::get, it -> shop.articles.contains(it) ? it.weight() : 0))
        .hasSize(9)
        .containsOnly(3L);
  }

  record Pick(Product product, StringBuilder note) {}

  @Test
  void whatNoBranchChangedKeepsItsIdentity() {
    List<Product> all = catalogue(3);
    assertThat(
            thrice(
                2,
                n -> new Pick(all.get(n), new StringBuilder()),
                it -> (all.contains(it.product) ? 10 : 0) + it.note.append('a').length()))
        .hasSize(6)
        .containsOnly(11L);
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
