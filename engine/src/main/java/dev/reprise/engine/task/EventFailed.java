package dev.reprise.engine.task;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.host.Thrown;
import dev.reprise.state.Cell;
import org.jspecify.annotations.Nullable;

/** The pipeline's code threw, or its input can't be decoded. The task can't go on. */
public final class EventFailed extends RuntimeException {
  private static final long serialVersionUID = 1;
  private static final int MAX_TEXT = 2000;

  private final String event;
  private final transient LogEntry.Cause alone;
  private final transient @Nullable Cell before;
  private final Throwable thrown;

  EventFailed(String event, LogEntry.Cause alone, @Nullable Cell before, Throwable thrown) {
    super(Thrown.describe(thrown), thrown);
    if (thrown instanceof OutOfMemoryError error) {
      throw error; // The event is not to blame, and a replay that ran out has not diverged.
    }
    this.event = event.length() > MAX_TEXT ? event.substring(0, MAX_TEXT) + "..." : event;
    this.alone = alone;
    this.before = before;
    this.thrown = thrown;
  }

  /** The same, saying first where the event came from. */
  public EventFailed in(String place) {
    return new EventFailed(place + event, alone, before, thrown);
  }

  /** The event, for people. */
  public String event() {
    return event;
  }

  /** A cause with only this event in it. */
  public LogEntry.Cause alone() {
    return alone;
  }

  /** The state of the event's key before the event; null in a source. */
  public @Nullable Cell before() {
    return before;
  }

  public Throwable thrown() {
    return thrown;
  }
}
