package dev.reprise.engine.graph;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.WindowedFlow;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A keyed branch with windows, which becomes an operator once it is aggregated. */
record WindowedBranch<K, T>(
    Feeds<K, T> feeds,
    Division<K, T> division,
    long latenessMillis,
    Consumer<Flow<T>> late,
    @Nullable Predicate<? super K> hot)
    implements WindowedFlow<K, T> {
  /** Makes the logic of one kind of window. */
  interface Division<K, T> {
    Logic of(
        List<Aggregate<T, ?>> aggregates,
        Result<K, List<Object>, Object> result,
        long latenessMillis,
        List<FusedStep> lateSteps);
  }

  WindowedBranch(Feeds<K, T> feeds, Division<K, T> division) {
    this(feeds, division, 0, _ -> {}, null);
  }

  @Override
  public WindowedFlow<K, T> allowLateness(Duration lateness) {
    long millis = Logic.millis("an allowed lateness", lateness, 0);
    return new WindowedBranch<>(feeds, division, millis, late, hot);
  }

  @Override
  public WindowedFlow<K, T> lateTo(Consumer<Flow<T>> steps) {
    return new WindowedBranch<>(feeds, division, latenessMillis, steps, hot);
  }

  @Override
  public WindowedFlow<K, T> spreading(Predicate<? super K> hotKeys) {
    return new WindowedBranch<>(feeds, division, latenessMillis, late, hotKeys);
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
      List<Aggregate<T, ?>> given,
      Result<K, List<Object>, Object> result) {
    List<FusedStep> lateSteps = new ArrayList<>();
    List<Aggregate<T, ?>> aggregates =
        given.stream().<Aggregate<T, ?>>map(MutableValues::onCopies).toList();
    Logic logic = division.of(aggregates, result, latenessMillis, lateSteps);
    if (logic instanceof Logic.Windowed<?, ?, ?> windowed) {
      if (feeds.builder().spreads(name, hot != null)) {
        return new SpreadWindows<K, T>(feeds, windowed.windows(), hot == null ? _ -> false : hot)
            .add(name, resultType, aggregates, result, latenessMillis, late);
      }
    } else if (hot != null) {
      throw new IllegalArgumentException(
          name + " can't spread its keys: where a session ends depends on all of a key's records");
    }
    Branch<R> results = feeds.into(name, logic, resultType);
    feeds.late(results, lateSteps, late);
    return results;
  }
}
