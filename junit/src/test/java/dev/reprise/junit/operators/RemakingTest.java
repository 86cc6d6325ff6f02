package dev.reprise.junit.operators;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.reprise.api.Aggregate;
import dev.reprise.api.Converter;
import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.api.StoredAs;
import dev.reprise.api.Windows;
import dev.reprise.junit.TestPipeline;
import dev.reprise.junit.generated.Money;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.Timestamp;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;

/** A record that a step may have changed, and that is still needed, is made again. */
class RemakingTest {
  record Box(Object held) {}

  record Basket(List<Long> items) {
    Basket(long item) {
      this(new ArrayList<>(List.of(item)));
    }

    long empty() {
      long sum = items.stream().mapToLong(it -> it).sum();
      items.clear();
      return sum;
    }
  }

  /** Each record is its own event time. */
  private static List<Long> run(Function<Flow<Long>, Flow<Long>> steps, long... records) {
    try (var test =
        TestPipeline.of(() ->
            it -> steps.apply(it.read("in", Long.class).eventTime(n -> n, ZERO)).writeTo("out"))) {
      test.parallelism(1);
      LongStream.of(records).forEach(n -> test.send("in", n).run());
      return test.advanceClock(ofMillis(100)).finish().output("out", Long.class);
    }
  }

  private static Flow<Long> emptiedTwice(Flow<Basket> baskets) {
    return baskets.map(Long.class, Basket::empty).union(baskets.map(Long.class, Basket::empty));
  }

  /** What each of two branches makes of one record. */
  @SuppressWarnings("unchecked")
  private static <T> List<Long> twice(Supplier<T> part, ToLongFunction<T> use) {
    return run(
        in -> {
          Flow<Box> boxes = in.map(Box.class, _ -> new Box(part.get()));
          Function<Box, Long> step = it -> use.applyAsLong((T) it.held);
          return boxes.map(Long.class, step).union(boxes.map(Long.class, step));
        },
        1);
  }

  private static <S, R> List<Long> behind(
      Class<S> state,
      Class<R> result,
      KeyedFlow.OnRecord<Long, S, R> function,
      Function<R, Long> step,
      long... records) {
    return run(
        in -> in.keyBy(_ -> "k").process("op", state, result, function).map(Long.class, step),
        records);
  }

  @Test
  void eachBranchHasItsOwnLargePartAndItsOwnIteratorOfAStream() {
    assertThat(
            twice(() -> new Basket(new ArrayList<>(Collections.nCopies(2000, 1L))), Basket::empty))
        .containsExactly(2000L, 2000L);
    assertThat(twice(() -> Stream.of(1L, 2L).iterator(), Iterator::next)).containsExactly(1L, 1L);
  }

  @Test
  void aTimestampOrABufferIsMadeAgainOnlyIfItIsChanged() {
    var made = new AtomicLong();
    Supplier<List<Object>> parts =
        () ->
            List.of(
                made.incrementAndGet(),
                new Timestamp(1),
                ByteBuffer.allocate(2),
                StandardCharsets.UTF_8,
                new ArrayList<>(List.of(1, 2)).subList(0, 1));
    assertThat(twice(parts, it -> (Long) it.getFirst())).containsExactly(1L, 1L);
    assertThat(twice(() -> ByteBuffer.wrap(new byte[] {4, 5}), ByteBuffer::get))
        .containsExactly(4L, 4L);
    assertThat(twice(() -> ByteBuffer.allocate(1), it -> it.put(0, (byte) (it.get(0) + 1)).get(0)))
        .containsExactly(1L, 1L);
    ToLongFunction<Timestamp> addNano =
        it -> {
          it.setNanos(it.getNanos() + 1);
          return it.getNanos();
        };
    assertThat(twice(() -> new Timestamp(0), addNano)).containsExactly(1L, 1L);
  }

  /** An output has the record before two branches that change it. */
  private static <T> List<Long> writtenFirst(
      Class<T> type, Supplier<T> made, Function<T, Long> step) {
    return run(
        in -> {
          Flow<T> records = in.map(type, _ -> made.get());
          records.writeTo("all");
          // A filter gets the record itself, where a map may get a copy.
          var seen = new AtomicLong();
          Supplier<Flow<Long>> branch =
              () ->
                  records
                      .filter(it -> {
                        seen.set(step.apply(it));
                        return true;
                      })
                      .map(Long.class, _ -> seen.get());
          return branch.get().union(branch.get());
        },
        1);
  }

  static final class Sorting implements Converter<long[], String> {
    @Override
    public String toStored(long[] numbers) {
      Arrays.sort(numbers);
      return Arrays.toString(numbers);
    }

    @Override
    public long[] fromStored(String text) {
      return Stream.of(text.split("\\D+", -1))
          .filter(it -> !it.isEmpty())
          .mapToLong(Long::parseLong)
          .toArray();
    }
  }

