package dev.reprise.replay.stored;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.StoredLog;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.store.Damaged;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** One task's log as frames. Its steps have no outputs, whose bytes are stored elsewhere. */
public final class StepReader implements Tape {
  private final StoredLog bytes;
  final LogReader entries;
  private final LogWalker walker;
  private final Frame.Opening opening;

  private boolean opened;
  private boolean closed;

  public StepReader(Capture capture, Plan.Task task) throws IOException {
    this.bytes = new StoredLog(capture.store(), capture.log(task));
    this.entries = new LogReader(bytes);
    this.opening = opening(entries, capture, task);
    Plan plan = capture.plan();
    this.walker =
        new LogWalker(entries, plan.channels(task).size(), plan.routes(task).size(), _ -> {});
  }

  /** Reads a log's first entry, and checks that the log is the one that the manifest says. */
  static Frame.Opening opening(LogReader entries, Capture capture, Plan.Task task)
      throws IOException {
    if (entries.next() instanceof LogEntry.Header(LogHeader header)
        && header.attempt() == capture.epoch().attempt()
        && header.epoch() == capture.epoch().number()
        && header.operator().equals(task.operator().name())
        && header.task() == task.index()) {
      return new Frame.Opening(header, capture.plan());
    }
    throw new Damaged(
        "the log listed for %s in epoch %d is another's".formatted(task, capture.epoch().number()));
  }

  public Frame.Opening opening() {
    return opening;
  }

  @Override
  public @Nullable Frame next() throws IOException {
    if (!opened) {
      opened = true;
      return opening;
    }
    if (closed) {
      return null;
    }
    Step step = walker.next();
    if (step != null) {
      return step;
    }
    if (walker.trailer() == null) {
      throw new Malformed("the log of " + opening.task() + " has no trailer");
    }
    closed = true;
    return new Frame.Closing(walker.trailer(), null);
  }

  /** How many outputs the last step sent on a route. */
  long sent(int route) {
    return walker.sentByStep(route);
  }

  /** How much of the log has been read, before compression. */
  public long position() {
    return bytes.position();
  }
}
