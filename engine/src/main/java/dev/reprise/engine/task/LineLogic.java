package dev.reprise.engine.task;

import dev.reprise.api.Emitter;
import dev.reprise.engine.bytes.ByteReader;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.json.LineReader;
import org.jspecify.annotations.Nullable;

/** Decodes a line, gives it its event time, and emits it. */
record LineLogic<T>(
    LineReader<T> reader, Logic.@Nullable EventTime<T> eventTime, Outbox outbox, Emitter<T> out)
    implements SourceTask.LineHandler {
  @Override
  public long handle(ByteReader line) {
    T record = reader.read(line);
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
      watermark = time - eventTime.lagMillis();
    }
    out.emit(record);
    return watermark;
  }
}