  @Test
  void whatAnOutputCachesOrConvertsIsNoDifferenceBetweenTwoMakings() {
    record Named(CharSequence name, Basket basket) {}
    Supplier<Named> named = () -> new Named(new Utf8(new byte[] {'a'}), new Basket(3));
    assertThat(writtenFirst(Named.class, named, it -> it.basket.empty())).containsExactly(3L, 3L);

    record Priced(Money price, Basket basket) {}
    var price = Money.newBuilder().setCents(1).setCurrencyBytes(ByteString.copyFromUtf8("GBP"));
    Supplier<Priced> priced = () -> new Priced(price.build(), new Basket(3));
    assertThat(writtenFirst(Priced.class, priced, it -> it.basket.empty())).containsExactly(3L, 3L);

    @SuppressWarnings("ArrayRecordComponent")
    record Sample(@StoredAs(Sorting.class) long[] all) {}
    assertThat(writtenFirst(Sample.class, () -> new Sample(new long[] {2, 1}), it -> it.all[0]++))
        .containsExactly(2L, 2L);
  }

  @Test
  void aViewStaysTiedToItsCollection() {
    class Order {
      final List<Long> items = new ArrayList<>(List.of(100L));
      final List<Long> view = Collections.unmodifiableList(items);
    }
    assertThat(twice(Order::new, it -> it.items.add(5L) ? it.view.size() : 0))
        .containsExactly(2L, 2L);
  }

  @Test
  void aHashTableHasTheOrderThatItHasInPlainJava() {
    for (float loadFactor : new float[] {0.1f, 0.75f, 8}) {
      for (int size : new int[] {0, 5}) {
        Supplier<Map<Long, Long>> table =
            () -> {
              Map<Long, Long> made = new HashMap<>(4, loadFactor);
              LongStream.range(0, size).forEach(n -> made.put(n * 37, n));
              return made;
            };
        ToLongFunction<Map<Long, Long>> growAndShrink =
            it -> {
              LongStream.range(10, 30).forEach(n -> it.put(n * 37, n));
              long order = List.copyOf(it.keySet()).hashCode();
              LongStream.range(30, 500).forEach(n -> it.put(n * 37, n));
              it.values().removeIf(n -> n >= 10);
              return order;
            };
        long order = growAndShrink.applyAsLong(table.get());
        assertThat(twice(table, growAndShrink)).containsExactly(order, order);
      }
    }
  }

  static final class Directory {
    static Directory loadedLate = new Directory();
    static final Map<String, Directory> BY_REGION = new HashMap<>(Map.of("eu", new Directory()));
    static Map<Integer, long[]> rates = StaticTables.table(200_000);
    private long calls;

    synchronized long call() {
      return ++calls;
    }
  }

  @Test
  void whatTheCodeKeepsIsNeverCopied() {
    assertThat(twice(() -> Directory.loadedLate, Directory::call)).containsExactly(1L, 2L);
    assertThat(twice(() -> Directory.BY_REGION.get("eu"), Directory::call)).containsExactly(1L, 2L);
    assertThat(twice(() -> Directory.rates, it -> ++it.get(0)[0])).containsExactly(1L, 2L);
  }

  @Test
  void aResultKeepsItsTiesHoweverLargeItIs() {
    record Quote(Object large, List<Long> stops, LongSupplier count) {}
    var rates = StaticTables.table(600);
    var depots = Stream.generate(Directory::new).limit(5000).toArray();
    for (Supplier<Object> large :
        List.<Supplier<Object>>of(() -> rates, () -> depots, () -> StaticTables.table(1200))) {
      assertThat(
              behind(
                  Cart.class,
                  Quote.class,
                  (n, _, out) -> {
                    var stops = new ArrayList<>(List.of(n));
                    out.emit(new Quote(large.get(), stops, stops::size));
                  },
                  it -> it.stops.add(9L) ? it.count.getAsLong() : 0,
                  1))
          .containsExactly(2L);
    }
  }

  @Test
  void noStepChangesStateThroughARecordsList() {
    KeyedFlow.OnRecord<Long, Basket, Basket> add =
        (n, state, out) -> {
          var basket = new Basket(n);
          basket.items.addAll(state.orElse(new Basket(0)).items);
          out.emit(state.set(basket));
        };
    assertThat(behind(Basket.class, Basket.class, add, Basket::empty, 1, 2, 3))
        .containsExactly(1L, 3L, 6L);
  }

  static final class Cart {
    List<long[]> prices = new ArrayList<>();
    transient long[] last;
  }

