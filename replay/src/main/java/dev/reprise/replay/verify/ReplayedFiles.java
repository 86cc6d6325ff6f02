package dev.reprise.replay.verify;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.SetAside;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.bundle.Step;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Gives a replayed source the lines that its own reader would. A replay compares event with event,
 * so each step must keep its count of lines.
 */
final class ReplayedFiles {
  private final Map<String, Reframing> files = new HashMap<>();
  final InexactLines inexact = new InexactLines();

  Step reframed(Player player, Step step) throws IOException, CannotVerify {
    Plan.Operator was = player.production.operator();
    Plan.Operator is = player.replay.operator();
    if (!(step.cause() instanceof LogEntry.Lines read)
        || read.lines().length() == 0
        || !isFromAFile(player.opening.header(), read.lines())
        || !Reframing.isNeeded(was, is)) {
      return step;
    }
    long lastEvent = step.number(Math.max(0, step.events() - 1));
    inexact.begin(was, read);
    inexact.note(was, is, read, read.firstLine() + lastEvent - step.firstEvent());
    if (step.numbers().isEmpty()) {
      return step.causedBy(cut(was, is, read));
    }
    // Lines may be missing between these, so no row may reach from one to the next.
    var lines = new ByteWriter();
    Bytes context = Bytes.EMPTY;
    List<Bytes> each = SourceLines.split(read.lines());
    for (int i = 0; i < each.size(); i++) {
      long number = read.firstLine() + step.number(i) - step.firstEvent();
      LogEntry.Lines one =
          cut(was, is, read.part(each.get(i).from(), number, each.get(i), new int[] {i}));
      lines.write(one.lines().toArray());
      context = one.context();
    }
    return step.causedBy(
        new LogEntry.Lines(
            read.partition(),
            read.name(),
            read.offset(),
            read.firstLine(),
            read.then(),
            context,
            Bytes.of(lines)));
  }

  private LogEntry.Lines cut(Plan.Operator was, Plan.Operator is, LogEntry.Lines read)
      throws IOException, CannotVerify {
    String name = read.nameIn(was);
    Reframing file = files.get(name);
    if (file == null || read.firstLine() == 1 || read.context().length() > 0) {
      file = Reframing.ofExcerpt(is, name, read);
      files.put(name, file);
    }
    LogEntry.Lines own = file.cut(read, was.encoding() != null);
    file.checkWhole();
    Bytes all = own.lines();
    Bytes kept = Reframing.first(SourceLines.split(read.lines()).size(), all);
    var rest = new Bytes(all.array(), kept.to(), all.to());
    if (new SourceLines(rest).skip(Long.MAX_VALUE) < rest.length()) {
      throw file.refusal("one of the bundle's rows would be several. Use `try`");
    }
    return own.with(own.firstLine(), kept);
  }

  /** A log up to release 0.4.0 does not say, but no line of a file has an offset. */
  private static boolean isFromAFile(LogHeader header, Bytes lines) {
    String folders = header.environment().get(LogHeader.INPUT_FOLDERS);
    return folders != null
        ? List.of(folders.split(",", -1)).contains(header.operator())
        : !SetAside.Found.read(0, new ByteReader().reset(lines.array(), lines.from(), lines.to()))
            .isOffset();
  }
}
