package dev.reprise.runtime;

import dev.reprise.capture.buffer.ChunkPool;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.Mark;
import dev.reprise.capture.log.SegmentNotes;
import dev.reprise.capture.recorder.LogWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.engine.task.Task;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Divides one log into segments: of a block, or with a filter until that fills, up to two blocks.
 */
final class LogMarker {
  /**
   * A busy key is fetched from an anchor on, with about so many bytes of logs and output at most.
   */
  private static final long BYTES_BETWEEN_ANCHORS = 4 << 20;

  /** A guess at what reading one record from its consumer's log takes. */
  private static final long BYTES_A_RECORD = 32;

  private final LogWriter log;
  private final Task task;
  private final Shipper shipper;

  private final long[] received;
  private final @Nullable SegmentNotes notes;
  private long bytesToRead;
  private long nextAnchorsAt;
  private long filters;
  private long events;
  private long segmentStart;

  /**
   * Starts the first segment, after the log's header. Without {@code noted} there are only marks.
   */
  LogMarker(LogWriter log, Task task, int index, Shipper shipper, int channels, boolean noted) {
    this.notes = noted ? new SegmentNotes(task.outbox().routes()) : null;
    this.log = log;
    this.task = task;
    // Some task of a wide operator anchors from the start. Otherwise the JIT would first meet
    // anchors after it had compiled every handler without them.
    this.nextAnchorsAt = (index % 4) * BYTES_BETWEEN_ANCHORS / 4;
    this.shipper = shipper;

    this.received = new long[channels];

    mark();
    beginSegment();
  }

  /** Follows each cause into the log, after its result. */
  void logged(LogEntry.Cause cause) {
    if (cause instanceof LogEntry.Input input) {
      received[input.channel()] += task.outbox().events() - events;
    }
    events = task.outbox().events();
    long length = log.length() - segmentStart;
    if (notes == null
        ? length >= ChunkPool.CHUNK_BYTES
        : length >= 2 * ChunkPool.CHUNK_BYTES || notes.full(length)) {
      endSegment();
      beginSegment();
    }
  }

  /** Follows such an entry into the log. */
  void held(LogEntry.Held held) {
    Bytes records = held.records();
    for (var all = new Records().reset(records.array(), records.from(), records.to());
        all.next(); ) {
      received[held.channel()]++;
    }
  }

  private void beginSegment() {

    boolean anchored = filters > 0 && bytesToRead >= nextAnchorsAt;
    nextAnchorsAt = anchored ? bytesToRead + BYTES_BETWEEN_ANCHORS : nextAnchorsAt;
    if (notes != null) {
      notes.begin(anchored ? filters : 0);
      task.outbox().trace().takeNotes(notes);
    }
    segmentStart = log.length();
  }

  /** Must also come just before the trailer. */
  void endSegment() {
    shipper.settle();
    if (notes != null) {
      log.append(notes.anchors());
      log.addFilter(notes.takeFilter());
      filters++;
    }
    mark();
  }

  private void mark() {
    List<Mark.Sent> sent = shipper.sent();
    bytesToRead = log.length();
    for (Mark.Sent route : sent) {
      bytesToRead += route.bytes() > 0 ? route.bytes() : route.records() * BYTES_A_RECORD;
    }
    log.mark(
        new Mark(
            log.length(),
            filters,
            events,
            task.recordedWatermark(),
            task.emittedWatermark(),
            Arrays.stream(received).boxed().toList(),
            sent));
  }
}
