package dev.reprise.engine.graph;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.WindowedFlow;
import dev.reprise.api.Windows;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A keyed branch with windows, which becomes an operator once it is aggregated. */
record WindowedBranch<K, T>(KeyedBranch<K, T> keyed, Windows windows, @Nullable String lateOutput)
    implements WindowedFlow<K, T> {
  @Override
  public WindowedFlow<K, T> lateTo(String output) {
    return new WindowedBranch<>(keyed, windows, output);
  }

  @Override
  @SuppressWarnings("unchecked") // The totals have their aggregates' types.
  public <A, R> Flow<R> aggregate(
      String name, Class<R> resultType, Aggregate<T, A> aggregate, Result<K, A, R> result) {
    return add(
        name,
        resultType,
        List.of(aggregate),
        (key, window, totals) -> result.of(key, window, (A) totals.get(0)));
  }

  @Override
  @SuppressWarnings("unchecked") // The totals have their aggregates' types.
  public <A, B, R> Flow<R> aggregate(
      String name,
      Class<R> resultType,
      Aggregate<T, A> first,
      Aggregate<T, B> second,
      PairResult<K, A, B, R> result) {
    return add(
        name,
        resultType,
        List.of(first, second),
        (key, window, totals) -> result.of(key, window, (A) totals.get(0), (B) totals.get(1)));
  }

  private <R> Flow<R> add(
      String name,
      Class<R> resultType,
      List<Aggregate<T, ?>> aggregates,
      Result<K, List<Object>, R> result) {
    Class<T> type = keyed.keying().type();
    List<Step> lateSteps = new ArrayList<>();
    var logic =
        new Logic.Windowed<>(
            keyed.keying().keyType(), type, windows, aggregates, result, lateSteps);
    Branch<R> results = keyed.feed(name, logic, resultType);
    if (lateOutput != null) {
      new Branch<>(results.builder(), results.stage(), type, lateSteps).writeTo(lateOutput);
    }
    return results;
  }
}
