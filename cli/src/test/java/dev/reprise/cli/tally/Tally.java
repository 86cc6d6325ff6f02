package dev.reprise.cli.tally;

import dev.reprise.api.Counter;
import dev.reprise.api.Gauge;
import dev.reprise.api.Pipeline;
import dev.reprise.api.PipelineDefinition;
import java.util.ArrayList;
import java.util.List;

/** Sums numbers by their last digit, and has metrics of its own. */
public final class Tally implements PipelineDefinition {
  /** It may be changed, so the step that makes it is run again for the second branch. */
  public static final class Basket {
    public List<Long> numbers = new ArrayList<>();
  }

  @Override
  public void define(Pipeline pipeline) {
    long factor = Long.parseLong(pipeline.parameter("factor", "1"));
    Counter seen = pipeline.counter("seen");
    Gauge last = pipeline.gauge("last");
    var baskets =
        pipeline
            .read("in", Long.class)
            .untimed()
            .map(
                Basket.class,
                number -> {
                  seen.increment();
                  last.set(number.doubleValue());
                  var basket = new Basket();
                  basket.numbers.add(number);
                  return basket;
                });
    baskets.map(Long.class, it -> it.numbers.removeFirst()).writeTo("copies");
    baskets
        .map(Long.class, it -> it.numbers.removeFirst())
        .keyBy(Long.class, it -> it % 10)
        .process(
            "sum",
            Long.class,
            Long.class,
            (number, sum, out) -> out.emit(factor * sum.set(sum.orElse(0L) + number)))
        .writeTo("sums");
  }
}
