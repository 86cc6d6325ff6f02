package dev.reprise.engine.operator;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.api.Window;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.Joined;

/** Pairs records whose times are within an interval of each other, at the later of the two. */
final class IntervalJoin<A, B, R> extends JoinLogic<A, B, R> {
  /** How many times a busy key is swept while one record is kept, unless a result depends on it. */
  private static final int SWEEPS = 4;

  private final long lower;
  private final long upper;

  // How far the watermark must be past a record for it to go.
  private final long leftKept;
  private final long rightKept;
  private final long sweepStep;
  private final boolean loneRecordsStay;

  IntervalJoin(Joined<?, A, B, R> join, Joined.Interval interval, Setting setting) {
    super(join, setting);
    this.lower = interval.lowerMillis();
    this.upper = interval.upperMillis();
    this.leftKept = Math.max(upper, 0) + lateness;
    // An outer join must still have a right record when the last left one that it fits goes.
    this.rightKept = Math.max(0, (outer ? leftKept : lateness) - lower);
    this.sweepStep = Math.max(leftKept, rightKept) / SWEEPS + 1;
    this.loneRecordsStay = slot.storesBy(Rule.LONE_RECORDS);
  }

  @Override
  void arrive(boolean onLeft, long time) {
    if (time + lateness <= slot.watermark) {
      late(time);
      return;
    }
    if (onLeft) {
      rights.scan(
          time + lower,
          time + upper,
          (itsTime, partner) -> pair(partner, interval(time), Math.max(time, itsTime)));
      keep(time, leftGoes(time));
    } else {
      lefts.scan(
          time - upper,
          time - lower,
          (itsTime, partner) -> pair(partner, interval(itsTime), Math.max(time, itsTime)));
      keep(time, sweep(time + rightKept));
    }
    if (loneRecordsStay && lefts.tree.size() > 0 && rights.tree.size() > 0) {
      slot.wake = nextSweep();
    }
  }

  @Override
  long close(long now) {
    if (outer) {
      lefts.scan(
          Long.MIN_VALUE,
          now - leftKept,
          (time, record) -> {
            if (rights.ceiling(time + lower) > time + upper) {
              alone(record, interval(time), now);
            }
          });
    }
    lefts.tree.expire(now - leftKept);
    rights.tree.expire(now - rightKept);
    return nextSweep();
  }

  /**
   * Most keys have one record on each side. Sweeping those together spares an event, and with large
   * state a read and a write of the key. A record that stays too long could pair only with a late
   * one.
   */
  private long nextSweep() {
    long left = lefts.tree.size() == 0 ? NO_WAKE : leftGoes(lefts.tree.earliestTime());
    long right = rights.tree.size() == 0 ? NO_WAKE : sweep(rights.tree.earliestTime() + rightKept);
    long later = Math.max(left, right);
    boolean firstIsLone =
        left <= right ? !outer && lefts.tree.size() == 1 : rights.tree.size() == 1;
    return loneRecordsStay && firstIsLone && later != NO_WAKE ? later : Math.min(left, right);
  }

  private long leftGoes(long time) {
    return outer ? time + leftKept : sweep(time + leftKept);
  }

  private long sweep(long notBefore) {
    return Math.ceilDiv(notBefore, sweepStep) * sweepStep;
  }

  private Window interval(long leftTime) {
    return new Window(leftTime + lower, leftTime + upper + 1);
  }
}
