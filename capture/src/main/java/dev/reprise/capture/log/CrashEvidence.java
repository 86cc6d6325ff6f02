package dev.reprise.capture.log;

import dev.reprise.state.Cell;
import dev.reprise.store.Json;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to make a task throw again: the one event, and its key's state before it. It is
 * stored as JSON, and does not depend on the recorder.
 *
 * @param header as of just before the event
 * @param cause one encoded {@link LogEntry.Cause}
 * @param key null for a source
 * @param value null if the key had none
 * @param tables the broadcast tables that the task held; null in evidence from 0.1.0
 * @param exception the name of its class
 * @param event its number in the epoch
 * @param readings what it was told; see {@link OutsideReadings}
 */
@SuppressWarnings("ArrayRecordComponent")
public record CrashEvidence(
    int version,
    LogHeader header,
    byte[] cause,
    byte @Nullable [] key,
    byte @Nullable [] value,
    long wake,
    List<Cell.Part> parts,
    @Nullable List<Cell> tables,
    String exception,
    @Nullable String message,
    long event,
    byte @Nullable [] readings) {
  public static final int VERSION = 1;

  /** The key's state before the event; null for a source. */
  public @Nullable Cell cell() {
    return key == null ? null : new Cell(key, value, wake, parts);
  }

  public static CrashEvidence decode(byte[] json) throws IOException {
    CrashEvidence crash = Json.parse(json, CrashEvidence.class);
    if (crash.version != VERSION) {
      throw new IOException("a crash has format " + crash.version + "; use a later release");
    }
    return crash;
  }
}
