package com.example;

import dev.reprise.api.*;

/** Numbers each customer's orders. */
public final class OrdersByCustomer implements PipelineDefinition {
  public record Order(long id, String customer) {}

  public record Counted(long id, long n) {}

  @Override
  public void define(Pipeline pipeline) {
    pipeline
        .read("orders", Order.class)
        .untimed() /* STEP */
        .keyBy(String.class, it -> it.customer())
        .process(
            "count",
            Long.class,
            Counted.class,
            (it, state, out) -> out.emit(new Counted(it.id(), state.set(state.orElse(0L) + 1))))
        .writeTo("counts");
  }
}
