package dev.reprise.history.flow;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.decoding.RecordLines;
import dev.reprise.formats.framing.Framing;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.bundle.Step;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Cuts a folder's recorded lines again, for code that reads them as CSV where production did not,
 * or that disagrees with it on whether files have a header. Each line keeps its number.
 */
final class Recutting {
  private record File(String source, int partition) {}

  /** These outlive the tasks, since a file's header is only in the epoch that began it. */
  private final Map<File, Framing> framings = new ConcurrentHashMap<>();

  /** Whether the code would not have been given the lines that production was. */
  static boolean isNeeded(Plan.Operator was, Plan.Operator is) {
    return !framing(was).equals(framing(is))
        || (is.encoding() instanceof Encoding.Csv
            && (!(was.encoding() instanceof Encoding.Csv) || hasHeader(was) != hasHeader(is)));
  }

  private static Class<?> framing(Plan.Operator source) {
    Encoding encoding = source.encoding();
    return Framing.of(encoding == null ? new Encoding.Lines() : encoding).getClass();
  }

  private static boolean hasHeader(Plan.Operator source) {
    return source.encoding() instanceof Encoding.Csv csv && csv.header() != null;
  }

  /** A step with the lines and the header that the code's own reader would have given. */
  Step apply(Plan.Operator was, Plan.Operator is, Step step) throws IOException, CannotVerify {
    if (!(step.cause() instanceof LogEntry.Lines chunk) || chunk.lines().length() == 0) {
      return step;
    }
    if (!(is.encoding() instanceof Encoding.Csv csv) || !framing(was).equals(framing(is))) {
      throw refusal(is, "only production's records were recorded");
    }
    var file = new File(is.name(), chunk.partition());
    if (chunk.firstLine() == 1 || !hasHeader(is)) {
      framings.put(file, Framing.of(csv));
    }
    Framing framing = framings.get(file);
    if (framing == null) {
      throw refusal(
          is, "the header of one was read before these epochs; start from an earlier one");
    }
    boolean wholeRows =
        was.encoding() instanceof Encoding.Csv || chunk.then() == LogEntry.Lines.Then.ENDED;
    Bytes lines = cut(is, framing, chunk.lines(), wholeRows);
    var own =
        new LogEntry.Lines(
            chunk.partition(),
            chunk.name(),
            chunk.offset(),
            chunk.firstLine(),
            chunk.then(),
            Bytes.of(framing.context()),
            lines);
    return new Step(
        step.firstEvent(), step.events(), step.numbers(), own, step.result(), step.outputs());
  }

  /** A line that production's reader wrapped is a whole record, and stays as it is. */
  private static Bytes cut(Plan.Operator source, Framing framing, Bytes lines, boolean wholeRows)
      throws IOException, CannotVerify {
    var out = new ByteWriter();
    byte[] array = lines.array();
    for (int from = lines.from(), to; from < lines.to(); from = to) {
      boolean wrapped = RecordLines.mayBeWrapped(array[from]);
      to = from + 1;
      while (to < lines.to()
          && !(array[to - 1] == '\n' && (wrapped || RecordLines.mayBeWrapped(array[to])))) {
        to++;
      }
      boolean pastHeader = !hasHeader(source) || framing.context().length > 0;
      if (wrapped && !pastHeader) {
        throw refusal(source, "the header of one was not recorded as plain text");
      } else if (wrapped) {
        out.write(array, from, to - from);
        continue;
      }
      boolean last = wholeRows || array[to - 1] != '\n';
      var text = new Bytes(array, from, to);
      framing.readHeader(text, last);
      long offset = pastHeader ? Integer.MAX_VALUE : 0;
      if (framing.cut(text, offset, last, Integer.MAX_VALUE, out) < text.length()) {
        throw refusal(source, "production's read ended inside a row's quotes");
      }
    }
    return Bytes.of(out);
  }

  private static CannotVerify refusal(Plan.Operator source, String why) {
    return new CannotVerify(
        "the files of %s would be cut into records in another way, and %s"
            .formatted(source.name(), why));
  }
}
