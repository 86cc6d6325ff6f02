package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.junit.TestPipeline;
import java.util.AbstractQueue;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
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

  /** Like a Caffeine cache, it has a queue without an iterator. */
  static final class Cache {
    long hits;
    final Queue<Long> writes =
        new AbstractQueue<>() {
          @Override
          public Iterator<Long> iterator() {
            throw new UnsupportedOperationException();
          }

          @Override
          public int size() {
            return 0;
          }

          @Override
          public boolean offer(Long write) {
            return true;
          }

          @Override
          public Long poll() {
            return null;
          }

          @Override
          public Long peek() {
            return null;
          }
        };
  }

  @Test
  void anObjectThatCannotBeWalkedIsShared() {
    var cache = new Cache();
    assertThat(thrice(2, _ -> cache, it -> ++it.hits))
        .containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L, 6L);
  }

  @Test
  void andAProcessMayEmitIt() {
    var cache = new Cache();
    try (var test =
        TestPipeline.of(() ->
            pipeline ->
                pipeline
                    .read("in", Count.class)
                    .untimed()
                    .keyBy(Long.class, Count::n)
                    .process("p", long[].class, Box.class, (_, _, out) -> out.emit(new Box(cache)))
                    .map(Count.class, it -> new Count(++((Cache) it.held).hits))
                    .writeTo("out"))) {
      test.send("in", new Count(1));
      assertThat(test.finish().output("out", Count.class)).containsExactly(new Count(1));
    }
  }

  @Test
  void aTableThatAFunctionCapturedIsNotWalked() {
    var walks = new AtomicLong();
    class Rates extends HashMap<Integer, Long> {
      private static final long serialVersionUID = 1;

      @Override
      public Set<Integer> keySet() {
        walks.incrementAndGet();
        return super.keySet();
      }
    }
    Map<Integer, Long> rates = new Rates();
    IntStream.range(0, 2000).forEach(n -> rates.put(n, 7L));
    Map<Integer, Long> view = Collections.unmodifiableMap(rates);
    Map<String, Map<Integer, Long>> byCountry = Map.of("de", view);
    assertThat(thrice(5, _ -> byCountry.get("de"), it -> it.get(1))).hasSize(15).containsOnly(7L);
    assertThat(walks).hasValue(0);
  }

  @Test
  void aCapturedListThatIsFilledForEachRecordIsNoTable() {
    List<String> reused = new ArrayList<>();
    IntFunction<List<String>> fill =
        _ -> {
          reused.clear();
          reused.addAll(Collections.nCopies(2000, "pen"));
          return reused;
        };
    assertThat(thrice(1, fill, it -> it.remove("pen") ? it.size() : 0)).containsOnly(1999L);
  }

  /** An entry in a cache. To hash it changes the cache, as another task might at that moment. */
  static final class Intruder {
    transient Runnable intrusion = () -> {};

    @Override
    public int hashCode() {
      intrusion.run();
      return 0;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Intruder;
    }
  }

  static final class Geocoder {
    final List<Object> cache = new ArrayList<>();
    long hits;

    Geocoder() {
      var intruder = new Intruder();
      cache.add(new HashSet<>(Set.of(intruder)));
      intruder.intrusion = () -> cache.add("depot");
    }
  }

  @Test
  void theOwnerOfACacheThatChangesWhileItIsCopiedIsShared() {
    var geocoder = new Geocoder();
    assertThat(thrice(1, _ -> geocoder, it -> ++it.hits)).containsExactlyInAnyOrder(1L, 2L, 3L);
  }

  @Test
  void andTheRestOfTheRecordIsStillCopied() {
    var geocoder = new Geocoder();
    assertThat(thrice(1, _ -> List.of(new long[1], geocoder), it -> ++((long[]) it.get(0))[0]))
        .containsExactly(1L, 1L, 1L);
  }

  @Test
  void aCacheThatGrowsWhileItIsMeasuredIsShared() {
    class Growing extends ArrayList<Long> {
      private static final long serialVersionUID = 1;
      long hits;

      @Override
      public Object[] toArray() {
        throw new ArrayIndexOutOfBoundsException("as the keys of a growing HashMap do");
      }
    }
    var cache = new Growing();
    assertThat(thrice(1, _ -> cache, it -> ++it.hits)).containsExactlyInAnyOrder(1L, 2L, 3L);
  }
}
