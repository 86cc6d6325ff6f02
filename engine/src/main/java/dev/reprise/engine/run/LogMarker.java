package dev.reprise.engine.run;

import dev.reprise.engine.buffer.ChunkPool;
import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.log.Mark;
import dev.reprise.engine.log.SegmentNotes;
import dev.reprise.engine.recorder.LogWriter;
import dev.reprise.engine.task.Task;
import java.util.Arrays;

/** Divides one log into segments of about a block each. */
final class LogMarker {
  private final LogWriter log;
  private final Task task;
  private final Shipper shipper;
  private final SegmentNotes notes;
  private final long[] received;
  private long events;
  private long nextMarkAt;

  /** Starts the first segment, after the log's header. */
  LogMarker(LogWriter log, Task task, Shipper shipper, int channels) {
    this.log = log;
    this.task = task;
    this.shipper = shipper;
    this.notes = new SegmentNotes(task.outbox().routes().size());
    this.received = new long[channels];
    task.outbox().takeNotes(notes);
    mark();
  }

  /** Follows each cause into the log, after its effects. */
  void logged(LogEntry.Cause cause) {
    if (cause instanceof LogEntry.Input input) {
      received[input.channel()] += task.outbox().events() - events;
    }
    events = task.outbox().events();
    if (log.length() >= nextMarkAt || notes.full()) {
      endSegment();
    }
  }

  /** Must also come just before the trailer. */
  void endSegment() {
    shipper.settle();
    log.append(notes.anchors());
    log.addFilter(notes.endSegment());
    mark();
  }

  private void mark() {
    log.mark(
        new Mark(
            log.length(),
            events,
            task.watermark(),
            task.emittedWatermark(),
            Arrays.stream(received).boxed().toList(),
            shipper.sent()));
    nextMarkAt = log.length() + ChunkPool.CHUNK_BYTES;
  }
}
