package dev.reprise.engine.graph;

import dev.reprise.api.Emitter;
import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.engine.json.JsonLines;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** A point in a stage's tree of steps, to which the pipeline's code attaches more. */
record Branch<T>(DataflowBuilder builder, Stage stage, Class<T> type, List<Step> steps)
    implements Flow<T> {
  @Override
  public <R> Flow<R> map(Class<R> resultType, Function<? super T, ? extends R> function) {
    return then(resultType, next -> new Step.Mapped<T, R>(function, next));
  }

  @Override
  public Flow<T> filter(Predicate<? super T> keep) {
    return then(type, next -> new Step.Filtered<T>(keep, next));
  }

  @Override
  public <R> Flow<R> flatMap(Class<R> resultType, BiConsumer<? super T, Emitter<R>> function) {
    return then(resultType, next -> new Step.FlatMapped<T, R>(function, next));
  }

  @Override
  public <S extends T> Flow<S> only(Class<S> subtype) {
    return then(subtype, next -> new Step.Filtered<T>(subtype::isInstance, next));
  }

  @Override
  public <K> KeyedFlow<K, T> keyBy(Class<K> keyType, Function<? super T, ? extends K> key) {
    var keying = new Step.Keying<T, K, T>(keyType, key, type, Function.identity());
    return new KeyedBranch<>(this, keying, List.of(), 0);
  }

  @Override
  public void writeTo(String output) {
    JsonLines.writer(type); // Refuses an unsupported type now, rather than on a node.
    steps.add(new Step.ToSink<>(stage.addPort(true, output), type));
  }

  private <R> Branch<R> then(Class<R> resultType, Function<List<Step>, Step> step) {
    List<Step> next = new ArrayList<>();
    steps.add(step.apply(next));
    return new Branch<>(builder, stage, resultType, next);
  }
}
