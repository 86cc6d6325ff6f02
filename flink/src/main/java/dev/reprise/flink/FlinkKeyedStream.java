package dev.reprise.flink;

import dev.reprise.api.Flow;
import java.util.List;
import java.util.function.BiFunction;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.functions.ReduceFunction;
import org.apache.flink.api.common.state.StateDescriptor;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.jspecify.annotations.Nullable;

/**
 * Stands for Flink's {@code KeyedStream}. Each function becomes an operator, whose name does what
 * {@code uid} does in Flink.
 */
public final class FlinkKeyedStream<K, T> {
  private final KeyedInput<K, T> input;
  private final FlinkType<T> type;

  FlinkKeyedStream(KeyedInput<K, T> input, FlinkType<T> type) {
    this.input = input;
    this.type = type;
  }

  /**
   * Gives the type of the values, elements or accumulators in one of the next function's states, in
   * place of the descriptor's own.
   */
  public FlinkKeyedStream<K, T> storing(String state, FlinkType<?> values) {
    return with(input.declared().storing(state, List.of(values)));
  }

  /** Gives the types of one of the next function's map states. */
  public FlinkKeyedStream<K, T> storing(String state, FlinkType<?> keys, FlinkType<?> values) {
    return with(input.declared().storing(state, List.of(keys, values)));
  }

  /** Declares a state that the next function first asks for after {@code open}. */
  public FlinkKeyedStream<K, T> keeping(StateDescriptor<?, ?> descriptor) {
    return with(input.declared().keeping(descriptor));
  }

  private FlinkKeyedStream<K, T> with(DeclaredStates declared) {
    return new FlinkKeyedStream<>(input.with(declared), type);
  }

  public <R> FlinkStream<R> map(String name, FlinkType<R> resultType, MapFunction<T, R> function) {
    return input.flatMap(
        name, resultType, function, (record, out) -> out.collect(function.map(record)));
  }

  public <R> FlinkStream<R> flatMap(
      String name, FlinkType<R> resultType, FlatMapFunction<T, R> function) {
    return input.flatMap(name, resultType, function, function);
  }

  public FlinkStream<T> filter(String name, FilterFunction<T> function) {
    return input.flatMap(name, type, function, FlinkStream.passing(function));
  }

  /** Gives the key's new total for each record. */
  @SuppressWarnings("unchecked")
  public FlinkStream<T> reduce(String name, ReduceFunction<T> function) {
    var descriptor =
        new ValueStateDescriptor<>("flink_reduced", Types.BOOLEAN); // storing replaces the type.
    KeyedCall<K, T> call =
        keeping(descriptor).storing(descriptor.getName(), type).input.open(function, type);
    var total = (ValueState<T>) call.states.find(descriptor);
    BiFunction<@Nullable T, T, T> add =
        (earlier, record) ->
            earlier == null ? record : UserCode.get(() -> function.reduce(earlier, record));
    KeyedInput.OnRecord<T> onRecord =
        record -> {
          total.update(add.apply(total.value(), record));
          call.collect(total.value());
        };
    Flow<T> totals = input.add(name, call, type.carried(), List.of(), onRecord, () -> {});
    StoredForm<T> form = input.job().formOf(type);
    Meaning meaning =
        it -> it.all().total("aggregate", WindowFold.trial(form, add, input.unwrap()));
    return new FlinkStream<>(
        input.job(), type, meaning.describe(totals), input.timing().behindOperator());
  }

  public <R> FlinkStream<R> process(
      String name, FlinkType<R> resultType, KeyedProcessFunction<K, T, R> function) {
    KeyedCall<K, R> call = input.open(function, resultType);
    var context = ProcessContexts.of(function, call);
    return input.process(
        name,
        call,
        record -> function.processElement(record, context, call),
        time -> function.onTimer(time, context, call));
  }

  public <R> FlinkStream<R> process(
      String name, FlinkType<R> resultType, ProcessFunction<T, R> function) {
    KeyedCall<K, R> call = input.open(function, resultType);
    var context = ProcessContexts.of(function, call);
    return input.process(
        name,
        call,
        record -> function.processElement(record, context, call),
        time -> function.onTimer(time, context, call));
  }

  public <B> FlinkConnectedStreams<K, T, B> connect(FlinkKeyedStream<K, B> second) {
    return new FlinkConnectedStreams<>(input.connect(second.input));
  }

  /** Stands for {@code connect(second.broadcast(descriptors))}. */
  public <B> FlinkBroadcastStreams<K, T, B> connectBroadcast(FlinkStream<B> second) {
    return new FlinkBroadcastStreams<>(input, new BroadcastSide<>(second, false));
  }

  /** Takes an assigner of tumbling, sliding or session windows, or one of the job's own. */
  public FlinkWindowedStream<K, T> window(WindowAssigner<? super T, TimeWindow> assigner) {
    return new FlinkWindowedStream<>(input, type, new WindowRules<>(assigner, 0, null));
  }
}
