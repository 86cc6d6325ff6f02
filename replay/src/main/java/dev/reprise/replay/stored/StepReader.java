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
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One task's log as frames. Its steps have no outputs, whose bytes are stored elsewhere. */
public final class StepReader implements Tape {
  private final StoredLog bytes;
  private final LogReader entries;
  private final Frame.Opening opening;
  private final long[] sent;
  private long events;
  private boolean opened;
  private boolean closed;

  public StepReader(Capture capture, Plan.Task task) throws IOException {
    this.bytes = new StoredLog(capture.store(), capture.log(task));
    this.entries = new LogReader(bytes);
    this.sent = new long[capture.plan().routes(task).size()];
    this.opening = opening(entries, capture, task);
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
    while (!closed) {
      switch (entries.next()) {
        case LogEntry.Cause cause -> {
          Arrays.fill(sent, 0);
          Step step = step(events, cause, entries.next(), sent);
          events += step.events();
          return step;
        }
        case LogEntry.Trailer trailer -> {
          closed = true;
          return new Frame.Closing(trailer, null);
        }
        case LogEntry.Aligned _, LogEntry.Output _, LogEntry.Anchors _ -> {}
        case null -> throw new Malformed("the log of " + opening.task() + " has no trailer");
        default -> throw new Malformed("the log of " + opening.task() + " is out of order");
      }
    }
    return null;
  }

  /** Joins a cause to the entry after it, and adds its outputs on each route to {@code sent}. */
  static Step step(long firstEvent, LogEntry.Cause cause, @Nullable LogEntry next, long[] sent) {
    if (!(next instanceof LogEntry.Effects effects)) {
      throw new Malformed("a log has a cause without its effects");
    }
    return new Step(firstEvent, effects.trace().count(sent), List.of(), cause, effects, List.of());
  }

  /** How many outputs the last step sent on a route. */
  long sent(int route) {
    return sent[route];
  }

  /** How much of the log has been read, before compression. */
  public long position() {
    return bytes.position();
  }
}
