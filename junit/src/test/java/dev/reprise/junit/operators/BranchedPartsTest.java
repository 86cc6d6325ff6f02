package dev.reprise.junit.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.junit.TestPipeline;
import java.nio.LongBuffer;
import java.util.AbstractQueue;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.ConcurrentModificationException;
import java.util.Enumeration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Branches each have a record's own parts, and share whatever the code keeps between calls. */
class BranchedPartsTest {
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

  /** A record's own, but for what it points to. */
  static final class Parcel {
    final Object service;
    long stamps;

    Parcel(Object service) {
      this.service = service;
    }
  }

  @Test
  void aRaceInACacheDoesNotMakeBranchesShareWhatPointsToIt() {
    var geocoder = new Geocoder();
    assertThat(thrice(1, _ -> new Parcel(geocoder), it -> ++it.stamps)).containsExactly(1L, 1L, 1L);
  }

  @Test
  void norDoesOneWhileThatIsMeasured() {
    class Changing extends ArrayList<Long> {
      private static final long serialVersionUID = 1;

      @Override
      public Object[] toArray() {
        throw new ConcurrentModificationException();
      }
    }
    var cache = new Changing();
    assertThat(thrice(1, _ -> new Parcel(cache), it -> ++it.stamps)).containsExactly(1L, 1L, 1L);
  }

  static final class Memo {
    private final Map<Long, Long> known = new HashMap<>();

    synchronized long twice(long n) {
      return known.computeIfAbsent(n, it -> 2 * it);
    }
  }

  @Test
  void aCacheWithALockIsTheSameObjectWhetherItHitsOrMisses() {
    var memo = new Memo();
    assertThat(
            thrice(
                2,
                _ -> new Parcel(memo),
                it -> Set.of(memo).contains(it.service) ? memo.twice(5) + ++it.stamps : 0))
        .containsOnly(11L);
    assertThat(
            thrice(
                2,
                _ -> StaticTables.MEMO,
                it -> Set.of(StaticTables.MEMO).contains(it) ? it.twice(5) : 0))
        .containsOnly(10L);
  }

  @Test
  void aRecordsOwnObjectWithALockIsStillCopied() {
    assertThat(thrice(1, _ -> new Memo(), it -> it.twice(it.known.size()))).containsOnly(0L);
  }

  /** Whether a change by the first branch, which only a shared object shows, reached the others. */
  private boolean isShared(IntFunction<Object> table, Function<Object, long[]> cell) {
    return Set.copyOf(thrice(1, table, it -> ++cell.apply(it)[0])).size() == 3;
  }

  private static long[] firstCell(Object table) {
    return table instanceof Map<?, ?> it ? firstCell(it.get(0)) : (long[]) table;
  }

  @Test
  void aTableInAStaticFieldOfAnotherClassIsShared() {
    assertThat(isShared(_ -> StaticTables.FLAT, BranchedPartsTest::firstCell)).isTrue();
    assertThat(isShared(_ -> StaticTables.BY_COUNTRY.get("de"), BranchedPartsTest::firstCell))
        .isTrue();
    assertThat(isShared(_ -> StaticTables.table(2000), BranchedPartsTest::firstCell)).isFalse();
  }

  @Test
  void aRecordsOwnTableIsStillCopiedIfAStaticFieldKeepsIt() {
    IntFunction<Object> kept =
        _ -> {
          StaticTables.sample = StaticTables.table(2000);
          StaticTables.RECENT.add(StaticTables.sample);
          return StaticTables.sample;
        };
    assertThat(isShared(kept, BranchedPartsTest::firstCell)).isFalse();
  }

  @Test
  void aCapturedImageIsSharedEvenIfItIsBlank() {
    long[][][] image = new long[64][64][3];
    assertThat(isShared(_ -> image, it -> ((long[][][]) it)[0][0])).isTrue();
  }

  @Test
  void lookingForTablesInitializesNoClass() {
    assertThat(
            isShared(
                n -> n < 0 ? StaticTables.Unused.TABLE : StaticTables.table(2000),
                BranchedPartsTest::firstCell))
        .isFalse();
    assertThat(StaticTables.UNUSED_WAS_INITIALIZED).isFalse();
  }

  @Test
  void soIsACapturedArrayOrNestedTable() {
    long[] numbers = LongStream.range(0, 100_000).toArray();
    Map<Integer, Object> nested = new HashMap<>();
    IntStream.range(0, 100).forEach(n -> nested.put(n, StaticTables.table(100)));
    var held = new AtomicReference<>(StaticTables.table(2000));
    assertThat(isShared(_ -> numbers, BranchedPartsTest::firstCell)).isTrue();
    assertThat(isShared(_ -> nested, BranchedPartsTest::firstCell)).isTrue();
    assertThat(isShared(_ -> held.get(), BranchedPartsTest::firstCell)).isTrue();
  }

  @Test
  void soAreAModelsWeights() {
    class Model {
      final long[] weights = new long[1 << 20];
      final LongBuffer more = LongBuffer.allocate(1 << 20);
    }
    var model = new Model();
    assertThat(isShared(_ -> model, it -> ((Model) it).weights)).isTrue();
    assertThat(isShared(_ -> model, it -> ((Model) it).more.array())).isTrue();
  }

  record Priced(String name, long cents) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Priced it && it.name.equals(name);
    }

    @Override
    public int hashCode() {
      return name.hashCode();
    }
  }

  @Test
  void aChangeThatEqualsOverlooksIsAChange() {
    assertThat(
            thrice(
                1,
                _ -> new ArrayList<>(List.of(new Priced("tea", 400))),
                it -> it.set(0, new Priced("tea", 200)).cents))
        .containsExactly(400L, 400L, 400L);
  }

  @Test
  void aCapturedBufferIsSharedUnlessItIsClearedForEachRecord() {
    long[] buffer = new long[100_000];
    assertThat(isShared(_ -> buffer, BranchedPartsTest::firstCell)).isTrue();
    IntFunction<Object> cleared =
        _ -> {
          Arrays.fill(buffer, 0);
          return buffer;
        };
    assertThat(isShared(cleared, BranchedPartsTest::firstCell)).isFalse();
  }

  @Test
  @SuppressWarnings("JdkObsolete")
  void eachBranchHasItsOwnPlaceInACollection() {
    List<Long> all = List.of(1L, 2L, 3L, 4L);
    List<Iterable<Long>> kinds =
        List.of(
            all,
            all.reversed(),
            Set.of(1L),
            Set.copyOf(all),
            Collections.singleton(1L),
            Arrays.asList(1L, 2L, 3L),
            new ArrayList<>(all),
            new ArrayList<>(all).subList(1, 4),
            new LinkedList<>(all),
            new ArrayDeque<>(all),
            new PriorityQueue<>(all),
            new HashSet<>(all),
            new LinkedHashSet<>(all),
            new TreeSet<>(all).descendingSet(),
            new CopyOnWriteArrayList<>(all),
            Map.of(1, 1L, 2, 2L, 3, 3L).values(),
            new ConcurrentHashMap<>(Map.of(1, 1L, 2, 2L, 3, 3L)).values(),
            Collections.unmodifiableCollection(new ArrayList<>(all)));
    for (Iterable<Long> kind : kinds) {
      assertThat(thrice(1, _ -> kind.iterator(), Iterator::next))
          .as(kind.getClass().getName())
          .hasSize(3)
          .containsOnly(kind.iterator().next());
    }
    assertThat(thrice(1, _ -> Collections.enumeration(all), Enumeration::nextElement))
        .containsExactly(1L, 1L, 1L);
  }
}