  @Test
  void noStepChangesStateThatIsSetAfterTheEmit() {
    record Offer(Cart cart, LongSupplier divisor) {}
    KeyedFlow.OnRecord<Long, Cart, Offer> add =
        (n, state, out) -> {
          Cart cart = state.orElse(new Cart());
          cart.last = new long[] {n};
          cart.prices.add(cart.last);
          out.emit(new Offer(cart, () -> 2));
          state.set(cart);
        };
    Function<Offer, Long> halve =
        offer ->
            offer.cart.prices.stream().mapToLong(it -> it[0] /= offer.divisor.getAsLong()).sum();
    assertThat(behind(Cart.class, Offer.class, add, halve, 100, 200)).containsExactly(50L, 150L);
  }

  static final class Due {
    Map<Long, Long> parcels = new HashMap<>();
  }

  @Test
  @SuppressWarnings("unchecked")
  void noStepChangesStateThroughAnEntryOfADecodedTable() {
    KeyedFlow.OnRecord<Long, Due, Box> add =
        (n, state, out) -> {
          var parcels = state.set(state.orElse(new Due())).parcels;
          parcels.merge(1L, n, Long::sum);
          out.emit(new Box(parcels.entrySet().iterator().next()));
        };
    assertThat(
            behind(
                Due.class,
                Box.class,
                add,
                it -> ((Map.Entry<?, Long>) it.held).setValue(0L),
                1,
                2,
                3))
        .containsExactly(1L, 3L, 6L);
  }

  record Reopened(List<Long> items) {
    Reopened {
      items = new ArrayList<>(items);
    }

    long empty() {
      return new Basket(items).empty();
    }
  }

  @Test
  void aListThatAConstructorPutsInADecodedRecordIsNotShared() {
    Function<Flow<Long>, KeyedFlow<String, Reopened>> keyed =
        in -> in.map(Reopened.class, n -> new Reopened(List.of(n))).keyBy(_ -> "k");
    assertThat(
            run(
                in -> {
                  Flow<Reopened> decoded = keyed.apply(in).operator("op");
                  decoded.map(Long.class, Reopened::empty);
                  return decoded.map(Long.class, Reopened::empty);
                },
                7))
        .containsExactly(7L);
    Aggregate<Reopened, Long> sum = Aggregate.sum(Reopened::empty);
    assertThat(
            run(
                in ->
                    keyed
                        .apply(in)
                        .window(Windows.tumbling(ofMillis(10)))
                        .aggregate("op", Long.class, sum, sum, (_, _, a, b) -> a + b),
                7))
        .containsExactly(14L);
  }

  @Test
  void theResultsOfWindowsSessionsAndJoinsAreMadeAgain() {
    Aggregate<Long, Long> sum = Aggregate.sum(n -> n);
    List<Function<KeyedFlow<String, Long>, Flow<Basket>>> operators =
        List.of(
            in ->
                in.window(Windows.sliding(ofMillis(40), ofMillis(1)))
                    .allowLateness(ofMillis(20))
                    .aggregate("op", Basket.class, sum, (_, _, n) -> new Basket(n)),
            in ->
                in.sessions(ofMillis(2))
                    .allowLateness(ofMillis(200))
                    .aggregate("op", Basket.class, sum, (_, _, n) -> new Basket(n)),
            in ->
                in.join(in, ofMillis(-9), ofMillis(9))
                    .inner("op", Basket.class, (a, b) -> new Basket(100 * a + b)));
    long[] times = LongStream.range(10, 60).map(n -> n % 7 < 2 ? n - 9 : n).toArray();
    for (var operator : operators) {
      List<Long> once =
          run(in -> operator.apply(in.keyBy(_ -> "k")).map(Long.class, Basket::empty), times);
      assertThat(run(in -> emptiedTwice(operator.apply(in.keyBy(_ -> "k"))), times))
          .isNotEmpty()
          .isEqualTo(once.stream().flatMap(n -> Stream.of(n, n)).toList());
    }
  }

  @Test
  void timersOfBothKindsFireOnceAndFieldsAreChangedOnce() {
    var log = StateField.list("log", Long.class);
    var byClock = StateField.clockTimers("by_clock", Long.class);
    var byEvents = StateField.timers("by_events", Long.class);
    Function<Flow<Long>, Flow<Basket>> operator =
        in ->
            in.keyBy(_ -> "k")
                .keeping(log, byClock, byEvents)
                .inTimeOrder(late -> late.writeTo("out"))
                .process(
                    "op",
                    Long.class,
                    Basket.class,
                    (n, state, out) -> {
                      LongStream.range(0, 200).forEach(state.get(log)::add);
                      LongStream.range(0, 5).forEach(id -> state.get(byClock).set(id, 0));
                      state.get(byEvents).set(n, n + 1);
                      out.emit(new Basket(state.get(log).size()));
                    },
                    (_, state, out) -> {
                      state.get(log).add(0L);
                      String firing =
                          state.get(byClock).firing() + "/" + state.get(byEvents).firing();
                      out.emit(new Basket(firing.hashCode() + state.get(log).size()));
                    });
    long[] times = {5, 5, 5, 7, 1, 9, 9, 12};
    assertThat(run(in -> operator.apply(in).map(Long.class, Basket::empty), times))
        .hasSizeGreaterThan(20)
        .isEqualTo(run(in -> operator.apply(in).map(Long.class, it -> it.items.getFirst()), times));
  }

