package dev.reprise.client;

import dev.reprise.capture.log.CrashEvidence;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogReader;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.formats.SetAside;
import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Crash;
import dev.reprise.store.manifest.History;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Map;

/** The record of input at which a pipeline keeps failing. */
record StuckRecord(Crash crash, String mark) {
  static StuckRecord of(Store store, History history) throws IOException {
    String name = history.version().submission().name();
    Crash crash = history.crashes().isEmpty() ? null : history.crashes().getLast();
    if (crash == null
        || crash.evidence() == null
        || crash.isOver(history.lastEpoch())
        || crash.attempt() <= history.replacedAttempt()) {
      throw new IllegalArgumentException(name + " is not stuck at a record; see `reprise status`");
    }
    var evidence = CrashEvidence.decode(Checked.read(store, crash.evidence()));
    if (!(new LogReader(new ByteArrayInputStream(evidence.cause())).next()
        instanceof LogEntry.Lines line)) {
      throw new IllegalArgumentException(
          "%s fails in %s, past its source, so no record of input can be set aside. Fix the code, and `reprise upgrade`"
              .formatted(name, crash.operator()));
    }
    String partition =
        line.nameIn(history.version(crash.attempt()).plan().operator(crash.operator()));
    var found = SetAside.Found.read(line.firstLine(), new ByteReader(line.lines().toArray()));
    return new StuckRecord(crash, found.mark(partition));
  }

  /** The parameter that sets it aside, along with those that were before. */
  Map<String, String> parameter(Map<String, String> parameters) {
    String key = SetAside.parameter(crash.operator());
    return Map.of(key, parameters.getOrDefault(key, "") + mark + "\n");
  }
}
