package dev.reprise.engine.task;

import dev.reprise.api.Emitter;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.json.LineReader;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.Outbox;
import dev.reprise.formats.decoding.RecordLines;
import org.jspecify.annotations.Nullable;

/** Decodes a line, gives it its event time, and emits it. */
final class LineLogic<T> implements SourceTask.LineHandler {
  /** Reads a plain line. For JSON it is the generated parser alone. */
  private final LineReader<T> reader;

  private final LineReader<T> wrapped;
  private final Logic.@Nullable EventTime<T> eventTime;
  private final long watermarkDelay;
  private final Outbox outbox;
  private final Emitter<T> out;

  LineLogic(
      LineReader<T> reader,
      LineReader<T> wrapped,
      Logic.@Nullable EventTime<T> eventTime,
      long watermarkDelay,
      Outbox outbox,
      Emitter<T> out) {
    this.reader = reader;
    this.wrapped = wrapped;
    this.eventTime = eventTime;
    this.watermarkDelay = watermarkDelay;
    this.outbox = outbox;
    this.out = out;
  }

  @Override
  public long handle(ByteReader line) {
    boolean isWrapped = RecordLines.mayBeWrapped(line.array()[line.position()]);
    return emit(isWrapped ? wrapped.read(line) : reader.read(line));
  }

  private long emit(@Nullable T record) {
    if (record == null) {
      return Long.MIN_VALUE;
    }
    long watermark = Long.MIN_VALUE;
    if (eventTime != null) {
      long time = eventTime.timeMillis().applyAsLong(record);
      if (time > Logic.MAX_TIME || time < -Logic.MAX_TIME) {
        throw new IllegalArgumentException(
            "the event time " + time + " is out of range; give it in epoch milliseconds");
      }
      outbox.time(time);
      watermark = time - watermarkDelay;
    }
    out.emit(record);
    return watermark;
  }
}
