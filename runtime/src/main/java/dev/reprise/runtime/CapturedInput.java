package dev.reprise.runtime;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.connect.source.SampleSource;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;

/** Gathers some of what a source has read from its newest captures. */
final class CapturedInput {
  private static final int MOST_LOGS = 8;

  private final List<LogEntry.Lines> reads = new ArrayList<>();
  private long room;
  private int logs;

  private CapturedInput(long bytes) {
    room = bytes;
  }

  /** Up to about so many bytes, and nothing if the source has no capture. */
  static SampleSource of(Store store, History history, String source, long bytes)
      throws IOException {
    var manifest = new Manifest(store, history.version().submission().name());
    var input = new CapturedInput(bytes);
    List<Epoch> newest =
        history.epochs().reversed().stream()
            .filter(it -> it.status() == Epoch.Status.LISTED && it.operators().contains(source))
            .limit(MOST_LOGS)
            .toList();
    for (Epoch epoch : newest) {
      try {
        for (TaskLog log :
            input.wantsMore() ? manifest.capture(epoch).logs() : List.<TaskLog>of()) {
          if (log.operator().equals(source) && input.wantsMore()) {
            input.read(new LogReader(new StoredLog(store, log, 2)));
          }
        }
      } catch (NoSuchFileException _) {
        break; // It has just expired, and so have the older ones.
      }
    }
    return new SampleSource(input.reads);
  }

  private boolean wantsMore() {
    return room > 0 && logs < MOST_LOGS;
  }

  private void read(LogReader log) throws IOException {
    logs++;
    for (LogEntry entry; room > 0 && (entry = log.next()) != null; ) {
      if (entry instanceof LogEntry.Lines read && read.lines().length() > 0) {
        reads.add(read);
        room -= read.lines().length();
      }
    }
  }
}
