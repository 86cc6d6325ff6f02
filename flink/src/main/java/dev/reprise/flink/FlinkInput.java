package dev.reprise.flink;

import dev.reprise.api.Converter;
import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.api.Input;
import dev.reprise.api.Message;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StoredAs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.apache.flink.api.common.eventtime.TimestampAssigner;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.FilterFunction;
import org.apache.flink.api.common.functions.FlatMapFunction;
import org.apache.flink.api.common.functions.MapFunction;
import org.jspecify.annotations.Nullable;

/**
 * A source that has yet to say what time its records have. Its functions run as part of decoding,
 * so that a time can be taken from their results. Each may give at most one record for a message.
 */
public final class FlinkInput<T> {
  /** Makes a message's record, as {@link HostedCall#map} gives one, or null to pass over it. */
  interface Decoder {
    @Nullable Object decode(Message message, @Nullable Object value) throws Exception;
  }

  /** What is done with the values that the format gives. */
  private enum Way {
    /** They are the records. */
    DIRECT,
    /** The decoder takes each with its message. */
    WITH_MESSAGE,
    /** The decoder takes their bytes, in the format's place, so what it throws is a bad record. */
    AS_FORMAT
  }

  private record Origin(
      FlinkJob job,
      String name,
      Class<Object> valueType,
      Format<Object> format,
      Way way,
      UnaryOperator<Input<Object>> options) {
    Origin with(UnaryOperator<Input<Object>> option) {
      return new Origin(
          job, name, valueType, format, way, input -> option.apply(options.apply(input)));
    }

    Origin decoding() {
      return way != Way.DIRECT
          ? this
          : new Origin(job, name, valueType, format, Way.WITH_MESSAGE, options);
    }
  }

  private static final Message NO_MESSAGE = Message.of(new byte[0]);

  /** The source's record, if its type is stored as text. Only tools turn it into that. */
  @StoredAs(Decoded.AsText.class)
  private record Decoded(Object record) {
    static final class AsText implements Converter<Decoded, String> {
      @Override
      public String toStored(Decoded value) {
        return value.record instanceof StoredForm.Text it
            ? it.text()
            : ObjectTextWriter.textOf(value.record, Sharing.of(value.record.getClass()));
      }

      @Override
      public Decoded fromStored(String text) {
        return new Decoded(new StoredForm.Text(text));
      }
    }
  }

  private final Origin origin;
  private final FlinkType<T> type;
  private final Decoder decoder;

  /** That of the message that was last decoded, whose record is given its time next. */
  private long messageTime = TimestampAssigner.NO_TIMESTAMP;

  private FlinkInput(Origin origin, FlinkType<T> type, Decoder decoder) {
    this.origin = origin;
    this.type = type;
    this.decoder = decoder;
  }

  @SuppressWarnings("unchecked")
  static <T> FlinkInput<T> of(
      FlinkJob job, String name, FlinkType<T> type, Format<? super T> format) {
    Way way = Way.DIRECT;
    Decoder decoder = (_, value) -> value;
    if (format instanceof Format.Custom<? super T> custom) {
      way = Way.AS_FORMAT;
      decoder =
          custom instanceof SchemaFormat<? super T> schema
              ? (_, value) -> schema.decode((byte[]) value)
              : (_, value) -> value == null ? null : custom.decode((byte[]) value);
    }
    return new FlinkInput<>(
        new Origin(
            job, name, (Class<Object>) type.asClass(), (Format<Object>) format, way, it -> it),
        type,
        decoder);
  }

  /** The decoder is given each value as bytes. */
  @SuppressWarnings("unchecked")
  static <T> FlinkInput<T> ofMessages(
      FlinkJob job, String name, FlinkType<T> type, Decoder decoder) {
    var bytes = (Format<Object>) (Format<?>) SchemaFormat.decoding(it -> it, true);
    return new FlinkInput<>(
        new Origin(
            job, name, (Class<Object>) (Class<?>) byte[].class, bytes, Way.WITH_MESSAGE, it -> it),
        type,
        decoder);
  }

  /** As {@link Input#deadLettersTo}. */
  public FlinkInput<T> deadLettersTo(String output) {
    return new FlinkInput<>(origin.with(input -> input.deadLettersTo(output)), type, decoder);
  }

  /** As {@link Input#allowFutureTimes}. */
  public FlinkInput<T> allowFutureTimes() {
    return new FlinkInput<>(origin.with(Input::allowFutureTimes), type, decoder);
  }

  public <R> FlinkInput<R> map(FlinkType<R> resultType, MapFunction<T, R> function) {
    HostedCall<R> call = open(function, resultType);
    return then(resultType, copied(record -> call.map(function, record)));
  }

  public <R> FlinkInput<R> flatMap(FlinkType<R> resultType, FlatMapFunction<T, R> function) {
    HostedCall<R> call = open(function, resultType);
    return then(
        resultType,
        copied(record -> {
          List<R> results = new ArrayList<>(1);
          call.run(results::add, () -> function.flatMap(record, call));
          return SchemaFormat.only(results, function);
        }));
  }