  @Test
  void aRecordThatWaitedForItsTimeDrawsNoValueTwice() {
    PipelineDefinition code =
        pipeline ->
            pipeline
                .read("in", Long.class)
                .eventTime(n -> n, ZERO)
                .keyBy(_ -> "k")
                .inTimeOrder(_ -> {})
                .process(
                    "op",
                    Long.class,
                    Basket.class,
                    (_, _, out) ->
                        LongStream.range(0, 3)
                            .forEach(_ -> out.emit(new Basket(pipeline.random().nextLong()))))
                .map(Long.class, Basket::empty)
                .writeTo("out");
    try (var test = TestPipeline.of(() -> code).parallelism(1)) {
      assertThat(test.send("in", 5L, 5L).finish().output("out", Long.class))
          .hasSize(6)
          .doesNotHaveDuplicates();
    }
  }

  record Count(long n) {}

  @Test
  void inputIsDecodedAgainInEachFormat() {
    for (Format<Object> format : List.of(Format.json(), Format.csv(), Format.avro())) {
      PipelineDefinition code =
          it ->
              emptiedTwice(
                      it.read("in", Count.class, format)
                          .untimed()
                          .map(Basket.class, count -> new Basket(count.n)))
                  .writeTo("out");
      try (var test = TestPipeline.of(() -> code).parallelism(1)) {
        assertThat(test.send("in", new Count(1), new Count(2)).finish().output("out", Long.class))
            .containsExactly(1L, 1L, 2L, 2L);
      }
    }
  }

  @Test
  void aFunctionThatCatchesAStepsFailureSeesItOnceAndKeepsItsRecord() {
    KeyedFlow.OnRecord<Long, Long, Basket> retry =
        (n, _, out) -> {
          var basket = new Basket(n);
          try {
            out.emit(basket);
          } catch (ArithmeticException _) {
            basket.items.add(3L);
            out.emit(basket);
          }
        };
    assertThat(behind(Long.class, Basket.class, retry, it -> 12 / (it.empty() - 1), 1))
        .containsExactly(4L);
  }

  @Test
  void manyResultsThatAreChangedTakeAFewRunsAndNotOneEach() {
    int results = 20_000;
    var made = new AtomicLong();
    KeyedFlow.OnRecord<Long, Long, Basket> many =
        (_, _, out) -> {
          for (long n = 0; n < results; n++) {
            made.incrementAndGet();
            out.emit(new Basket(n));
          }
        };
    assertThat(
            run(
                in ->
                    emptiedTwice(in.keyBy(_ -> "k").process("op", Long.class, Basket.class, many)),
                1))
        .isEqualTo(LongStream.range(0, 2L * results).map(n -> n / 2).boxed().toList());
    assertThat(made.get()).isBetween((long) results, 30L * results);
  }

  @Test
  void manyResultsThatPointToALargeTableAreNotEachMadeAgain() {
    int results = 3_000;
    var made = new AtomicLong();
    var table = new HashMap<Long, Long>();
    LongStream.range(0, 3_000).forEach(n -> table.put(n, 3 * n));
    KeyedFlow.OnRecord<Long, Long, Box> many =
        (_, _, out) -> {
          for (long n = 0; n < results; n++) {
            made.incrementAndGet();
            out.emit(new Box(table));
          }
        };
    assertThat(behind(Long.class, Box.class, many, it -> (long) ((Map<?, ?>) it.held).size(), 1))
        .hasSize(results)
        .containsOnly(3_000L);
    assertThat(made.get()).isBetween((long) results, 50L * results);
  }

  @Test
  void codeThatDoesSomethingElseTheSecondTimeFailsItsEventAtAnySize() {
    for (int size : new int[] {0, 5000}) {
      Set<Long> seen = new HashSet<>();
      Supplier<Basket> marked =
          () -> {
            var basket = new Basket(new ArrayList<>(Collections.nCopies(size, 0L)));
            basket.items.add(seen.add(1L) ? 1L : 0L);
            return basket;
          };
      assertThatThrownBy(() -> twice(marked, Basket::empty))
          .hasStackTraceContaining("the second time they gave a different");
    }
    Set<Long> seen = new HashSet<>();
    assertThatThrownBy(
            () -> run(in -> emptiedTwice(in.filter(seen::add).map(Basket.class, Basket::new)), 1))
        .hasStackTraceContaining("the second time they gave fewer records");
  }
}
