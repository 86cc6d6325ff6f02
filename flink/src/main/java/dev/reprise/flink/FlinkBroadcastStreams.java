package dev.reprise.flink;

import org.apache.flink.streaming.api.functions.co.KeyedBroadcastProcessFunction;

/**
 * A keyed stream and a broadcast one, as Flink's {@code BroadcastConnectedStream}. {@code
 * processBroadcastElement} runs once for each record, in an operator with {@code -changes} after
 * the name. So it reaches {@code processElement} through the broadcast state alone, not through
 * fields.
 */
public final class FlinkBroadcastStreams<K, T, B> {
  private final KeyedInput<K, T> input;
  private final BroadcastSide<B> broadcast;

  FlinkBroadcastStreams(KeyedInput<K, T> input, BroadcastSide<B> broadcast) {
    this.input = input;
    this.broadcast = broadcast;
  }

  /**
   * Lets {@code processBroadcastElement} give results for an untimed stream. That stream then holds
   * back the watermark of what follows, unless it is idle.
   */
  public FlinkBroadcastStreams<K, T, B> emittingOnBroadcast() {
    return new FlinkBroadcastStreams<>(input, broadcast.emitting());
  }

  public <R> FlinkStream<R> process(
      String name, FlinkType<R> resultType, KeyedBroadcastProcessFunction<K, T, B, R> function) {
    KeyedCall<K, R> call = input.open(function, resultType);
    var shared = new SharedMaps(call.job, name, function, call.states::has);
    var changing = ProcessContexts.changing(function, call, shared);
    var reading = ProcessContexts.reading(function, call, shared);
    return broadcast.add(
        name,
        call,
        shared,
        record -> function.processBroadcastElement(record, changing, call),
        table ->
            input
                .reading(table)
                .mixed(
                    name,
                    call,
                    record -> function.processElement(record, reading, call),
                    time -> function.onTimer(time, reading, call)));
  }
}
