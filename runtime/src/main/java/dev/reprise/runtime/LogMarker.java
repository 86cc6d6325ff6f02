package dev.reprise.runtime;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Mark;
import dev.reprise.capture.log.SegmentFilter;
import dev.reprise.capture.log.SegmentNotes;
import dev.reprise.capture.recorder.LogWriter;
import dev.reprise.engine.task.Task;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Divides one log into segments of about a block each. Like compression, their filters are left out
 * while the pipeline is behind, when they would delay its records.
 */
final class LogMarker {
  private final LogWriter log;
  private final Task task;
  private final Shipper shipper;
  private final BooleanSupplier behind;
  private final long[] received;
  private final boolean noted;
  private @Nullable SegmentNotes notes;
  private long segments;
  private long filters;
  private long events;
  private long nextMarkAt;

  /**
   * Starts the first segment, after the log's header. Without {@code noted} there are only marks.
   */
  LogMarker(
      LogWriter log,
      Task task,
      int index,
      Shipper shipper,
      int channels,
      boolean noted,
      BooleanSupplier behind) {
    this.noted = noted;
    this.log = log;
    this.task = task;
    // Some task of a wide operator anchors from the start. Otherwise the JIT would first meet
    // anchors after it had compiled every handler without them.
    this.segments = index;
    this.shipper = shipper;
    this.behind = behind;
    this.received = new long[channels];
    mark();
    beginSegment();
  }

  /** Follows each cause into the log, after its effects. */
  void logged(LogEntry.Cause cause) {
    if (cause instanceof LogEntry.Input input) {
      received[input.channel()] += task.outbox().events() - events;
    }
    events = task.outbox().events();
    if (log.length() >= nextMarkAt || (notes != null && notes.full())) {
      endSegment();
      beginSegment();
    }
  }

  private void beginSegment() {
    boolean filtered = !behind.getAsBoolean();
    boolean anchored = ++segments % SegmentNotes.ANCHOR_PERIOD == 0;
    int routes = task.outbox().routes().size();
    notes =
        noted && (filtered || anchored)
            ? new SegmentNotes(routes, filtered, anchored ? segments : 0)
            : null;
    task.outbox().trace().takeNotes(notes);
    nextMarkAt = log.length() + ChunkPool.CHUNK_BYTES;
  }

  /** Must also come just before the trailer. */
  void endSegment() {
    shipper.settle();
    if (notes != null) {
      log.append(notes.anchors());
      SegmentFilter filter = notes.filter();
      if (filter != null) {
        log.addFilter(filter);
        filters++;
      }
    }
    mark();
  }

  private void mark() {
    log.mark(
        new Mark(
            log.length(),
            filters,
            events,
            task.watermark(),
            task.emittedWatermark(),
            Arrays.stream(received).boxed().toList(),
            shipper.sent()));
  }
}
