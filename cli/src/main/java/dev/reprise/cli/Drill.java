package dev.reprise.cli;

import static java.time.Duration.ofSeconds;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.Windows;

/**
 * The pipeline of {@link Training}. It is loaded as any pipeline is, so it may use only the API.
 */
public final class Drill implements PipelineDefinition {
  enum Action {
    VIEW,
    BUY,
    LEAVE
  }

  record Click(
      String visitor, long time, long shop, String page, Action action, int cents, boolean mobile) {}

  record Visit(long first, long last, int clicks, long cents) {}

  record Step(String visitor, long shop, int clicks, long cents, boolean ended) {}

  record Takings(long steps, long cents) {}

  record Receipt(long shop, String visitor, long number, long cents) {}

  record Views(String page, long start, long clicks, long cents) {}

  @Override
  public void define(Pipeline pipeline) {
    var clicks = pipeline.read("clicks", Click.class).eventTime(Click::time, ofSeconds(2));
    clicks
        .keyBy(Click::visitor)
        .process("visits", Visit.class, Step.class, Drill::click, Drill::expire)
        .keyBy(Long.class, Step::shop)
        .process("shops", Takings.class, Receipt.class, Drill::take)
        .writeTo("receipts");
    clicks
        .filter(click -> click.action != Action.LEAVE)
        .keyBy(Click::page)
        .window(Windows.tumbling(ofSeconds(60)))
        .aggregate(
            "pages",
            Views.class,
            Aggregate.count(),
            Aggregate.sum(Click::cents),
            (page, window, count, cents) -> new Views(page, window.start(), count, cents))
        .writeTo("views");
  }

  private static void click(Click click, KeyState<Visit> state, Emitter<Step> out) {
    Visit before = state.orElse(new Visit(click.time, click.time, 0, 0));
    Visit visit =
        state.set(
            new Visit(before.first, click.time, before.clicks + 1, before.cents + click.cents));
    state.wakeAt(click.time + 90_000);
    out.emit(new Step(click.visitor, click.shop, visit.clicks, click.cents, false));
  }

  private static void expire(String visitor, KeyState<Visit> state, Emitter<Step> out) {
    Visit visit = state.remove();
    if (visit != null && visit.clicks > 4) {
      out.emit(new Step(visitor, 0, visit.clicks, visit.cents, true));
    }
  }

  private static void take(Step step, KeyState<Takings> state, Emitter<Receipt> out) {
    Takings before = state.orElse(new Takings(0, 0));
    Takings after = state.set(new Takings(before.steps + 1, before.cents + step.cents));
    out.emit(new Receipt(step.shop, step.visitor, after.steps, after.cents));
  }
}
