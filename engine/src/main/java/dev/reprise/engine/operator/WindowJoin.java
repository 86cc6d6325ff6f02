package dev.reprise.engine.operator;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.api.Window;
import dev.reprise.api.Windows;
import dev.reprise.engine.graph.Joined;

/**
 * Pairs records once for each window that they share, at its last instant. A record is stored once,
 * however many windows hold it.
 */
final class WindowJoin<A, B, R> extends JoinLogic<A, B, R> {
  private final Windows windows;
  private final long size;
  private final long slide;

  WindowJoin(Joined<?, A, B, R> join, Windows windows, Setting setting) {
    super(join, setting);
    this.windows = windows;
    this.size = windows.sizeMillis();
    this.slide = windows.slideMillis();
  }

  @Override
  void arrive(boolean onLeft, long time) {
    long firstEnd = EventTimes.firstEnd(windows, time);
    long lastEnd = EventTimes.lastEnd(windows, time);
    if (closes(firstEnd) <= slot.watermark) {
      // Closed windows that have yet to fire do so first, so that they never see the record.
      while (EventTimes.overdue(slot)) {
        slot.wake = close(slot.wake);
      }
      late(time);
      if (closes(lastEnd) <= slot.watermark) {
        return;
      }
      firstEnd = EventTimes.firstEnd(windows, slot.watermark - lateness + 1);
    }
    for (long end = firstEnd; end <= lastEnd; end += slide) {
      var window = new Window(end - size, end);
      (onLeft ? rights : lefts)
          .scan(end - size, end - 1, (_, partner) -> pair(partner, window, window.end() - 1));
    }
    keep(time, closes(outer && onLeft ? firstEnd : lastEnd));
  }

  @Override
  long close(long now) {
    long end = now - lateness + 1;
    if (outer && rights.ceiling(end - size) >= end) {
      var window = new Window(end - size, end);
      lefts.scan(end - size, end - 1, (_, record) -> alone(record, window, now));
    }
    lefts.tree.expire(end - size + slide - 1);
    rights.tree.expire(end - size + slide - 1);
    long firstLeft = lefts.tree.earliestTime();
    long first = Math.min(firstLeft, rights.tree.earliestTime());
    if (first == NO_WAKE) {
      return NO_WAKE;
    }
    long nextEnd = EventTimes.lastEnd(windows, first);
    if (outer && firstLeft != NO_WAKE) {
      nextEnd = Math.min(nextEnd, EventTimes.firstEnd(windows, firstLeft));
    }
    return closes(Math.max(nextEnd, end + slide));
  }

  /** The watermark at which a window takes no more records. */
  private long closes(long end) {
    return end - 1 + lateness;
  }
}
