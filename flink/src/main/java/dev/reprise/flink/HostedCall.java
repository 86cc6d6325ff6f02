package dev.reprise.flink;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.internal.RecordTimes;
import java.util.concurrent.Callable;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.streaming.api.TimeDomain;
import org.apache.flink.streaming.api.TimerService;
import org.apache.flink.util.Collector;
import org.apache.flink.util.OutputTag;
import org.jspecify.annotations.Nullable;

/** What one step's function sees of the call in progress, and where its results go. */
class HostedCall<R> implements Collector<R>, TimerService {
  /** A record of a side output, among a step's results. */
  record Tagged(String tag, Object record) {}

  /** Stands for a null that a map gave, which only a filter may be given. */
  private record NullResult(HostedCall<?> map) {}

  final FlinkJob job;
  final Class<?> function;
  final FlinkType<R> resultType;
  final Timing timing;
  final HostedMetrics metrics;

  /** Null for a step that runs inside another's operator. */
  @Nullable KeyState<?> current;

  /** What is known of the timestamp in the call in progress. */
  private Timing timingNow;

  private Emitter<? super R> out = _ -> {};

  HostedCall(FlinkJob job, Object function, FlinkType<R> resultType, Timing timing) {
    this.job = job;
    this.function = function.getClass();
    this.resultType = resultType;
    this.timing = timing;
    this.timingNow = timing;
    this.metrics = new HostedMetrics(job.pipeline);
  }

  /**
   * Opens a function that has no key.
   *
   * @param isOperator whether it has an operator of its own
   */
  static <R> HostedCall<R> open(
      FlinkJob job, Object function, FlinkType<R> resultType, Timing timing, boolean isOperator) {
    var call = new HostedCall<>(job, function, resultType, timing);
    UnhostedCalls.check(job, function.getClass(), isOperator);
    FunctionOpener.open(function, call, null);
    return call;
  }

  /** Precedes each call of a function that has an operator of its own. */
  final void begin(KeyState<?> state, Timing ofRecord) {
    current = state;
    job.time = state.time();
    timingNow = ofRecord.behindOperator();
  }

  /** Only {@code results} that take any object suit a function that has side outputs. */
  final void run(Emitter<? super R> results, UserCode.Action call) {
    out = results;
    UserCode.run(call);
    metrics.publish();
  }

  /** What a map makes of a record. Only {@link #keeps} and {@link #checkedResult} may take that. */
  final <T> Object map(MapFunction<T, R> map, T record) {
    R result = get(() -> map.map(record));
    return result != null ? result : new NullResult(this);
  }

  @SuppressWarnings("unchecked")
  final boolean keeps(FilterFunction<R> filter, Object result) {
    boolean kept =
        get(() -> filter.filter(result instanceof NullResult ? null : shown((R) result)));
    if (kept) {
      checkedResult(result);
    }
    return kept;
  }

  /** A filter needs a copy only so that each row has its type's names. */
  private R shown(R record) {
    return resultType.sharing.hasRows ? job.formOf(resultType).copy(record) : record;
  }

  static Object checkedResult(Object result) {
    if (result instanceof NullResult(HostedCall<?> map)) {
      throw map.refusalOfNull();
    }
    return result;
  }

  private <X> X get(Callable<X> call) {
    X result = UserCode.get(call);
    metrics.publish();
    return result;
  }

  @Override
  public final void collect(R record) {
    out.emit(checked(record));
  }

  @SuppressWarnings("unchecked")
  final <X> void output(OutputTag<X> tag, X record) {
    ((Emitter<Object>) out).emit(new Tagged(tag.getId(), checked(record)));
  }

  private <X> X checked(@Nullable X record) {
    if (record == null) {
      throw refusalOfNull();
    }
    return record;
  }

  private IllegalArgumentException refusalOfNull() {
    return NotHosted.because(
        "the null record that " + function.getName() + " gave",
        "emit nothing, or put a filter straight after a map");
  }

  @Nullable Long timestamp() {
    return switch (timingNow) {
      case TIMED -> job.time == RecordTimes.NONE ? null : job.time;
      case UNTIMED -> null;
      case UNKNOWN -> throw needsOperator("timestamp() on this stream");
    };
  }

  TimeDomain domain() {
    throw needsKey();
  }

  @Override
  public final long currentProcessingTime() {
    return job.pipeline.clock().millis();
  }

  @Override
  public final long currentWatermark() {
    if (current == null) {
      throw needsOperator("currentWatermark()");
    }
    return current.watermark();
  }

  @Override
  public void registerEventTimeTimer(long time) {
    throw needsKey();
  }

  @Override
  public void registerProcessingTimeTimer(long time) {
    throw needsKey();
  }

  @Override
  public void deleteEventTimeTimer(long time) {
    throw needsKey();
  }

  @Override
  public void deleteProcessingTimeTimer(long time) {
    throw needsKey();
  }

  private UnsupportedOperationException needsKey() {
    return new UnsupportedOperationException(
        function.getName() + " has timers, so it must come straight after keyBy");
  }

  private IllegalArgumentException needsOperator(String what) {
    return NotHosted.because(
        "%s, as in %s".formatted(what, function.getName()), UnhostedCalls.NAME_IT);
  }

  @Override
  public final void close() {}
}
