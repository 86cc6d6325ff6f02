package dev.reprise.history.flow;

import static java.util.Objects.requireNonNull;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.history.flow.Passage.Course;
import dev.reprise.history.flow.Passage.Sent;
import dev.reprise.history.flow.Passage.Stand;
import dev.reprise.replay.bundle.ItemCursor;
import dev.reprise.replay.bundle.Step;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.store.Damaged;
import dev.reprise.store.manifest.Plan;
import org.jspecify.annotations.Nullable;

/** A consumer's end of one channel. It hands out what was sent as production's log calls for it. */
final class Inlet {
  /** The channel's number, in the code that is tried. */
  final int number;

  final Plan.Channel channel;

  /** Whether production had the channel. */
  final boolean recorded;

  /** The channel's watermark in production, and now. */
  long was;

  long is;
  boolean idle;

  /** Whether production's was idle, which it is too unless its sender {@link #isKeptAwake}. */
  private boolean wasIdle;

  /**
   * Whether production's log may lack word that the channel is idle, as that of a paced task does
   * in release 0.3.0. It still has an empty batch in that place.
   */
  boolean unmarked;

  /** Whether production's watermark did not wait for it, as for an untimed table. */
  boolean ignored;

  /** The time after which its sender owed results as it last fell idle, in production and now. */
  private long wasOwed = Long.MAX_VALUE;

  private long isOwed = Long.MAX_VALUE;

  /** The highest watermark, short of the end, that it has had. */
  long last = Long.MIN_VALUE;

  /** Whether its sender has nothing to read, though the log has yet to say so. */
  boolean silent;

  /** Whether production's watermark has risen beyond the channel's since it last spoke. */
  boolean passedBy;

  /**
   * Whether production's log may give a batch's watermark with the first of its pieces. It does if
   * its paced task was ahead of the channel already, which matters if this task is not.
   */
  boolean overstated;

  /**
   * Whether production's log may give a watermark well after the records that imply it. A keyed
   * sender that was not paced gave a whole batch's results before it fired any timer.
   */
  boolean understated;

  /** Whether the watermark never passes it, even if it owes nothing. */
  boolean leading;

  /**
   * The highest that production's sender has said. After a restart, that may be below its start.
   */
  private long said = Long.MIN_VALUE;

  private boolean heard;

  /** Whether it has held the watermark for results that production lacked, and not caught up. */
  private boolean holding;

  private Passages waiting = new Passages();

  /** The last that has passed. */
  private Stand stand;

  /** What the times of the records so far say of the sender's watermark. */
  private long implied = Long.MIN_VALUE;

  /** The rest of the records at the head, with how many they are and how many they replace. */
  private @Nullable Bytes open;

  private int left;
  private int leftToReplace;

  Inlet(int number, Plan.Channel channel, boolean recorded, long was, long is) {
    this.number = number;
    this.channel = channel;
    this.recorded = recorded;
    this.was = was;
    this.is = is;
    this.stand = Stand.awake(was, is);
  }

  /** Takes an epoch's passages, and says whether any has no place in production's log. */
  boolean beginEpoch(Passages sent) {
    waiting = sent;
    silent = sent.isQuiet() && !heard;
    return !recorded || sent.hasAdded() || stand.course() == Course.AWAKE;
  }

  /** Gives all that takes the place of one of production's batches, taken at this clock. */
  void take(Step step, LogEntry.Input batch, long clock, Feed feed) throws Damaged {
    hear(batch);
    ItemCursor production = null;
    int passed = 0;
    int taken = 0;
    for (Passage next; (next = waiting.peek()) != null; ) {
      boolean more = taken < step.events();
      if (next instanceof Stand it && (more || (it.was() <= was && !isLater(it, clock)))) {
        pass(it);
      } else if (next instanceof Sent it && it.replaced() == 0 && (more || it.due() <= was)) {
        add(it, feed);
      } else if (next instanceof Sent it && more && it.replaced() == it.count()) {
        taken += replace(it, step.events() - taken, step.number(taken), feed);
      } else if (next instanceof Sent it && more) {
        production =
            production == null
                ? new ItemCursor(Rows.canonical(batch.records()), false)
                : production;
        production.skip(taken - passed);
        replaceOne(it, production.next(), step.number(taken), feed);
        passed = ++taken;
      } else {
        break;
      }
    }
    if (taken < step.events()) {
      throw new Damaged("a log has more records from " + channel.producer() + " than that sent");
    }
    if (unmarked && !idle && step.events() == 0 && stand.idle() && !hasSentBy(clock)) {
      idle = true;
      wasIdle = true;
      heard = true;
      silent = false;
    }
    settle();
  }