  public FlinkInput<T> filter(FilterFunction<T> function) {
    HostedCall<T> call = open(function, type);
    return then(type, result -> call.keeps(function, result) ? result : null);
  }

  private <R> HostedCall<R> open(Object function, FlinkType<R> resultType) {
    return HostedCall.open(origin.job, function, resultType, Timing.UNKNOWN, false);
  }

  /** As in Flink, a function may change its record though the one before still holds it. */
  private Function<Object, @Nullable Object> copied(Function<T, @Nullable Object> step) {
    StoredForm<T> form = origin.job.formOf(type);
    boolean mayBeHeld = origin.way != Way.DIRECT && form.isMutable();
    return result -> step.apply(mayBeHeld ? form.copy(recordOf(result)) : recordOf(result));
  }

  @SuppressWarnings("unchecked")
  private T recordOf(Object result) {
    return (T) HostedCall.checkedResult(result);
  }

  /**
   * @param step gives what becomes of a record, or null to pass over it
   */
  private <R> FlinkInput<R> then(FlinkType<R> resultType, Function<Object, @Nullable Object> step) {
    return new FlinkInput<>(
        origin.decoding(),
        resultType,
        (message, value) -> {
          Object result = decoder.decode(message, value);
          return result == null ? null : step.apply(result);
        });
  }

  /** Takes {@code forBoundedOutOfOrderness} or {@code forMonotonousTimestamps}. */
  public FlinkStream<T> assignTimestampsAndWatermarks(WatermarkStrategy<T> strategy) {
    return assignTimestampsAndWatermarks(strategy, WatermarkRules.lagOf(strategy, origin.job));
  }

  /** Takes only the times from the strategy, and has the watermark follow them by {@code lag}. */
  public FlinkStream<T> assignTimestampsAndWatermarks(WatermarkStrategy<T> strategy, Duration lag) {
    TimestampAssigner<T> assigner = WatermarkRules.assignerOf(strategy, origin.job);
    var whole =
        origin.format instanceof Format.Messages
            ? this
            : new FlinkInput<>(origin.decoding(), type, decoder);
    return whole.eventTime(record -> assigner.extractTimestamp(record, whole.messageTime), lag);
  }

  /** As {@link Input#eventTime}. */
  public FlinkStream<T> eventTime(ToLongFunction<? super T> timeMillis, Duration lag) {
    FlinkJob job = origin.job;
    Flow<Object> read =
        input().eventTime(record -> job.time = timeMillis.applyAsLong(unwrap(record)), lag);
    return stream(read, Timing.TIMED);
  }

  /** A context's {@code timestamp()} is then null. */
  public FlinkStream<T> untimed() {
    return stream(input().untimed(), Timing.UNTIMED);
  }

  @SuppressWarnings("unchecked")
  private Input<Object> input() {
    Pipeline pipeline = origin.job.pipeline;
    var read = (Class<Object>) (type.isText ? Decoded.class : type.asClass());
    return origin.options.apply(
        switch (origin.way) {
          case DIRECT -> pipeline.read(origin.name, origin.valueType, origin.format);
          case WITH_MESSAGE ->
              pipeline.read(
                  origin.name,
                  read,
                  Format.messages(
                      origin.valueType,
                      origin.format,
                      (message, value) -> decode(note(message), value)));
          case AS_FORMAT -> {
            boolean lines = ((Format.Custom<?>) origin.format).isLines();
            Format<Object> values =
                SchemaFormat.decoding(bytes -> decode(NO_MESSAGE, bytes), lines);
            yield pipeline.read(
                origin.name, read, Format.messages(read, values, this::orTombstone));
          }
        });
  }

  private @Nullable Object orTombstone(Message message, @Nullable Object record) {
    note(message);
    return record != null ? record : decode(message, null);
  }

  private Message note(Message message) {
    messageTime =
        message.timestamp() == Message.NO_TIMESTAMP
            ? TimestampAssigner.NO_TIMESTAMP
            : message.timestamp();
    return message;
  }

  private @Nullable Object decode(Message message, @Nullable Object value) {
    try {
      Object result = decoder.decode(message, value);
      if (result == null) {
        return null;
      }
      return type.isText ? new Decoded(recordOf(result)) : recordOf(result);
    } catch (Exception e) {
      throw UserCode.unchecked(e);
    }
  }

  @SuppressWarnings("unchecked")
  private T unwrap(Object read) {
    if (!(read instanceof Decoded(Object record))) {
      return (T) read;
    }
    return record instanceof StoredForm.Text ? origin.job.formOf(type).load(record) : (T) record;
  }

  @SuppressWarnings("unchecked")
  private FlinkStream<T> stream(Flow<Object> read, Timing timing) {
    // As mere objects, the records are not copied by way of their text.
    Flow<T> records =
        type.isText ? read.only(Object.class).map(type.carried(), this::unwrap) : (Flow<T>) read;
    return new FlinkStream<>(origin.job, type, records, timing);
  }
}
