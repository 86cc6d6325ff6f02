package dev.reprise.history.flow;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.output.ReadingPositions;
import dev.reprise.engine.output.Stamps;
import dev.reprise.history.flow.Passage.Sent;
import dev.reprise.history.flow.Passage.Signal;
import dev.reprise.history.lines.RecordedCauses;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.store.Damaged;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Cuts what was sent on one channel into batches: where production's log has a batch, at the same
 * place, and otherwise after each passage. It passes on only what the sender said, in the sender's
 * order, so any cut is one that a real run could have had.
 */
final class ChannelCursor {
  /** The channel's number, in the code that is tried. */
  final int number;

  /** Whether production had the channel. */
  final boolean recorded;

  /** Whether production's log says each time that the channel fell idle. */
  private final boolean logsIdleness;

  private Passages waiting = new Passages();
  private final List<Passage> held = new ArrayList<>();

  /** The last signal that has been passed. */
  private @Nullable Signal signal;

  /** What the sender last said, if the log has since woken the channel behind its barrier. */
  private @Nullable Signal idleAtBarrier;

  /** The highest watermark that has been passed, the same short of the end, and the idleness. */
  private long is = Long.MIN_VALUE;

  private long last = Long.MIN_VALUE;
  private long idleness = Idleness.AWAKE;

  /** Whether anything but idleness has been passed since {@link #batches} was last called. */
  private boolean woke;

  private boolean fellIdle;
  private long sentAt = Passage.EARLIER;

  /** What production's log has said of the channel so far. */
  private long was = Long.MIN_VALUE;

  private long wasIdleness = Idleness.AWAKE;

  /** The rest of the records at the head, with how many they are and how many they replace. */
  private @Nullable Bytes open;

  private int left;
  private int leftToReplace;

  ChannelCursor(int number, boolean recorded, boolean logsIdleness) {
    this.number = number;
    this.recorded = recorded;
    this.logsIdleness = logsIdleness;
  }

  void beginEpoch(Passages sent) {
    sent.carryOn((Signal) waiting.peek());
    waiting = sent;
    if (idleAtBarrier != null && !beginsByWaking(sent)) {
      sent.carryOn(idleAtBarrier); // Only production's sender woke.
    }
    idleAtBarrier = null;
    sent.carryOnHeld(held);
    held.clear();
  }

  /**
   * Leaves the rest to the next epoch, as production's barrier passed it. It is copied, since the
   * epoch's traffic is freed, and causes are forgotten, since they count within their epoch.
   */
  void hold() {
    for (Passage next; (next = waiting.peek()) != null; waiting.remove()) {
      held.add(
          next instanceof Sent it
              ? new Sent(
                  it.replaced(),
                  it.count(),
                  Bytes.of(it.records().toArray()),
                  it.stamps(),
                  it.positions(),
                  it.clock(),
                  RecordedCauses.UNKNOWN)
              : next);
    }
    open = open == null ? null : Bytes.of(open.toArray());
  }

  /** Whether it {@link #hold holds} just these records, and its sender kept production's time. */
  boolean holdsOnly(Bytes records) {
    var own = new ByteWriter();
    boolean inTime = signal == null || signal.is() == signal.was();
    Bytes rest = open;
    for (Passage next : held) {
      switch (next) {
        case Signal it -> inTime &= it.is() == it.was();
        case Sent it -> {
          Bytes some = rest == null ? it.records() : rest;
          own.write(some.array(), some.from(), some.length());
          rest = null;
        }
      }
    }
    return inTime && Bytes.of(own).equals(records);
  }

  /** The places of records that only production sent say nothing of this sender. */
  private static boolean beginsByWaking(Passages sent) {
    Signal first = sent.nextSignal();
    return (first != null && !first.idle()) || (sent.peek() instanceof Sent it && it.count() > 0);
  }

  @Nullable Passage peek() {
    return waiting.peek();
  }

