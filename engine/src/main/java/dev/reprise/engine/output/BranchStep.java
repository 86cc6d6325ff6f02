package dev.reprise.engine.output;

import dev.reprise.api.Emitter;

final class BranchStep<T> implements Emitter<T> {
  private final Emitter<T> first;
  private final Emitter<T> second;

  BranchStep(Emitter<T> first, Emitter<T> second) {
    this.first = first;
    this.second = second;
  }

  @Override
  public void emit(T record) {
    first.emit(record);
    second.emit(record);
  }
}
