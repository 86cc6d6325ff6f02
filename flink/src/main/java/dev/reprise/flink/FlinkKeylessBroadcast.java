package dev.reprise.flink;

import org.apache.flink.streaming.api.functions.co.BroadcastProcessFunction;

/** As {@link FlinkBroadcastStreams}, for a stream with no key, whose records stay in order. */
public final class FlinkKeylessBroadcast<T, B> {
  private final FlinkStream<T> input;
  private final BroadcastSide<B> broadcast;

  FlinkKeylessBroadcast(FlinkStream<T> input, BroadcastSide<B> broadcast) {
    this.input = input;
    this.broadcast = broadcast;
  }

  /** As {@link FlinkBroadcastStreams#emittingOnBroadcast}. */
  public FlinkKeylessBroadcast<T, B> emittingOnBroadcast() {
    return new FlinkKeylessBroadcast<>(input, broadcast.emitting());
  }

  public <R> FlinkStream<R> process(
      String name, FlinkType<R> resultType, BroadcastProcessFunction<T, B, R> function) {
    HostedCall<R> call = HostedCall.open(input.job, function, resultType, input.timing, true);
    var shared = new SharedMaps(call.job, name, function, _ -> false);
    var changing = ProcessContexts.changing(function, call, shared);
    var reading = ProcessContexts.reading(function, call, shared);
    return broadcast.add(
        name,
        call,
        shared,
        record -> function.processBroadcastElement(record, changing, call),
        table ->
            input.forward(
                name, call, record -> function.processElement(record, reading, call), table));
  }
}
