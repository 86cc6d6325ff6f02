package dev.reprise.replay.stored;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.Mark;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.replay.bundle.Items;
import dev.reprise.replay.bundle.Step;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Makes the marks of a source's log that 0.1.0 stored without any, by reading it through. */
final class SourceMarks {
  private static final int SEGMENT_BYTES = 256 << 10;

  private SourceMarks() {}

  static List<Mark> read(Capture capture, Plan.Task task) throws IOException {
    var bytes = new StoredLog(capture.store(), capture.log(task));
    var entries = new LogReader(bytes);
    LogHeader header = StepReader.opening(entries, capture, task).header();
    List<Plan.Route> routes = capture.plan().routes(task);
    long[] sent = new long[routes.size()];
    long[] logged = new long[routes.size()];
    long events = 0;
    long watermark = header.emittedWatermark();
    List<Mark> marks = new ArrayList<>(List.of(mark(bytes.position(), 0, watermark, sent)));
    for (LogEntry entry; (entry = entries.next()) != null; ) {
      if (entry instanceof LogEntry.Cause cause) {
        Step step = StepReader.step(events, cause, entries.next(), sent);
        events += step.events();
        watermark = step.effects().watermark();
      } else if (entry instanceof LogEntry.Output output) {
        logged[output.route()] += new Items(output.records(), false).skip(Long.MAX_VALUE);
      }
      // Outputs that the log holds itself must be in their causes' segment.
      if (bytes.position() - marks.getLast().offset() >= SEGMENT_BYTES
          && IntStream.range(0, sent.length)
              .allMatch(it ->
                  header.captured().contains(routes.get(it).target()) || logged[it] == sent[it])) {
        marks.add(mark(bytes.position(), events, watermark, sent));
      }
    }
    marks.add(mark(bytes.position(), events, watermark, sent));
    return marks;
  }

  private static Mark mark(long offset, long events, long watermark, long[] sent) {
    var routes = Arrays.stream(sent).mapToObj(records -> new Mark.Sent(records, 0, 0)).toList();
    return new Mark(offset, 0, events, watermark, watermark, List.of(), routes);
  }
}
