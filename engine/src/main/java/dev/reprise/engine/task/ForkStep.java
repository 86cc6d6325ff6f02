package dev.reprise.engine.task;

import dev.reprise.api.Emitter;

record ForkStep<T>(Emitter<T> first, Emitter<T> second) implements Emitter<T> {
  @Override
  public void emit(T record) {
    first.emit(record);
    second.emit(record);
  }
}
