package dev.reprise.engine.output;

import dev.reprise.api.Emitter;
import java.util.function.Function;

final class MapStep<T, R> implements Emitter<T> {
  private final Function<T, R> function;
  private final Emitter<R> next;

  MapStep(Function<T, R> function, Emitter<R> next) {
    this.function = function;
    this.next = next;
  }

  @Override
  public void emit(T record) {
    next.emit(function.apply(record));
  }
}
