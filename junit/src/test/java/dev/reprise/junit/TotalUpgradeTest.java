package dev.reprise.junit;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** An upgrade compares the aggregates of the totals that a {@code process} keeps. */
class TotalUpgradeTest {
  record Scan(String parcel, long ts, long grams) {}

  private static final Aggregate<Long, Long> SUM = Aggregate.sum(it -> it);

  private static <T> Supplier<PipelineDefinition> adding(
      Function<Scan, T> item, Aggregate<T, Long> aggregate) {
    return () ->
        pipeline -> {
          var total = StateField.total("weight", aggregate);
          pipeline
              .read("in", Scan.class)
              .eventTime(Scan::ts, Duration.ZERO)
              .keyBy(Scan::parcel)
              .keeping(total)
              .process(
                  "weigh",
                  Long.class,
                  Long.class,
                  (scan, state, out) -> out.emit(state.get(total).add(item.apply(scan))))
              .writeTo("out");
        };
  }

  private static void upgrade(Supplier<PipelineDefinition> from, Supplier<PipelineDefinition> to) {
    try (var pipeline = TestPipeline.of(from)) {
      pipeline.send("in", 0, List.of(new Scan("a", 1, 500), new Scan("a", 2, 700))).upgrade(to);
    }
  }

  @Test
  void anotherAggregateOfTheRecordsIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            upgrade(
                adding(it -> it, Aggregate.sum(Scan::grams)), adding(it -> it, Aggregate.count())))
        .withMessageContainingAll("total weight", "--keep-state weigh");
  }

  @Test
  void anotherMergeOfItemsThatAreNotTheRecordsIsRefused() {
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            upgrade(
                adding(Scan::grams, Aggregate.min(it -> it)),
                adding(Scan::grams, Aggregate.max(it -> it))))
        .withMessageContaining("gave 500 and now gives 700");
  }

  @Test
  void theSameAggregateMayBeGivenOtherItems() {
    assertThatCode(() -> upgrade(adding(Scan::grams, SUM), adding(it -> it.grams + 1, SUM)))
        .doesNotThrowAnyException();
  }

  @Test
  void theSameTotalMayBeMadeOfAnotherTypeOfItem() {
    assertThatCode(
            () -> upgrade(adding(Scan::grams, SUM), adding(it -> it, Aggregate.sum(Scan::grams))))
        .doesNotThrowAnyException();
  }

  @Test
  void itemsThatCannotBeComparedRefuseNothing() {
    Aggregate<Runnable, Long> count = Aggregate.count();
    assertThatCode(() -> upgrade(adding(_ -> () -> {}, count), adding(_ -> () -> {}, count)))
        .doesNotThrowAnyException();
  }
}
