package dev.reprise.flink;

import dev.reprise.api.Broadcast;
import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.KeyedFlow;
import dev.reprise.api.internal.KeylessProcess;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.java.functions.KeySelector;
import org.apache.flink.streaming.api.functions.ProcessFunction;
import org.apache.flink.streaming.api.windowing.assigners.WindowAssigner;
import org.apache.flink.streaming.api.windowing.windows.TimeWindow;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/**
 * Stands for Flink's {@code DataStream}. Each step is told the type of its results, and runs inside
 * the operator before it unless it is given a name.
 */
public final class FlinkStream<T> {
  final FlinkJob job;
  final FlinkType<T> type;
  final Timing timing;

  /** Adds the steps that give the records, when one is first needed. */
  private final Supplier<Flow<T>> source;

  private @Nullable Flow<T> records;

  /** All that the step gave, if it may have side outputs. */
  private @Nullable Flow<Object> mixed;

  /** All that the step gave, if it is a map. */
  private @Nullable Flow<Object> withNulls;

  FlinkStream(FlinkJob job, FlinkType<T> type, Flow<T> flow, Timing timing) {
    this(job, type, () -> flow, timing);
  }

  private FlinkStream(FlinkJob job, FlinkType<T> type, Supplier<Flow<T>> source, Timing timing) {
    this.job = job;
    this.type = type;
    this.source = source;
    this.timing = timing;
  }

  Flow<T> records() {
    if (records == null) {
      records = source.get();
    }
    return records;
  }

  /** The results of a step that may have side outputs. */
  static <R> FlinkStream<R> ofMixed(HostedCall<R> call, Flow<Object> mixed, Timing timing) {
    FlinkType<R> type = call.resultType;
    Supplier<Flow<R>> main =
        () ->
            (type.isText ? mixed.filter(it -> !(it instanceof HostedCall.Tagged)) : mixed)
                .only(type.carried());
    var stream = new FlinkStream<>(call.job, type, main, timing);
    stream.mixed = mixed;
    return stream;
  }

  public <R> FlinkStream<R> map(FlinkType<R> resultType, MapFunction<T, R> function) {
    HostedCall<R> call = HostedCall.open(job, function, resultType, timing, false);
    Flow<Object> results = copied().map(Object.class, record -> call.map(function, record));
    var stream =
        new FlinkStream<>(
            job,
            resultType,
            () -> results.filter(FlinkStream::isRecord).only(resultType.carried()),
            timing);
    stream.withNulls = results;
    return stream;
  }

  public <R> FlinkStream<R> flatMap(FlinkType<R> resultType, FlatMapFunction<T, R> function) {
    HostedCall<R> call = HostedCall.open(job, function, resultType, timing, false);
    Flow<R> results =
        copied()
            .flatMap(
                resultType.carried(),
                (record, out) -> call.run(out, () -> function.flatMap(record, call)));
    return new FlinkStream<>(job, resultType, results, timing);
  }

  public FlinkStream<T> filter(FilterFunction<T> function) {
    HostedCall<T> call = HostedCall.open(job, function, type, timing, false);
    Predicate<Object> keep = it -> call.keeps(function, it);
    return new FlinkStream<>(
        job,
        type,
        withNulls == null ? records().filter(keep) : withNulls.filter(keep).only(type.carried()),
        timing);
  }

  private static boolean isRecord(Object result) {
    HostedCall.checkedResult(result);
    return true;
  }

  FlinkStream<T> withKnownTimes() {
    return timing != Timing.UNKNOWN
        ? this
        : new FlinkStream<>(job, type, Times.noted(records(), job), Timing.TIMED);
  }

  /** The records as Flink would give them to a sink. */
  Flow<T> toSchema() {
    return type.isText && (ObjectCopies.REHASHES || type.sharing.hasRows) ? copied() : records();
  }

  /** As in Flink, a function may change its record though the one before still holds it. */
  private Flow<T> copied() {
    if (type.isText) {
      return records().map(type.carried(), job.formOf(type)::copy);
    }
    // Reprise copies a type once it has been keyed, and a keyBy with no operator does nothing else.
    records().keyBy(_ -> "");
    return records();
  }

  static <T> FlatMapFunction<T, T> passing(FilterFunction<T> function) {
    return (record, out) -> {
      if (function.filter(record)) {
        out.collect(record);
      }
    };
  }

  public <R> FlinkStream<R> process(FlinkType<R> resultType, ProcessFunction<T, R> function) {
    HostedCall<R> call = HostedCall.open(job, function, resultType, timing, false);
    ProcessFunction<T, R>.Context context = ProcessContexts.of(function, call);
    Flow<Object> results =
        copied()
            .flatMap(
                Object.class,
                (record, out) ->
                    call.run(out, () -> function.processElement(record, context, call)));
    return ofMixed(call, results, timing);
  }

