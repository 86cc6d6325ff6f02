package dev.reprise.sql.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.junit.TestPipeline;
import dev.reprise.sql.runtime.RowKind;
import dev.reprise.sql.runtime.operators.Deduplication;
import dev.reprise.sql.runtime.operators.TemporalJoins;
import dev.reprise.sql.runtime.operators.TopN;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The operators that Java pipelines may call, each against a plain model. */
class JavaOperatorsTest {
  record Bid(String item, long price, long ts) {}

  record Placed(Bid bid, long rank, RowKind kind) {}

  record Priced(Bid bid, @Nullable Bid ask) {}

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void topNGivesTiesToTheEarlierArrivalAndNeverShowsARankTwice(long seed) {
    List<Bid> bids = bids(seed);
    PipelineDefinition top =
        pipeline ->
            new TopN<>(Bid.class, (bid, key) -> key.descending(bid.price()), 3)
                .ranked(keyed(pipeline, "bids"), "top", Placed.class, Placed::new)
                .writeTo("out");

    Map<String, Bid> shown = new HashMap<>();
    try (var test = TestPipeline.of(() -> top).seed(seed)) {
      for (Placed change : test.send("bids", 0, bids).finish().output("out", Placed.class)) {
        String place = change.bid.item + change.rank;
        assertThat(
                change.kind.weight() > 0
                    ? shown.put(place, change.bid) == null
                    : shown.remove(place, change.bid))
            .isTrue();
      }
    }

    Map<String, Bid> expected = new HashMap<>();
    bids.stream()
        .collect(Collectors.groupingBy(Bid::item))
        .forEach((item, own) -> {
          List<Bid> sorted =
              own.stream().sorted(Comparator.comparingLong(Bid::price).reversed()).toList();
          IntStream.range(0, 3).forEach(i -> expected.put(item + (i + 1), sorted.get(i)));
        });
    assertThat(shown).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aTemporalJoinSeesTheLatestVersionAtEachTime(long seed) {
    List<Bid> bids = bids(seed);
    List<Bid> asks = bids(-seed);
    PipelineDefinition join =
        pipeline ->
            TemporalJoins.asOf(
                    new TemporalJoins.Timed<>(keyed(pipeline, "bids"), Bid.class, Bid::ts),
                    new TemporalJoins.Timed<>(keyed(pipeline, "asks"), Bid.class, Bid::ts),
                    "price",
                    Priced.class,
                    Priced::new)
                .writeTo("out");

    List<Priced> expected =
        bids.stream()
            .map(bid ->
                new Priced(
                    bid,
                    asks.stream()
                        .filter(ask -> ask.item.equals(bid.item) && ask.ts <= bid.ts)
                        .reduce((a, b) -> b.ts >= a.ts ? b : a)
                        .orElse(null)))
            .toList();
    try (var test = TestPipeline.of(() -> join).seed(seed)) {
      assertThat(
              test.send("bids", 0, bids).send("asks", 0, asks).finish().output("out", Priced.class))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Test
  void deduplicationKeepsTheFirstArrivalOrTheEarliestThatIsNotLate() {
    PipelineDefinition both =
        pipeline -> {
          KeyedFlow<String, Bid> bids = keyed(pipeline, "bids");
          Deduplication.first(bids, "by-arrival", Bid.class).writeTo("first");
          Deduplication.earliest(bids, "by-time", Bid.class, Bid::ts).writeTo("earliest");
        };
    try (var test = TestPipeline.of(() -> both)) {
      test.send("bids", new Bid("a", 1, 105), new Bid("a", 2, 101), new Bid("a", 3, 101))
          .advanceWatermark("bids", 200);
      test.send("bids", new Bid("a", 4, 90), new Bid("a", 5, 300)).finish();

      assertThat(test.output("first", Bid.class)).containsExactly(new Bid("a", 1, 105));
      assertThat(test.output("earliest", Bid.class)).containsExactly(new Bid("a", 2, 101));
    }
  }

  private static KeyedFlow<String, Bid> keyed(Pipeline pipeline, String input) {
    return pipeline
        .read(input, Bid.class)
        .eventTime(Bid::ts, Duration.ofMillis(10))
        .keyBy(Bid::item);
  }

  private static List<Bid> bids(long seed) {
    Random random = new Random(seed);
    return IntStream.range(0, 400)
        .mapToObj(
            i -> new Bid("item" + random.nextInt(5), random.nextInt(30), i + random.nextInt(10)))
        .toList();
  }

  /** An entity, which equals every other version of itself. */
  static final class Product {
    String id = "";
    long price;

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Product it && id.equals(it.id);
    }

    @Override
    public int hashCode() {
      return id.hashCode();
    }

    long takePrice() {
      long taken = price;
      price = -1;
      return taken;
    }
  }

  private static List<String> changes(Function<KeyedFlow<String, Product>, Flow<String>> operator) {
    PipelineDefinition definition =
        it ->
            operator
                .apply(it.read("in", Product.class).untimed().keyBy(product -> product.id))
                .writeTo("out");
    try (var test = TestPipeline.of(() -> definition)) {
      for (int price : List.of(20, 10, 30)) {
        test.sendLines("in", "{\"id\":\"p\",\"price\":" + price + "}\n").run();
      }
      return test.output("out", String.class);
    }
  }

  @Test
  void bestGoesByNoClassesEqualsAndLetsItsFunctionsChangeTheirRecords() {
    assertThat(
            changes(products ->
                Deduplication.best(
                    products,
                    "best",
                    Product.class,
                    (next, kept) -> next.takePrice() > kept.takePrice(),
                    String.class,
                    (it, kind) -> kind + " " + it.takePrice())))
        .containsExactly("INSERT 20", "UPDATE_BEFORE 20", "UPDATE_AFTER 30");
  }

  @Test
  void bestKeepsARecordThatIsTooLargeForAList() {
    assertThat(
            changes(products ->
                Deduplication.best(
                    products.mapValues(String.class, _ -> "x".repeat(5_000_000)),
                    "best",
                    String.class,
                    (_, _) -> false,
                    String.class,
                    (it, kind) -> kind + " " + it.length())))
        .containsExactly("INSERT 5000000");
  }

  @Test
  void ranksGoByNoClassesEqualsAndLetTheResultChangeItsRecord() {
    assertThat(
            changes(products ->
                new TopN<>(Product.class, (it, key) -> key.descending(it.price), 2)
                    .ranked(
                        products,
                        "top",
                        String.class,
                        (it, rank, kind) -> kind + " " + rank + ":" + it.takePrice())))
        .containsExactly(
            "INSERT 1:20",
            "INSERT 2:10",
            "UPDATE_BEFORE 1:20",
            "UPDATE_AFTER 1:30",
            "UPDATE_BEFORE 2:10",
            "UPDATE_AFTER 2:20");
  }
}
