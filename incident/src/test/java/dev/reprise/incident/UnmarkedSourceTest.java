package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.capture.log.LogEncoder;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogIndex;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.sample.EveryOperator;
import dev.reprise.replay.stored.Archive;
import dev.reprise.replay.stored.Capture;
import dev.reprise.replay.stored.SliceReader;
import dev.reprise.store.Checked;
import dev.reprise.store.Extent;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Release 0.1.0 wrote no marks in the log of a source without a sink. */
class UnmarkedSourceTest {
  @Test
  void eventsAndTheirOutputsAreFoundAsInAMarkedLog(@TempDir Path dir) throws Exception {
    try (var run = new Recording(dir, 1, EveryOperator.class).start(1, Set.of("in", "judge"))) {
      run.feed(9000, 500).commit().stop();
      Capture marked = Archive.open(run.store, Recording.NAME).capture(1, "in");
      Plan.Task source = marked.plan().tasks("in").getFirst();
      var expected = new SliceReader(marked, source);
      var actual = new SliceReader(withoutMarks(marked, source), source);

      for (long event = 0; event < 9000; event += 997) {
        assertThat(withEvents(actual.ofEvent(event)))
            .hasSize(1)
            .isEqualTo(withEvents(expected.ofEvent(event)));
      }
    }
  }

  private static List<Step> withEvents(SliceReader.Segment segment) throws IOException {
    return segment.steps().stream().filter(step -> step.events() > 0).toList();
  }

  /** Stores the log as that release did: without marks, and with entries that each stand alone. */
  private static Capture withoutMarks(Capture capture, Plan.Task task) throws IOException {
    TaskLog log = capture.log(task);
    var bytes = new ByteWriter();
    var encoder = new LogEncoder(bytes::write);
    var entries = new LogReader(new StoredLog(capture.store(), log));
    for (LogEntry entry; (entry = entries.next()) != null; encoder.restart()) {
      encoder.append(entry);
    }
    capture.store().put("log", ByteBuffer.wrap(bytes.toArray()));
    var stored = new Extent("log", 0, bytes.size(), Checked.crc32c(bytes.toArray()));
    var block = new LogIndex.Block(stored, LogIndex.Kind.PLAIN, bytes.size());
    byte[] index = new LogIndex(List.of(block), Bytes.EMPTY).encode();
    capture.store().put("index", ByteBuffer.wrap(index));
    var logs = new ArrayList<>(capture.logs());
    logs.set(
        logs.indexOf(log),
        new TaskLog(
            log.operator(),
            log.task(),
            new Extent("index", 0, index.length, Checked.crc32c(index)),
            log.rawBytes()));
    return new Capture(
        capture.store(),
        capture.epoch(),
        capture.version(),
        logs,
        capture.startingPlan(),
        capture.starting(),
        capture.closing());
  }
}
