package dev.reprise.flink;

import dev.reprise.api.Flow;
import java.time.Duration;
import org.apache.flink.api.common.functions.AggregateFunction;
import org.apache.flink.api.common.functions.ReduceFunction;
import org.apache.flink.streaming.api.functions.windowing.PassThroughWindowFunction;
import org.apache.flink.streaming.api.functions.windowing.ProcessWindowFunction;
import org.apache.flink.streaming.api.functions.windowing.WindowFunction;
import org.apache.flink.streaming.api.windowing.assigners.MergingWindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;

/** Stands for Flink's {@code WindowedStream}, with the assigner's own trigger and no evictor. */
public final class FlinkWindowedStream<K, T> {
  private final KeyedInput<K, T> input;
  private final FlinkType<T> type;
  private final WindowRules<T> rules;

  FlinkWindowedStream(KeyedInput<K, T> input, FlinkType<T> type, WindowRules<T> rules) {
    if (rules.assigner().isEventTime() && input.timing() == Timing.UNTIMED) {
      throw new IllegalArgumentException(
          "event-time windows need an input with eventTime, not an untimed one");
    }
    this.input = input;
    this.type = type;
    this.rules = rules;
  }

  public FlinkWindowedStream<K, T> allowedLateness(Duration lateness) {
    return new FlinkWindowedStream<>(
        input, type, new WindowRules<>(rules.assigner(), lateness.toMillis(), rules.lateTag()));
  }

  public FlinkWindowedStream<K, T> sideOutputLateData(OutputTag<T> tag) {
    return new FlinkWindowedStream<>(
        input, type, new WindowRules<>(rules.assigner(), rules.latenessMillis(), tag));
  }

  public FlinkStream<T> reduce(String name, ReduceFunction<T> reduce) {
    return reduce(name, type, reduce, FlinkWindowedStream.<K, T>passing());
  }

  public <R> FlinkStream<R> reduce(
      String name,
      FlinkType<R> resultType,
      ReduceFunction<T> reduce,
      ProcessWindowFunction<T, R, K, TimeWindow> function) {
    return add(name, resultType, reducing(reduce), function, function);
  }

  public <R> FlinkStream<R> reduce(
      String name,
      FlinkType<R> resultType,
      ReduceFunction<T> reduce,
      WindowFunction<T, R, K, TimeWindow> function) {
    return add(name, resultType, reducing(reduce), function, applying(function));
  }

  public <A, R> FlinkStream<R> aggregate(
      String name,
      FlinkType<A> accumulatorType,
      FlinkType<R> resultType,
      AggregateFunction<T, A, R> aggregate) {
    return aggregate(
        name, accumulatorType, resultType, aggregate, FlinkWindowedStream.<K, R>passing());
  }

  public <A, V, R> FlinkStream<R> aggregate(
      String name,
      FlinkType<A> accumulatorType,
      FlinkType<R> resultType,
      AggregateFunction<T, A, V> aggregate,
      ProcessWindowFunction<V, R, K, TimeWindow> function) {
    return add(name, resultType, aggregating(accumulatorType, aggregate), function, function);
  }

  public <A, V, R> FlinkStream<R> aggregate(
      String name,
      FlinkType<A> accumulatorType,
      FlinkType<R> resultType,
      AggregateFunction<T, A, V> aggregate,
      WindowFunction<V, R, K, TimeWindow> function) {
    return add(
        name, resultType, aggregating(accumulatorType, aggregate), function, applying(function));
  }

  public <R> FlinkStream<R> process(
      String name, FlinkType<R> resultType, ProcessWindowFunction<T, R, K, TimeWindow> function) {
    return add(name, resultType, keepingRecords(), function, function);
  }

  public <R> FlinkStream<R> apply(
      String name, FlinkType<R> resultType, WindowFunction<T, R, K, TimeWindow> function) {
    return add(name, resultType, keepingRecords(), function, applying(function));
  }

  WindowFold<T, T, T> keepingRecords() {
    return WindowFold.none(input.job().formOf(type));
  }

  WindowFold<T, T, T> reducing(ReduceFunction<T> reduce) {
    return WindowFold.of(input.job().formOf(type), reduce);
  }

  <A, V> WindowFold<T, A, V> aggregating(
      FlinkType<A> accumulatorType, AggregateFunction<T, A, V> aggregate) {
    return WindowFold.of(input.job().formOf(accumulatorType), aggregate);
  }

  /**
   * @param own the job's function, which {@code function} calls
   */
  <A, V, R> FlinkStream<R> add(
      String name,
      FlinkType<R> resultType,
      WindowFold<T, A, V> fold,
      Object own,
      ProcessWindowFunction<V, R, K, TimeWindow> function) {
    KeyedCall<K, R> call = input.open(own, resultType);
    var windows = new HostedWindows<>(call, rules, fold, function);
    Flow<Object> results =
        input.add(name, call, Object.class, windows.fields(), windows::onRecord, windows::onTimer);
    rules.meaning(input.unwrap()).describe(results);
    fold.meaning(input.unwrap()).describe(results);
    if (!rules.assigner().isEventTime()) {
      return FlinkStream.ofMixed(call, Times.stamped(results, input.job()), Timing.TIMED);
    } else if (rules.assigner() instanceof MergingWindowAssigner) {
      Times.awaitTouchingSessions(results);
    }
    return FlinkStream.ofMixed(call, results, input.timing().behindOperator());
  }

  private static <K, V> ProcessWindowFunction<V, V, K, TimeWindow> passing() {
    return applying(new PassThroughWindowFunction<>());
  }

  static <K, V, R> ProcessWindowFunction<V, R, K, TimeWindow> applying(
      WindowFunction<V, R, K, TimeWindow> function) {
    return new ProcessWindowFunction<>() {
      @Override
      public void process(K key, Context context, Iterable<V> values, Collector<R> out)
          throws Exception {
        function.apply(key, context.window(), values, out);
      }
    };
  }
}
