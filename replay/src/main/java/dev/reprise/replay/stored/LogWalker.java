package dev.reprise.replay.stored;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogReader;
import dev.reprise.capture.log.Mark;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.replay.bundle.Step;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log's entries as steps, from its header or from a mark on, and keeps the counts that say
 * where each step's inputs and outputs stand. The steps lack their outputs' bytes, which an {@link
 * EdgePlace} finds.
 */
final class LogWalker {
  private final LogReader entries;
  private final Consumer<LogEntry> between;
  private final long[] sent;
  private final long[] sentBefore;
  private final long[] received;
  private long events;
  private long arrival;
  private int channel;
  private LogEntry.@Nullable Trailer trailer;

  /**
   * Starts just after the header.
   *
   * @param between hears the entries that stand between steps
   */
  LogWalker(LogReader entries, int channels, int routes, Consumer<LogEntry> between) {
    this.entries = entries;
    this.between = between;
    this.sent = new long[routes];
    this.sentBefore = new long[routes];
    this.received = new long[channels];
  }

  /** Starts at a mark. */
  LogWalker(LogReader entries, Mark start, Consumer<LogEntry> between) {
    this(entries, start.received().size(), start.sent().size(), between);
    events = start.events();
    for (int route = 0; route < sent.length; route++) {
      sent[route] = start.sent().get(route).records();
    }
    for (int from = 0; from < received.length; from++) {
      received[from] = start.received().get(from);
    }
  }

  /** The next step, or null at the trailer or where the entries end. */
  @Nullable Step next() throws IOException {
    for (LogEntry entry; trailer == null && (entry = entries.next()) != null; ) {
      switch (entry) {
        case LogEntry.Cause cause -> {
          return step(cause);
        }
        case LogEntry.Trailer last -> trailer = last;
        case LogEntry.Aligned _, LogEntry.Output _, LogEntry.Held _, LogEntry.Anchors _ ->
            between.accept(entry);
        case LogEntry.Header _, LogEntry.Result _ -> throw new Malformed("a log is out of order");
      }
    }
    return null;
  }

  private Step step(LogEntry.Cause cause) throws IOException {
    if (!(entries.next() instanceof LogEntry.Result result)) {
      throw new Malformed("a log has a cause without its result");
    }
    System.arraycopy(sent, 0, sentBefore, 0, sent.length);
    var step = new Step(events, result.trace().count(sent), List.of(), cause, result, List.of());
    events += step.events();
    channel = -1;
    arrival = 0;
    if (cause instanceof LogEntry.Input input && step.events() > 0) {
      channel = input.channel();
      if (channel < 0 || channel >= received.length) {
        throw new Malformed("a log has records from a channel that its task lacks");
      }
      arrival = received[channel];
      received[channel] += step.events();
    }
    return step;
  }

  /** Null unless the steps have ended at it. */
  LogEntry.@Nullable Trailer trailer() {
    return trailer;
  }

  /** The epoch's events up to the end of the last step. */
  long events() {
    return events;
  }

  /** The epoch's outputs on a route up to the end of the last step. */
  long sent(int route) {
    return sent[route];
  }

  /** The last step's outputs on a route. */
  long sentByStep(int route) {
    return sent[route] - sentBefore[route];
  }

  /** The place on each route of the last step's first output there. */
  long[] firstPlaces() {
    return sentBefore.clone();
  }

  /** The channel that the last step took records from, or -1. */
  int channel() {
    return channel;
  }

  /** How many records had come on that channel before the last step. */
  long arrival() {
    return arrival;
  }
}
