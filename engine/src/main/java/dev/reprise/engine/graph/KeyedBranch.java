package dev.reprise.engine.graph;

import dev.reprise.api.Flow;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import java.util.function.Function;

/** A branch with a key, which becomes an edge once an operator is put behind it. */
record KeyedBranch<K, T>(Branch<T> from, Class<K> keyType, Function<? super T, ? extends K> key)
    implements KeyedFlow<K, T> {
  @Override
  public <S, R> Flow<R> process(
      String name,
      Class<S> stateType,
      Class<R> resultType,
      OnRecord<T, S, R> onRecord,
      OnTimer<K, S, R> onTimer) {
    return feed(
        name,
        new Logic.Processed<>(keyType, from.type(), stateType, onRecord, onTimer),
        resultType);
  }

  @Override
  public WindowedFlow<K, T> window(Windows windows) {
    if (windows.sizeMillis() > Logic.MAX_TIME) {
      throw new IllegalArgumentException("a window can't be " + windows.sizeMillis() + " ms long");
    }
    return new WindowedBranch<>(this, windows, null);
  }

  <R> Branch<R> feed(String name, Logic logic, Class<R> resultType) {
    from.steps()
        .add(new Step.ToEdge<>(from.stage().addPort(false, name), keyType, key, from.type()));
    return from.builder().add(name, logic, resultType);
  }
}
