package dev.reprise.engine.task;

import dev.reprise.api.Emitter;
import java.util.function.BiConsumer;

record FlatMapStep<T, R>(BiConsumer<T, Emitter<R>> function, Emitter<R> next)
    implements Emitter<T> {
  @Override
  public void emit(T record) {
    function.accept(record, next);
  }
}
