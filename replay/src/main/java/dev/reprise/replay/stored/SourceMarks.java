package dev.reprise.replay.stored;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.Mark;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Makes the marks of a source's log that 0.1.0 stored without any, by reading it through. */
final class SourceMarks {
  private static final int SEGMENT_BYTES = 256 << 10;

  private final StoredLog bytes;
  private final LogWalker walker;
  private final List<EdgePlace> places = new ArrayList<>();
  private final long[] logged;
  private final List<Mark> marks = new ArrayList<>();
  private long watermark;

  private SourceMarks(Capture capture, Plan.Task task) throws IOException {
    this.bytes = new StoredLog(capture.store(), capture.log(task));
    var entries = new LogReader(bytes);
    LogHeader header = StepReader.opening(entries, capture, task).header();
    for (Plan.Route route : capture.plan().routes(task)) {
      places.add(EdgePlace.of(header, places.size(), route));
    }
    this.walker = new LogWalker(entries, 0, places.size(), this::betweenSteps);
    this.logged = new long[places.size()];
    this.watermark = header.emittedWatermark();
  }

  static List<Mark> read(Capture capture, Plan.Task task) throws IOException {
    var source = new SourceMarks(capture, task);
    source.mark();
    for (Step step; (step = source.walker.next()) != null; ) {
      source.watermark = step.result().watermark();
      source.markIfDue();
    }
    source.mark();
    return source.marks;
  }

  private void betweenSteps(LogEntry entry) {
    for (int route = 0; route < logged.length; route++) {
      logged[route] +=
          new ItemCursor(places.get(route).recordsIn(entry), false).skip(Long.MAX_VALUE);
    }
    markIfDue();
  }

  /** Outputs that the log holds itself must be in their causes' segment. */
  private void markIfDue() {
    if (bytes.position() - marks.getLast().offset() >= SEGMENT_BYTES
        && IntStream.range(0, logged.length)
            .allMatch(it ->
                !(places.get(it) instanceof EdgePlace.OwnLog) || logged[it] == walker.sent(it))) {
      mark();
    }
  }

  private void mark() {
    List<Mark.Sent> sent =
        IntStream.range(0, logged.length)
            .mapToObj(it -> new Mark.Sent(walker.sent(it), 0, 0))
            .toList();
    marks.add(
        new Mark(bytes.position(), 0, walker.events(), watermark, watermark, List.of(), sent));
  }
}
