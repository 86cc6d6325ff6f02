package dev.reprise.engine.graph;

import dev.reprise.api.Emitter;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A stateless step inside a stage. Steps form a tree, whose leaves write to the stage's ports. */
public sealed interface Step {
  record Mapped<T, R>(Function<? super T, ? extends R> function, List<Step> next) implements Step {}

  record Filtered<T>(Predicate<? super T> keep, List<Step> next) implements Step {}

  record FlatMapped<T, R>(BiConsumer<? super T, Emitter<R>> function, List<Step> next)
      implements Step {}

  record ToEdge<K, T>(
      int port, Class<K> keyType, Function<? super T, ? extends K> key, Class<T> type)
      implements Step {}

  record ToSink<T>(int port, Class<T> type) implements Step {}
}