  private boolean hasSentBy(long clock) {
    Sent next = waiting.nextSent();
    return next != null && next.clock() <= clock;
  }

  /**
   * A move comes at its own time, or it could make late what other channels bring until then. So
   * does a change of idleness that the log lacks.
   */
  private boolean isLater(Stand next, long clock) {
    boolean lapses = wasIdle && stand.course() == Course.AWAKE && next.course() != Course.AWAKE;
    if (next.course() == Course.MOVING || lapses) {
      return next.clock() >= clock;
    }
    return unmarked && next.idle() != stand.idle() && next.clock() > clock && stand.was() == was;
  }

  /** Whether its sender is awake, for records that production lacked, where that one's was idle. */
  boolean isKeptAwake() {
    return stand.course() == Course.AWAKE && (wasIdle || passedBy);
  }

  /** Gives production's own batch, since the sender is not run. */
  void takeRecorded(Step step, LogEntry.Input batch, Feed feed) {
    hear(batch);
    feed.replacing(Rows.canonical(batch.records()), step.events(), step.firstEvent());
    is = Math.max(is, said);
    last = Math.max(last, EndOfInput.last(is));
  }

  private void hear(LogEntry.Input batch) {
    wasIdle = Idleness.is(batch.channelWatermark());
    idle = wasIdle && !isKeptAwake();
    wasOwed = wasIdle ? Idleness.limit(batch.channelWatermark()) : Long.MAX_VALUE;
    said = wasIdle ? said : Math.max(said, batch.channelWatermark());
    was = Math.max(was, said);
    passedBy = false;
    heard |= wasIdle || was == Long.MAX_VALUE;
    silent &= !heard;
  }

  private int replace(Sent sent, int wanted, long firstEvent, Feed feed) {
    int count = Math.min(wanted, open(sent));
    feed.replacing(cut(sent, count, feed), count, firstEvent);
    closeIf(left == 0);
    return count;
  }

  /**
   * An event sent more or fewer records than in production. One that is unchanged keeps its place,
   * and with it its lookups and random values.
   */
  private void replaceOne(Sent sent, Bytes old, long event, Feed feed) {
    open(sent);
    var ahead = new ItemCursor(requireNonNull(open), false);
    int same = Wiring.NONE;
    for (int i = 0; same < 0 && i < left && i <= Math.max(0, left - leftToReplace); i++) {
      same = ahead.next().equals(old) ? i : same;
    }
    if (same > 0) {
      feed.adding(cut(sent, same, feed), same);
    }
    if (same >= 0 || left >= leftToReplace) {
      feed.replacing(cut(sent, 1, feed), 1, event);
    }
    if (--leftToReplace == 0 && left > 0) {
      int rest = left;
      feed.adding(cut(sent, rest, feed), rest);
    }
    closeIf(leftToReplace == 0);
  }

