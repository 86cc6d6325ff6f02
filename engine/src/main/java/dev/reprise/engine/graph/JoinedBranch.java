package dev.reprise.engine.graph;

import dev.reprise.api.Flow;
import dev.reprise.api.JoinedFlow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Two keyed branches, which become an operator once it is known what a pair gives. */
record JoinedBranch<K, A, B>(
    Feeds<K, A> left,
    Feeds<K, B> right,
    Joined.Reach reach,
    long latenessMillis,
    Consumer<Flow<A>> lateLeft,
    Consumer<Flow<B>> lateRight)
    implements JoinedFlow<A, B> {
  @Override
  public JoinedFlow<A, B> allowLateness(Duration lateness) {
    long millis = Logic.millis("an allowed lateness", lateness, 0);
    return new JoinedBranch<>(left, right, reach, millis, lateLeft, lateRight);
  }

  @Override
  public JoinedFlow<A, B> lateTo(Consumer<Flow<A>> toLeft, Consumer<Flow<B>> toRight) {
    return new JoinedBranch<>(left, right, reach, latenessMillis, toLeft, toRight);
  }

  @Override
  public <R> Flow<R> inner(String name, Class<R> resultType, Result<A, B, R> result) {
    return add(
        name, resultType, false, (a, b, window) -> result.of(a, Objects.requireNonNull(b), window));
  }

  @Override
  public <R> Flow<R> leftOuter(String name, Class<R> resultType, Result<A, @Nullable B, R> result) {
    return add(name, resultType, true, result);
  }

  private <R> Flow<R> add(
      String name, Class<R> resultType, boolean outer, Result<A, @Nullable B, R> result) {
    var logic =
        new Joined<>(
            left.keyType(),
            new CarriedType.Two<>(left.type(), right.type()),
            reach,
            latenessMillis,
            outer,
            result,
            new ArrayList<>(),
            new ArrayList<>());
    Branch<R> results = left.connect(right).into(name, logic, resultType);
    left.late(results, logic.lateLeft(), lateLeft);
    right.late(results, logic.lateRight(), lateRight);
    return results;
  }
}
