package dev.reprise.engine.task;

import dev.reprise.api.Emitter;
import java.util.function.Function;

record MapStep<T, R>(Function<T, R> function, Emitter<R> next) implements Emitter<T> {
  @Override
  public void emit(T record) {
    next.emit(function.apply(record));
  }
}
