package dev.reprise.engine.output;

import dev.reprise.api.Emitter;
import java.util.function.BiConsumer;

final class FlatMapStep<T, R> implements Emitter<T> {
  private final BiConsumer<T, Emitter<R>> function;
  private final Emitter<R> next;

  FlatMapStep(BiConsumer<T, Emitter<R>> function, Emitter<R> next) {
    this.function = function;
    this.next = next;
  }

  @Override
  public void emit(T record) {
    function.accept(record, next);
  }
}