  /** When the last thing that has been passed was sent. */
  long sentAt() {
    return sentAt;
  }

  /**
   * Passes all that stands in place of one of production's batches, which it took at this clock.
   */
  void take(Step step, LogEntry.Input batch, long clock, Feed feed) throws Damaged {
    long said = batch.channelWatermark();
    boolean news = said != wasIdleness;
    hear(said);
    takeRecords(step, batch, feed);
    if (Idleness.is(said)) {
      passToIdleness(said, news, clock, feed);
    } else {
      passToWatermark(said, step.events() > 0 || batch.earlier().length() > 0, clock, feed);
    }
    if (said == Inbox.WOKE && idleness != Idleness.AWAKE && waiting.peek() == null) {
      wakeBehindBarrier(clock);
    }
  }

  /** The sender has yet to run the epoch in which it woke, so only the log can tell of that. */
  private void wakeBehindBarrier(long clock) {
    idleAtBarrier = new Signal(was, is, idleness, clock, true);
    sentAt = clock;
    raise(is);
  }

  /** Passes production's own batch, since the sender is not run. */
  void takeRecorded(Step step, LogEntry.Input batch, long clock, Feed feed) {
    feed.replacing(Rows.canonical(batch.records()), step.events(), step.firstEvent());
    sayAsRecorded(batch.channelWatermark(), clock);
  }

  void sayAsRecorded(long said, long clock) {
    hear(said);
    note(new Signal(was, was, wasIdleness, clock, false));
  }

  private void hear(long said) {
    wasIdleness = Idleness.is(said) ? said : Idleness.AWAKE;
    was = Idleness.is(said) ? was : Math.max(was, said);
  }

  private void takeRecords(Step step, LogEntry.Input batch, Feed feed) throws Damaged {
    ItemCursor production = null;
    int skipped = 0;
    for (int taken = 0; taken < step.events(); ) {
      switch (waiting.peek()) {
        case null ->
            throw new Damaged("a log has more records from a channel than were sent on it");
        case Sent it when it.replaced() > 0 && it.replaced() == it.count() -> {
          int count = Math.min(step.events() - taken, open(it));
          feed.replacing(cut(it, count, feed), count, step.number(taken));
          closeIf(left == 0);
          taken += count;
        }
        case Sent it when it.replaced() > 0 -> {
          if (production == null) {
            production = new ItemCursor(Rows.canonical(batch.records()), false);
          }
          production.skip(taken - skipped);
          replaceOne(it, production.next(), step.number(taken), feed);
          skipped = ++taken;
        }
        default -> passNext(feed);
      }
    }
  }

  private void passToWatermark(long said, boolean inexact, long clock, Feed feed) {
    while (signal == null || signal.was() < said || idleness != Idleness.AWAKE || isEnding(said)) {
      Signal next = waiting.nextSignal();
      boolean isBefore =
          switch (waiting.peek()) {
            case null -> false;
            case Signal it -> it.was() <= said && (!it.own() || it.clock() <= clock);
            case Sent it ->
                it.replaced() == 0
                    && !wouldOutrun(said)
                    && (it.clock() <= clock || (next != null && next.was() <= said && !next.own()));
          };
      if (!isBefore) {
        break;
      }
      passNext(feed);
    }
    // Production's batch may have ended in the middle of one of the sender's steps, or have had
    // the lowest watermark of several senders.
    long stamp = nextStamp();
    if (idleness == Idleness.AWAKE && (stamp != Stamps.UNSTAMPED || (inexact && keepsTime(said)))) {
      raise(Math.min(said, stamp));
    }
  }

  /**
   * Whether the next record's stamp would take the channel further than production's had got,
   * though the sender keeps production's time. Timers would then fire ahead of their places.
   */
  private boolean wouldOutrun(long said) {
    long stamp = nextStamp();
    return idleness == Idleness.AWAKE
        && stamp != Stamps.UNSTAMPED
        && stamp > said
        && keepsTime(said);
  }

