package dev.reprise.replay.stored;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.LogReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.bundle.ItemCursor;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads from a task's log the records that it was sent in that epoch, whether it handled them or
 * held them. Those that it carried into the epoch are left out.
 */
public final class SentRecords {
  /** The next records on a channel, which may be none. */
  public record Piece(int channel, Bytes records) {}

  private final LogReader log;
  private final Map<Integer, Long> carried = new HashMap<>();

  /** The log must stand at its start. */
  public SentRecords(LogReader log) {
    this.log = log;
  }

  /** Null at the end of the log. */
  public @Nullable Piece next() throws IOException {
    for (LogEntry entry; (entry = log.next()) != null; ) {
      switch (entry) {
        case LogEntry.Header(LogHeader header) -> carried.putAll(header.carried());
        case LogEntry.Input it -> {
          return piece(it.channel(), it.records());
        }
        case LogEntry.Held it -> {
          return piece(it.channel(), it.records());
        }
        default -> {}
      }
    }
    return null;
  }

  private Piece piece(int channel, Bytes records) {
    long left = carried.getOrDefault(channel, 0L);
    if (left == 0) {
      return new Piece(channel, records);
    }
    var items = new ItemCursor(records, false);
    carried.put(channel, left - items.skip(left));
    return new Piece(channel, new Bytes(records.array(), items.position(), records.to()));
  }
}
