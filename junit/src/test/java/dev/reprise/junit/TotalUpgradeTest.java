package dev.reprise.junit;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.api.Aggregate;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.StateField;
import dev.reprise.effects.Redirected;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** An upgrade compares the aggregates of the totals that a {@code process} keeps. */
class TotalUpgradeTest {
  record Scan(String parcel, long ts, long grams) {}

  private static final Aggregate<Long, Long> SUM = Aggregate.sum(it -> it);

  private static <T, A> Supplier<PipelineDefinition> adding(
      Function<Scan, T> item, Aggregate<T, A> aggregate) {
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
                  (scan, state, _) -> state.get(total).add(item.apply(scan)))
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

  record Narrow(float kilos) {}

  record Wide(double kilos) {}

  @Test
  void aTotalMayWiden() {
    var narrow =
        new Aggregate<Long, Narrow>(Narrow.class, it -> new Narrow(it / 1000f), (_, b) -> b);
    var wide = new Aggregate<Long, Wide>(Wide.class, it -> new Wide(it / 1000f), (_, b) -> b);
    assertThatCode(() -> upgrade(adding(Scan::grams, narrow), adding(Scan::grams, wide)))
        .doesNotThrowAnyException();
  }

  record Gross(long gross) {}

  record Net(long net) {}

  @Test
  void otherTotalsOfItemsThatDoNotConvertLeaveTheAggregateUntried() {
    assertThatIllegalArgumentException()
        .isThrownBy(() ->
            upgrade(
                adding(it -> new Gross(it.grams), Aggregate.sum(Gross::gross)),
                adding(it -> new Net(it.grams - 20), Aggregate.sum(Net::net))))
        .withMessageContainingAll("could not be tried", "total weight", "--keep-state weigh");
  }

  @Test
  void otherItemsDoNotHideAnotherAggregate() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> upgrade(adding(Scan::grams, SUM), adding(it -> it.grams + 1, Aggregate.count())))
        .withMessageContaining("total weight");
  }

  @Test
  void workMayMoveFromTheFunctionToTheAggregate() {
    assertThatCode(() ->
            upgrade(
                adding(it -> it.grams * 2, SUM), adding(Scan::grams, Aggregate.sum(it -> it * 2))))
        .doesNotThrowAnyException();
  }

  @Test
  void theFunctionsDrawsDoNotShiftTheAggregates() {
    var ids = new Aggregate<Long, UUID>(UUID.class, _ -> Redirected.randomUUID(), (a, _) -> a);
    Function<Scan, Long> drawing =
        it -> {
          var _ = Redirected.randomUUID();
          return it.grams;
        };
    assertThatCode(() -> upgrade(adding(Scan::grams, ids), adding(drawing, ids)))
        .doesNotThrowAnyException();
  }

  @Test
  void itemsThatCannotBeComparedRefuseNothing() {
    Aggregate<Runnable, Long> count = Aggregate.count();
    assertThatCode(() -> upgrade(adding(_ -> () -> {}, count), adding(_ -> () -> {}, count)))
        .doesNotThrowAnyException();
  }
}
