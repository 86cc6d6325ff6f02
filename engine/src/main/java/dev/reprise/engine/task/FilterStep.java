package dev.reprise.engine.task;

import dev.reprise.api.Emitter;
import java.util.Objects;
import java.util.function.Predicate;

record FilterStep<T>(Predicate<T> keep, Emitter<T> next) implements Emitter<T> {
  @Override
  public void emit(T record) {
    if (keep.test(Objects.requireNonNull(record, "a function gave null for a record"))) {
      next.emit(record);
    }
  }
}
