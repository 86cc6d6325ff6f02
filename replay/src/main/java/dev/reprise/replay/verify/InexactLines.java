package dev.reprise.replay.verify;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Step;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The recorded lines that may lack a byte order mark or a carriage return, which code with another
 * format would have been given. Decoders pass over those bytes, but a dead letter publishes them.
 */
public final class InexactLines {
  private record File(String source, String name) {}

  private record LineRange(long first, long last) {}

  private final Map<File, LineRange> inexact = new ConcurrentHashMap<>();

  /** Forgets an earlier file of the same name, if this read begins one. */
  public void begin(Plan.Operator was, LogEntry.Lines read) {
    if (read.firstLine() == 1) {
      inexact.remove(new File(was.name(), read.nameIn(was)));
    }
  }

  /**
   * Notes a read that is cut again, and that ends with {@code lastLine}. Only the reader of JSON
   * keeps carriage returns, and only that of text drops the mark.
   */
  public void note(Plan.Operator was, Plan.Operator is, LogEntry.Lines read, long lastLine) {
    if (read.lines().length() == 0 || read.returns() != null || was.encoding() == null) {
      return;
    }
    var file = new File(was.name(), read.nameIn(was));
    if (is.encoding() == null) {
      inexact.put(file, new LineRange(read.firstLine(), lastLine));
    } else if (was.encoding() instanceof Encoding.Lines && read.firstLine() == 1) {
      inexact.put(file, new LineRange(1, 1));
    }
  }

  /** Refuses a step in which such a line became a dead letter. */
  public void checkDeadLetters(Plan.Operator was, Player player, Step played) throws CannotVerify {
    if (inexact.isEmpty() || !(played.cause() instanceof LogEntry.Lines read)) {
      return;
    }
    Plan.Task source = player.opening.task();
    var name = new File(was.name(), read.nameIn(was));
    LineRange lines = inexact.get(name);
    Set<Integer> ports = player.dataflow().deadLetterPorts(source.operator().name());
    if (lines == null || ports.isEmpty()) {
      return;
    }
    List<Plan.Route> routes = player.replay.routes();
    long number = read.firstLine();
    for (Event line : played.split(routes)) {
      if (lines.first <= number
          && number <= lines.last
          && line.outputs().stream()
              .anyMatch(it -> ports.contains(routes.get(it.route()).port()))) {
        long epoch = player.opening.header().epoch();
        throw new CannotVerify(
            "in epoch %s this code makes a dead letter of line %s of %s, and an earlier release's capture does not show whether that line has a byte order mark or a carriage return. Start from epoch %s, or read the input again with `reprise fork --from-epoch`"
                .formatted(epoch, number, name.name, epoch + 1));
      }
      number++;
    }
  }
}