  /** Runs the function in an operator of its own, where it can ask for the watermark. */
  public <R> FlinkStream<R> process(
      String name, FlinkType<R> resultType, ProcessFunction<T, R> function) {
    HostedCall<R> call = HostedCall.open(job, function, resultType, timing, true);
    ProcessFunction<T, R>.Context context = ProcessContexts.of(function, call);
    return ofMixed(
        call,
        forward(name, call, record -> function.processElement(record, context, call)),
        timing.behindOperator());
  }

  /** Adds an operator that has no key, and returns its results among its side outputs. */
  @SuppressWarnings("unchecked") // Each flow is one.
  Flow<Object> forward(
      String name, HostedCall<?> call, KeyedInput.OnRecord<T> onRecord, Broadcast<?, ?>... tables) {
    StoredForm<T> form = job.formOf(type);
    var sent =
        (KeylessProcess<Object>)
            (type.isText ? records().map(form.stored(), form::send) : records());
    return Meaning.NONE.describe(
        sent.process(
            name,
            Object.class,
            (stored, state, out) -> {
              call.begin(state, timing);
              call.run(out, () -> onRecord.handle(form.receive(stored)));
            },
            tables));
  }

  /** What the process or window function that made this stream gave to a tag. */
  public <X> FlinkStream<X> getSideOutput(OutputTag<X> tag) {
    return getSideOutput(tag, FlinkType.of(tag.getTypeInfo()));
  }

  /** As {@link #getSideOutput(OutputTag)}, with another type than the tag's own. */
  @SuppressWarnings("unchecked")
  public <X> FlinkStream<X> getSideOutput(OutputTag<X> tag, FlinkType<X> sideType) {
    if (mixed == null) {
      throw new IllegalArgumentException(
          "the side output '%s' must be taken straight from the results of a process or window function"
              .formatted(tag.getId()));
    }
    Flow<X> side =
        mixed
            .only(HostedCall.Tagged.class)
            .filter(it -> it.tag().equals(tag.getId()))
            .map(sideType.carried(), it -> (X) it.record());
    return new FlinkStream<>(job, sideType, side, timing);
  }

  public FlinkStream<T> union(FlinkStream<T> other) {
    return new FlinkStream<>(
        job, type, records().union(other.records()), timing.with(other.timing));
  }

  public <K> FlinkKeyedStream<K, T> keyBy(FlinkType<K> keyType, KeySelector<T, K> selector) {
    FunctionOpener.checkPlain(selector);
    Function<T, K> key =
        record ->
            Objects.requireNonNull(
                UserCode.get(() -> selector.getKey(record)), "a key can't be null");
    KeyEquality.check(job, keyType.shape, "a key");
    StoredForm<K> keys = job.formOf(keyType);
    StoredForm<T> form = job.formOf(type);
    KeyedFlow<Object, T> keyed =
        records().keyBy(keys.stored(), record -> keys.storeKey(key.apply(record)));
    KeyedFlow<Object, ?> sent = type.isText ? keyed.mapValues(form.stored(), form::send) : keyed;
    return new FlinkKeyedStream<>(
        new KeyedInput<>(job, sent, keys, form::receive, key, timing, DeclaredStates.NONE), type);
  }

  /** All records go to one task, as in Flink. */
  public FlinkAllWindowedStream<T> windowAll(WindowAssigner<? super T, TimeWindow> assigner) {
    return new FlinkAllWindowedStream<>(
        keyBy(FlinkType.of(String.class), _ -> "all").window(assigner));
  }

  /** Has one function, which has no keyed state, take the records of both streams. */
  public <B> FlinkKeylessStreams<T, B> connect(FlinkStream<B> second) {
    return new FlinkKeylessStreams<>(this, second);
  }

  /** Stands for {@code connect(second.broadcast(descriptors))}. */
  public <B> FlinkKeylessBroadcast<T, B> connectBroadcast(FlinkStream<B> second) {
    return new FlinkKeylessBroadcast<>(this, new BroadcastSide<>(second, false));
  }

  /** Writes each record, exactly once, as the bytes that the schema gives. */
  public void writeTo(String output, SerializationSchema<T> schema) {
    writeTo(output, job.outputFormat(schema));
  }

  public void writeTo(String output, Format<? super T> format) {
    Format<?> inner = format instanceof Format.Enveloped<?> it ? it.value() : format;
    (inner instanceof Format.Custom ? toSchema() : flow()).writeTo(output, format);
  }

  /** Goes on with Reprise's own steps, for which the type must be one of Reprise's. */
  public Flow<T> flow() {
    return type.isText ? records().only(type.asClass()) : records();
  }
}
