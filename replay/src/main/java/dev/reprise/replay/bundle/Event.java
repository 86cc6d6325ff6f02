package dev.reprise.replay.bundle;

import dev.reprise.capture.log.Fingerprint;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import java.util.List;

/**
 * One line, record or timer, and what it did.
 *
 * @param number how many events the task had handled before it in the epoch
 * @param input the line, the keyed record, or the timer as a record without a value
 * @param outputs in order, with one record or line in each
 * @param state what is known of the state that it left
 */
public record Event(
    long number, Kind kind, Bytes input, List<LogEntry.Output> outputs, Fingerprint state) {

  public enum Kind {
    LINE,
    RECORD,
    TIMER
  }

  /** Empty for a line. */
  public Bytes key() {
    return kind == Kind.LINE ? Bytes.EMPTY : key(first(input));
  }

  /** The key of the record that a cursor stands on. */
  public static Bytes key(Records record) {
    return new Bytes(record.array(), record.keyOffset(), record.keyOffset() + record.keyLength());
  }

  /** A cursor that stands on the first of some keyed records. */
  public static Records first(Bytes records) {
    Records cursor = new Records().reset(records.array(), records.from(), records.to());
    cursor.next();
    return cursor;
  }

  /** The value of the record that a cursor stands on. */
  public static Bytes value(Records record) {
    return new Bytes(record.array(), record.valueOffset(), record.end());
  }

  /** Encodes one keyed record. */
  public static Bytes record(Bytes key, long time, byte[] value) {
    var out = new ByteWriter();
    int valueOffset = Records.begin(out, key.array(), key.from(), key.length(), time);
    out.write(value);
    Records.finish(out, valueOffset);
    return Bytes.of(out);
  }

  /** The one event of a crash's step, which never ended. */
  public static Event unfinished(Step step) {
    Bytes input = new ItemCursor(step.inputs(), step.kind() == Kind.LINE).next();
    return new Event(step.firstEvent(), step.kind(), input, List.of(), Fingerprint.NONE);
  }
}
