package dev.reprise.api;

/** Takes a function's results. It is valid only during the call that it was passed to. */
@FunctionalInterface
public interface Emitter<T> {
  void emit(T record);
}
