package dev.reprise.runtime.exchange;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.output.Stamps;
import dev.reprise.engine.task.HeldRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * A batch with all that its {@link Inbox} knew as it was polled, so that it is handled in the same
 * way however much later that is.
 *
 * @param stamps empty unless its channel alone held the watermark back
 * @param ordered whether its records are those of one ordered partition
 * @param stamping whether the task's results are stamped from its records on
 */
record PolledBatch(
    Inbox.Arrival arrival, LogEntry.Input input, Stamps stamps, boolean ordered, boolean stamping) {

  /** One that brings a restored record, as if on the first channel. */
  static PolledBatch of(HeldRecord record, boolean stamping) {
    var stamps = new Stamps.Writer();
    stamps.add(record.cursor().time(), record.watermark());
    return of(
        new Batch(record.bytes().toArray(), stamps.take(), record.watermark(), null),
        record.ordered(),
        stamping);
  }

  static PolledBatch of(Batch batch, boolean ordered, boolean stamping) {
    return new PolledBatch(
        new Inbox.Arrival(0, batch, 0),
        new LogEntry.Input(0, batch.watermark(), batch.watermark(), batch.records()),
        batch.stamps(),
        ordered,
        stamping);
  }

  /** Its records from the one at {@code first} on, which follow {@code before} others. */
  List<HeldRecord> records(int first, int before, long watermark) {
    List<HeldRecord> held = new ArrayList<>();
    Bytes bytes = Rows.canonical(input.records());
    var all = new Records().reset(bytes.array(), bytes.from(), bytes.to());
    long reached = watermark;
    for (int row = 0; all.next(); row++) {
      if (row >= first) {
        if (!stamps.isEmpty()) {
          reached = Math.max(reached, Math.min(stamps.of(row, all.time()), lastWatermark()));
        }
        held.add(
            new HeldRecord(
                before + held.size(),
                reached,
                ordered,
                new Bytes(all.array(), all.start(), all.end())));
      }
    }
    return held;
  }

  /** The real watermark after its records. */
  long lastWatermark() {
    return EndOfInput.last(input.watermark());
  }

  /** About what its records take in a snapshot. */
  long storedBytes() {
    return records(0, 0, Long.MIN_VALUE).stream()
        .mapToLong(it -> it.bytes().length() + HeldRecord.OVERHEAD_BYTES)
        .sum();
  }
}
