package dev.reprise.junit;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TestPipelineTest {
  record Sale(String shop, long ts, long amount) {}

  record Total(String shop, long amount) {}

  static final class Shops implements PipelineDefinition {
    @Override
    public void define(Pipeline pipeline) {
      var sales =
          pipeline.read("sales", Sale.class).eventTime(Sale::ts, ofMillis(1)).keyBy(Sale::shop);
      sales
          .process(
              "sum",
              Long.class,
              Total.class,
              (sale, state, out) ->
                  out.emit(
                      new Total(sale.shop(), state.set(state.orElse(0L) + 100 / sale.amount()))))
          .writeTo("sums");
      sales
          .window(Windows.tumbling(ofMillis(10)))
          .aggregate("count", Total.class, Aggregate.count(), (shop, _, n) -> new Total(shop, n))
          .writeTo("counts");
    }
  }

  @Test
  void windowsFireAsTheWatermarkPassesThem() {
    try (var test = TestPipeline.of(Shops::new)) {
      test.send("sales", new Sale("a", 1, 1), new Sale("a", 2, 2), new Sale("b", 3, 4));
      assertThat(test.output("sums", Total.class))
          .containsExactlyInAnyOrder(new Total("a", 100), new Total("a", 150), new Total("b", 25));
      assertThat(test.lines("counts")).isEmpty();

      assertThat(test.advanceWatermark("sales", 9).output("counts", Total.class))
          .containsExactlyInAnyOrder(new Total("a", 2), new Total("b", 1));

      test.sendLines("sales", "{\"shop\":\"c\",\"ts\":15,\"amount\":1}").finish();
      assertThat(test.lines("counts")).hasSize(3).endsWith("{\"shop\":\"c\",\"amount\":1}");
    }
  }

  @Test
  void stateSurvivesEveryRestore() {
    try (var test = TestPipeline.of(Shops::new)) {
      test.send(
          "sales",
          0,
          IntStream.range(0, 5000).mapToObj(i -> new Sale("s" + i % 50, i, 100)).toList());
      assertThat(test.finish().output("sums", Total.class))
          .hasSize(5000)
          .filteredOn(total -> total.amount() == 100)
          .hasSize(50);
      assertThat(test.output("counts", Total.class)).hasSize(5000);
    }
  }

  @Test
  void whatAFunctionKeepsOutsideItsStateIsLost() {
    PipelineDefinition counting =
        pipeline -> {
          long[] seen = {0};
          pipeline
              .read("sales", Sale.class)
              .untimed()
              .keyBy(Sale::shop)
              .process("count", Long.class, Long.class, (_, _, out) -> out.emit(++seen[0]))
              .writeTo("seen");
        };
    try (var test = TestPipeline.of(() -> counting)) {
      test.send("sales", new Sale("a", 0, 0), new Sale("a", 0, 0));
      assertThat(test.output("seen", Long.class)).containsExactly(1L, 1L);
    }
  }

  static final class CountsInAStatic implements PipelineDefinition {
    private static long seen;

    @Override
    public void define(Pipeline pipeline) {
      pipeline
          .read("sales", Sale.class)
          .untimed()
          .keyBy(Sale::shop)
          .process("count", Long.class, Long.class, (_, _, out) -> out.emit(++seen))
          .writeTo("seen");
    }
  }

  @Test
  void aStaticFieldIsLostToo() {
    try (var test = TestPipeline.of(CountsInAStatic::new)) {
      List<Long> seen =
          test.send("sales", new Sale("a", 0, 0), new Sale("a", 0, 0)).output("seen", Long.class);
      assertThat(seen).containsExactly(1L, 1L);
    }
  }

  @Test
  void theSeedDecidesHowPartitionsInterleave() {
    Set<List<Total>> orders = new HashSet<>();
    for (int seed = 0; seed < 12; seed++) {
      assertThat(merged(seed)).isEqualTo(merged(seed)).endsWith(new Total("a", 175));
      orders.add(merged(seed));
    }
    assertThat(orders).hasSize(3);
  }

  private static List<Total> merged(long seed) {
    try (var test = TestPipeline.of(Shops::new).partitions("sales", 2).seed(seed)) {
      return test.send("sales", 0, List.of(new Sale("a", 1, 1), new Sale("a", 2, 2)))
          .send("sales", 1, List.of(new Sale("a", 1, 4)))
          .output("sums", Total.class);
    }
  }

  @Test
  void anExceptionNamesTheRecord() {
    try (var test = TestPipeline.of(Shops::new).send("sales", new Sale("a", 1, 0))) {
      assertThatThrownBy(test::run)
          .isInstanceOf(AssertionError.class)
          .hasMessageContainingAll("sum[", "\"amount\":0", "seed 1")
          .hasCauseInstanceOf(ArithmeticException.class);
      assertThatThrownBy(() -> test.lines("sums")).hasMessageContaining("already failed");
    }
  }

  @Test
  void mistakenNamesAndTypesAreRefused() {
    try (var test = TestPipeline.of(Shops::new)) {
      assertThatThrownBy(() -> test.send("sale")).hasMessageContaining("only [sales]");
      assertThatThrownBy(() -> test.lines("sum")).hasMessageContaining("only [counts, sums]");
      assertThatThrownBy(() -> test.send("sales", "text")).hasMessageContaining("reads Sale");
    }
  }
}
