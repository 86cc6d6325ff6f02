package dev.reprise.engine.graph;

import java.io.Serializable;
import java.util.function.Function;

/**
 * A function that an upgrade can follow a key through. It is never serialized, but only such a
 * lambda tells which method it calls.
 */
interface Traceable<T, R> extends Function<T, R>, Serializable {
  static <T, R> Function<T, R> of(Traceable<T, R> function) {
    return function;
  }
}
