package dev.reprise.api;

/**
 * Takes a function's results. It is valid only during the call that it was passed to, and on that
 * call's thread, so not in a parallel stream. A record from another thread stops the task.
 */
@FunctionalInterface
public interface Emitter<T> {
  void emit(T record);
}