  /** The stamp of the record that is next, or {@link Stamps#UNSTAMPED}. */
  long nextStamp() {
    return waiting.peek() instanceof Sent it && (open == null ? it.count() : left) > 0
        ? it.stamp(open == null ? 0 : it.count() - left)
        : Stamps.UNSTAMPED;
  }

  /** Whether the sender has said its last watermark, and the end comes next. */
  private boolean isEnding(long said) {
    return said == Long.MAX_VALUE && is != Long.MAX_VALUE;
  }

  /**
   * Whether the sender has production's watermarks both before and after a step that passed one.
   */
  private boolean keepsTime(long said) {
    Signal next = waiting.nextSignal();
    return (signal == null || signal.is() == signal.was())
        && next != null
        && said <= next.is()
        && next.is() == next.was();
  }

  /** A sender may wake and fall idle again too briefly for production's to have said so. */
  private void passToIdleness(long said, boolean news, long clock, Feed feed) {
    boolean seeking = news;
    for (Passage next; idleness != said && (next = waiting.peek()) != null; ) {
      boolean isBefore =
          switch (next) {
            case Sent it -> it.replaced() == 0 && it.clock() <= clock;
            case Signal it ->
                it.clock() <= clock
                    || (seeking
                        && !it.own()
                        && it.was() <= was
                        && (it.idle() || idleness == Idleness.AWAKE));
          };
      if (!isBefore) {
        break;
      }
      passNext(feed);
      seeking &= idleness == Idleness.AWAKE;
    }
  }

  /** The next passage, unless it is to come with one of production's batches. */
  @Nullable Passage unplaced() {
    Passage next = waiting.peek();
    boolean placed =
        recorded
            && switch (next) {
              case null -> false;
              case Signal it ->
                  it.was() > was
                      || !(it.own() || (it.idle() ? !logsIdleness : it.is() != it.was()));
              case Sent it -> it.replaced() > 0 || comesWithRise(it);
            };
    return placed ? null : next;
  }

  /**
   * The next passage, once the log has no more batches. A barrier that brings a new watermark can't
   * also say that its sender is idle, so that is left for the next epoch if production's was.
   */
  @Nullable Passage remaining() {
    Passage next = waiting.peek();
    return next instanceof Signal it && it.idle() && isUntold(it) && waiting.isAtLast()
        ? null
        : next;
  }

  /**
   * Whether the next passage can go in one batch with the last, having been sent in the same
   * moment. So does the end of an idleness that was too brief for production's sender to have told
   * of it.
   */
  boolean goesOnAtOnce() {
    Passage next = unplaced();
    boolean untold = fellIdle && isUntold(Objects.requireNonNull(signal));
    return (untold && waiting.peek() instanceof Signal it && !it.own())
        || (next != null && next.clock() == sentAt);
  }

  private boolean isUntold(Signal idle) {
    return !idle.own() && recorded && logsIdleness && wasIdleness == Idleness.AWAKE;
  }

  /** Records stay with their step's watermark, so that its timers fire where production's did. */
  private boolean comesWithRise(Sent sent) {
    Signal next = waiting.nextSignal();
    return next != null && next.was() > was && next.clock() <= sent.clock();
  }

  /** Passes a signal, or records that replace none of production's. */
  void passNext(Feed feed) {
    switch (Objects.requireNonNull(waiting.peek())) {
      case Signal next -> {
        waiting.remove();
        note(next);
        if (next.clock() == Passage.EARLIER) {
          hear(next.idle() ? next.idleness() : next.was());
        }
      }
      case Sent sent -> {
        int count = open(sent);
        feed.adding(cut(sent, count, feed), count, sent.cause());
        closeIf(true);
      }
    }
  }

  private void note(Signal next) {
    signal = next;
    sentAt = next.clock();
    idleness = next.idleness();
    fellIdle = next.idle();
    if (!next.idle()) {
      raise(next.is());
    }
  }