  private void add(Sent sent, Feed feed) {
    int count = open(sent);
    feed.adding(cut(sent, count, feed), count);
    closeIf(true);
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

  /** The next records, which the caller must append to the feed. */
  private Bytes cut(Sent sent, int count, Feed feed) {
    Bytes rest = requireNonNull(open);
    int end = rest.to();
    if (count < left) {
      var items = new ItemCursor(rest, false);
      items.skip(count);
      end = items.position();
    }
    left -= count;
    open = new Bytes(rest.array(), end, rest.to());
    boolean implies =
        sent.delay() > 0 && (sent.replaced() == 0 || overstated || understated || hasOwnTime());
    for (var all = new Records().reset(rest.array(), rest.from(), end);
        (implies || sent.told()) && all.next(); ) {
      long watermark = Math.min(all.time() - Math.max(1, sent.delay()), sent.reached());
      implied = implies ? Math.max(implied, watermark) : implied;
      if (sent.told()) {
        feed.mark(all.start() - rest.from(), watermark);
      }
    }
    return new Bytes(rest.array(), rest.from(), end);
  }

  private void closeIf(boolean done) {
    if (done) {
      open = null;
      waiting.remove();
    }
  }

  private void pass(Stand next) {
    waiting.remove();
    stand = next;
    isOwed = next.idle() ? next.owedAfter() : isOwed;
    idle = recorded ? wasIdle && !isKeptAwake() : next.idle();
    heard |= !recorded && idle;
    silent &= !heard;
    last = Math.max(last, next.last());
  }

  /** Whether production's watermarks are no guide here, since the sender's differ from them. */
  private boolean hasOwnTime() {
    Stand next = waiting.nextStand();
    return !recorded || stand.was() != stand.is() || (next != null && next.was() != next.is());
  }

  private void settle() {
    boolean own =
        hasOwnTime() || (waiting.peek() instanceof Sent ? overstated : waiting.isRetimed());
    is = Math.max(is, Math.max(own ? stand.is() : said, implied));
    last = Math.max(last, EndOfInput.last(is));
  }

  /** Whether its sender has had no time at all, as a source's task that has no partition. */
  boolean isEmpty() {
    return stand.is() == Long.MIN_VALUE;
  }

  /**
   * How far the watermark may go while records are on their way. Production's log may call the
   * channel idle, but it can't vouch for records that it lacks, nor for more than its own
   * watermark.
   */
  long ceiling(long production, long clock) {
    if (isKeptAwake() || (ignored && !idle && !silent)) {
      return is;
    }
    if (!idle && !passedBy) {
      return Long.MAX_VALUE;
    }
    if (recorded && isOwn() && !stand.idle() && waiting.peek() != null) {
      return is; // Its sender has yet to say what it owes.
    }
    Sent next = waiting.nextSent();
    if (next == null || next.clock() > clock) {
      return Long.MAX_VALUE;
    }
    return next.replaced() == 0 ? is : Math.max(is, production);
  }

  /** How much of a watermark it allows, where production's passed it by as idle. */
  long allowed(long watermark) {
    long limit = idle ? Math.max(is, limit()) : holding ? is : Long.MAX_VALUE;
    holding = limit < watermark && isOwn();
    return Math.min(limit, watermark);
  }

  /** The time after which its sender, if idle, still has results. */
  long owedAfter() {
    return !idle ? Long.MAX_VALUE : isOwn() ? isOwed : wasOwed;
  }

  /** How far it lets the watermark go while it is idle. */
  long limit() {
    return idle && leading ? is : owedAfter();
  }

  /** The same in production. */
  long wasLimit() {
    return idle && leading ? was : wasOwed;
  }

  /** Whether its sender may owe other results than production's did. */
  boolean isOwn() {
    return !recorded || stand.course() != Course.RECORDED;
  }

  /**
   * The next passage, if it need wait for none of production's batches.
   *
   * @param ending whether the epoch has no more of those
   */
  @Nullable Passage unplaced(boolean ending) throws Damaged {
    Passage next = waiting.peek();
    if (next instanceof Sent it && it.replaced() > 0) {
      if (ending) {
        throw new Damaged("a log has fewer records from " + channel.producer() + " than that sent");
      }
      return null;
    }
    // A record that raises the watermark comes with it, so that ordered input stays so.
    boolean waits =
        next instanceof Stand it
            ? it.was() > was
            : next instanceof Sent some
                && some.delay() > 0
                && some.due() > was
                && stand.course() != Course.MOVING
                && !isKeptAwake();
    return waits && recorded && !ending ? null : next;
  }

  /** Gives what {@link #unplaced} has just returned. */
  void takeUnplaced(Feed feed) {
    switch (requireNonNull(waiting.peek())) {
      case Stand next -> pass(next);
      case Sent some -> add(some, feed);
    }
    settle();
  }
}
