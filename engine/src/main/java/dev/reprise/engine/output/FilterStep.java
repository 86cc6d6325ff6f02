package dev.reprise.engine.output;

import dev.reprise.api.Emitter;
import java.util.Objects;
import java.util.function.Predicate;

final class FilterStep<T> implements Emitter<T> {
  private final Predicate<T> keep;
  private final Emitter<T> next;

  FilterStep(Predicate<T> keep, Emitter<T> next) {
    this.keep = keep;
    this.next = next;
  }

  @Override
  public void emit(T record) {
    if (keep.test(Objects.requireNonNull(record, "a function gave null for a record"))) {
      next.emit(record);
    }
  }
}