  private void raise(long watermark) {
    is = Math.max(is, watermark);
    last = Math.max(last, EndOfInput.last(watermark));
    idleness = Idleness.AWAKE;
    woke = true;
    fellIdle = false;
  }

  /**
   * An event sent more or fewer records than in production. One that is unchanged keeps its place,
   * and with it its lookups and random values.
   */
  private void replaceOne(Sent sent, Bytes old, long event, Feed feed) {
    open(sent);
    var ahead = new ItemCursor(Objects.requireNonNull(open), false);
    int same = Wiring.NONE;
    for (int i = 0; same < 0 && i < left && i <= Math.max(0, left - leftToReplace); i++) {
      same = ahead.next().equals(old) ? i : same;
    }
    if (same > 0) {
      feed.adding(cut(sent, same, feed), same, sent.cause());
    }
    if (same >= 0 || left >= leftToReplace) {
      feed.replacing(cut(sent, 1, feed), 1, event);
    }
    if (--leftToReplace == 0 && left > 0) {
      int rest = left;
      feed.adding(cut(sent, rest, feed), rest, sent.cause());
    }
    closeIf(leftToReplace == 0);
  }

  /** Returns how many of its records are left. */
  private int open(Sent sent) {
    if (open == null) {
      open = sent.records();
      left = sent.count();
      leftToReplace = sent.replaced();
    }
    return left;
  }

  /** The next records, which the caller must append to the feed. Their stamps are put there. */
  private Bytes cut(Sent sent, int count, Feed feed) {
    Bytes rest = Objects.requireNonNull(open);
    int end = rest.to();
    if (count < left) {
      var items = new ItemCursor(rest, false);
      items.skip(count);
      end = items.position();
    }
    var some = new Bytes(rest.array(), rest.from(), end);
    int first = sent.count() - left;
    feed.stamp(some, sent.stamps(), first);
    feed.position(sent.positions(), first, count);
    long stamp = sent.stamp(first + count - 1);
    raise(stamp == Stamps.UNSTAMPED ? is : stamp);
    sentAt = sent.clock();
    left -= count;
    open = new Bytes(rest.array(), end, rest.to());
    return some;
  }

  private void closeIf(boolean done) {
    if (done) {
      open = null;
      waiting.remove();
    }
  }

  /** What a real channel would carry for all that has been passed since the last call. */
  List<Batch> batches(Bytes records, Stamps stamps) {
    List<Batch> batches = new ArrayList<>(2);
    if (woke && (records.length() > 0 || is != Long.MAX_VALUE || last != Long.MIN_VALUE)) {
      batches.add(Batch.copyOf(records, stamps, ReadingPositions.NONE, last));
    }
    if (woke && is == Long.MAX_VALUE) {
      batches.add(saying(Long.MAX_VALUE));
    } else if (fellIdle) {
      batches.add(saying(idleness));
    }
    woke = false;
    fellIdle = false;
    return batches;
  }

  /** A batch that says again how the channel stands. */
  Batch again() {
    return saying(idleness == Idleness.AWAKE ? is : idleness);
  }

  static Batch saying(long said) {
    return new Batch(new byte[0], said, null);
  }

  /** Whether it has said that it has input, or has ended. */
  boolean isAwake() {
    return signal != null && idleness == Idleness.AWAKE;
  }

  /** Whether it is awake for the rest of the epoch. */
  boolean staysAwake() {
    return isAwake() && !waiting.hasIdleSignal();
  }

  /** Whether it is idle after having had input, unlike a source's task that has no partition. */
  boolean mayWake() {
    return idleness != Idleness.AWAKE && is != Long.MIN_VALUE;
  }

  /** Whether it stands as production's did, for a task that has reached a watermark. */
  boolean standsAsRecorded(long reached) {
    return recorded && idleness == wasIdleness && Math.max(is, reached) == Math.max(was, reached);
  }
}
