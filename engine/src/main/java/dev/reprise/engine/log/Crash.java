package dev.reprise.engine.log;

import dev.reprise.store.Json;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * All that it takes to make a task throw again: the one event, and its key's state before it. It is
 * stored as JSON, and does not depend on the recorder.
 *
 * @param header as of just before the event
 * @param cause one encoded {@link LogEntry.Cause}
 * @param key null for a source
 * @param value null if the key had none
 * @param exception the name of its class
 */
@SuppressWarnings("ArrayRecordComponent")
public record Crash(
    int version,
    LogHeader header,
    byte[] cause,
    byte @Nullable [] key,
    byte @Nullable [] value,
    long wake,
    String exception,
    @Nullable String message) {
  public static final int VERSION = 1;

  public static Crash decode(byte[] json) throws IOException {
    Crash crash = Json.parse(json, Crash.class);
    if (crash.version != VERSION) {
      throw new IOException("a crash has format " + crash.version + "; use a later release");
    }
    return crash;
  }
}
