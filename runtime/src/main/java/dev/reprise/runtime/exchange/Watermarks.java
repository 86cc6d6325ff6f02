package dev.reprise.runtime.exchange;

import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Combines the watermarks of a task's channels into one that never falls: the lowest of those that
 * are not idle. With all idle or ended it is the highest, so the order in which they fell quiet is
 * of no account. It never passes the results that an idle channel still owes.
 *
 * <p>Times in nanoseconds are those at which batches arrived, so a slow task ends no grace early.
 */
final class Watermarks {
  private static final long GRACE_NANOS = Logic.GRACE_MILLIS * 1_000_000;

  /**
   * All that it has learnt, for a task that moves.
   *
   * @param owed by channel, for those that are idle
   * @param graceLeftNanos {@link Long#MAX_VALUE} if there is no grace
   */
  record Learnt(
      List<Long> byChannel,
      Map<Integer, Long> owed,
      List<Integer> awakeInEpoch,
      long merged,
      long highest,
      long highestEnded,
      long asked,
      long graceLeftNanos) {}

  private final long[] byChannel;
  private final int[] groups;
  private final BitSet idleChannels = new BitSet();
  private final BitSet awakeGroups = new BitSet();

  /** The time after which each idle channel still owes results. */
  private final long[] owed;

  /** The channels that the watermark never passes, even if they owe nothing. */
  private final BitSet leading = new BitSet();

  private final BitSet tables = new BitSet();

  /** The groups that have been awake at any moment of this epoch. */
  private final BitSet awakeInEpoch = new BitSet();

  /** The channels that have yet to say whether they have input. */
  final BitSet unheard = new BitSet();

  private final DriverClock clock;
  private long merged;
  private long highest;

  /**
   * The highest at which a channel has ended, leaving out tables, and times in the future, such as
   * those of bookings. They would make a live input's records late after its first quiet minute.
   */
  private long highestEnded = Long.MIN_VALUE;

  private long limit = Long.MAX_VALUE;
  private long leastOwed = Long.MAX_VALUE;

  /** How far the task has been moved on for its readers while it was idle. */
  private long asked = Long.MIN_VALUE;

  private long lowestAwake = Long.MIN_VALUE;

  /** The last of the lowest channels that were awake when all were last looked at. */
  private int slowest;

  /** Whether that was left out, so that all but the watermark and idleness may be out of date. */
  private boolean stale;

  private boolean idle;
  private boolean inGrace;
  private long wokeAt;

  /**
   * {@code groups} has the first channel of each channel's group. A group's channels are
   * neighbours, and count as idle only when all are.
   */
  Watermarks(int[] groups, long start, DriverClock clock) {
    this.clock = clock;
    this.groups = groups;
    this.byChannel = new long[groups.length];
    this.owed = new long[groups.length];
    this.merged = EndOfInput.plain(start);
    this.highest = EndOfInput.last(start);
    Arrays.fill(byChannel, merged);
  }

  Learnt learnt() {
    return new Learnt(
        Arrays.stream(byChannel).boxed().toList(),
        idleChannels.stream().boxed().collect(Collectors.toMap(it -> it, it -> owed[it])),
        awakeInEpoch.stream().boxed().toList(),
        merged,
        highest,
        highestEnded,
        asked,
        graceLeft(clock.nanos()));
  }

  /** The time that the move took does not count towards a grace. */
  void takeOver(Learnt learnt) {
    Arrays.setAll(byChannel, learnt.byChannel::get);
    learnt.owed.forEach((channel, time) -> {
      idleChannels.set(channel);
      owed[channel] = time;
    });
    learnt.awakeInEpoch.forEach(awakeInEpoch::set);
    merged = learnt.merged;
    highest = learnt.highest;
    highestEnded = learnt.highestEnded;
    asked = learnt.asked;
    inGrace = learnt.graceLeftNanos != Long.MAX_VALUE;
    wokeAt = inGrace ? clock.nanos() + learnt.graceLeftNanos - GRACE_NANOS : 0;
    stale = false;
    mergeAll();
  }

  /**
   * Notes that a channel brings a table, whose last row says nothing of the time of the records.
   */
  void noteTable(int channel) {
    tables.set(channel);
  }

  /** Lets the watermark show that all other channels have ended, even if this one has none. */
  void noteLookedUp(int channel) {
    byChannel[channel] = Math.max(byChannel[channel], EndOfInput.OF_TABLE);
  }

  void noteLeading(int channel) {
    leading.set(channel);
  }

  /** Notes that a batch has arrived, which may have to wait, and says if that woke its channel. */
  boolean arrived(int channel, long said, long nanos) {
    if (said <= Logic.MAX_TIME && byChannel[channel] != Long.MAX_VALUE && !unheard.get(channel)) {
      awakeInEpoch.set(groups[channel]);
    }
    boolean wakes = idleChannels.get(channel) && !Idleness.is(said);
    if (wakes) {
      idleChannels.clear(channel);
      if (idle) {
        inGrace = true;
        wokeAt = nanos;
      }
      merge();
    }
    passTime(nanos);
    return wakes;
  }

  /** Ends the grace if it is over. All that arrived before this time must have been noted. */
  void passTime(long nanos) {
    if (inGrace && graceLeft(nanos) <= 0) {
      endGrace();
    }
  }

  void endGrace() {
    inGrace = false;
    merge();
  }

  void restartGrace(long nanos) {
    wokeAt = nanos;
  }

  boolean isHeldByGrace() {
    refresh();
    return inGrace && !idle && Math.min(lowestAwake, limit) > merged;
  }

  long graceLeft(long nanos) {
    return inGrace ? wokeAt + GRACE_NANOS - nanos : Long.MAX_VALUE;
  }

  /** Takes what came with a batch, which is a watermark or an {@link Idleness}. */
  void take(int channel, long said, long nanos) {
    arrived(channel, said, nanos);
    long before = byChannel[channel];
    if (before == Long.MAX_VALUE) {
      return;
    } else if (Idleness.is(said)) {
      idleChannels.set(channel);
      owed[channel] = Idleness.limit(said);
    } else {
      byChannel[channel] = Math.max(before, said);
      highest = Math.max(highest, EndOfInput.last(said));
      if (said == Long.MAX_VALUE && !tables.get(channel) && before <= clock.millis()) {
        highestEnded = Math.max(highestEnded, before);
      }
      if (said <= before || (before > merged && said != Long.MAX_VALUE)) {
        return;
      }
    }
    merge();
  }

  /** Whether the channel's group has others. */
  boolean hasSiblings(int channel) {
    int second = groups[channel] + 1;
    return second < groups.length && groups[second] == groups[channel];
  }

  /** Takes a stamp, which speaks for every channel of its sender's group. */
  void takeStamp(int channel, long stamp) {
    for (int other = 0; other < groups.length; other++) {
      if (groups[other] == groups[channel]) {
        byChannel[other] = Math.max(byChannel[other], stamp);
      }
    }
    merge();
  }

  /** Looks at every channel only if the watermark could rise, since there may be thousands. */
  private void merge() {
    stale = isAwake(slowest) && byChannel[slowest] <= merged;
    if (stale) {
      idle = false;
    } else {
      mergeAll();
    }
  }

  private void refresh() {
    if (stale) {
      stale = false;
      mergeAll();
    }
  }

  private void mergeAll() {
    awakeGroups.clear();
    for (int channel = 0; !idleChannels.isEmpty() && channel < groups.length; channel++) {
      if (isAwake(channel)) {
        awakeGroups.set(groups[channel]);
      }
    }
    long lowest = Long.MAX_VALUE;
    long lowestIdle = Long.MAX_VALUE;
    long highestIdle = highestEnded;
    long lowestInGroup = Long.MAX_VALUE;
    limit = Long.MAX_VALUE;
    leastOwed = Long.MAX_VALUE;
    for (int channel = 0; channel < byChannel.length; channel++) {
      if (countsAsIdle(channel)) {
        lowestIdle = Math.min(lowestIdle, byChannel[channel]);
        // A task that is behind the others of its operator has yet to say that it has woken.
        lowestInGroup = Math.min(lowestInGroup, byChannel[channel]);
        if (channel + 1 == groups.length || groups[channel + 1] != groups[channel]) {
          highestIdle = Math.max(highestIdle, lowestInGroup);
          lowestInGroup = Long.MAX_VALUE;
        }
        limit = Math.min(limit, limitOf(channel));
        leastOwed = Math.min(leastOwed, owed[channel]);
      } else {
        lowest = Math.min(lowest, byChannel[channel]);
        slowest = byChannel[channel] == lowest && isAwake(channel) ? channel : slowest;
      }
    }
    lowestAwake = lowest;
    idle = lowest == Long.MAX_VALUE && !idleChannels.isEmpty();
    long wanted =
        idle ? Math.max(highestIdle, asked) : inGrace ? Math.min(lowest, lowestIdle) : lowest;
    merged = Math.max(merged, Math.min(wanted, limit));
  }

  /** While all channels are idle, goes on to this time as far as their limits allow. */
  void moveOn(long time) {
    if (time > asked) {
      asked = time;
      merge();
    }
  }

  boolean saidIdle(int channel) {
    return idleChannels.get(channel);
  }

  boolean countsAsIdle(int channel) {
    refresh();
    return idleChannels.get(channel) && !awakeGroups.get(groups[channel]);
  }

  boolean isAwake(int channel) {
    return byChannel[channel] != Long.MAX_VALUE && !idleChannels.get(channel);
  }

  boolean hasInput() {
    return IntStream.range(0, byChannel.length).anyMatch(it -> isAwake(it) && !unheard.get(it));
  }

  /** Whether every channel outside this one's group is idle or has ended. */
  boolean isAlone(int channel) {
    for (int other = 0; other < byChannel.length; other++) {
      if (groups[other] != groups[channel] && isAwake(other)) {
        return false;
      }
    }
    return true;
  }

  /** Whether that has been so since the epoch began. */
  boolean wasAloneAllEpoch(int channel) {
    return awakeInEpoch.cardinality() == (awakeInEpoch.get(groups[channel]) ? 1 : 0);
  }

  /** A channel that has yet to say anything has had no input, though it holds the watermark. */
  void beginEpoch() {
    var stillAwake = new BitSet();
    for (int channel = 0; channel < groups.length; channel++) {
      if (isAwake(channel)) {
        stillAwake.set(groups[channel]);
      }
    }
    awakeInEpoch.and(stillAwake);
  }

  /**
   * Whether the only channels of other groups that hold the watermark back are those that may turn
   * out to be idle: the {@link #unheard}, and if {@code graceCounts}, those that are having theirs.
   */
  boolean mayBeAlone(int channel, boolean graceCounts) {
    boolean inDoubt = false;
    for (int other = 0; (inGrace || !unheard.isEmpty()) && other < byChannel.length; other++) {
      if (groups[other] != groups[channel]) {
        if (isAwake(other) && !unheard.get(other)) {
          return false;
        }
        inDoubt |= isAwake(other) || (graceCounts && inGrace && idleChannels.get(other));
      }
    }
    return inDoubt;
  }

  long of(int channel) {
    return byChannel[channel];
  }

  /** How far an idle channel lets the watermark go. */
  private long limitOf(int channel) {
    return leading.get(channel) ? byChannel[channel] : owed[channel];
  }

  long owedOn(int channel) {
    return owed[channel];
  }

  long merged() {
    return merged;
  }

  /** The highest watermark, short of the end, that any channel has had. */
  long highest() {
    return highest;
  }

  boolean idle() {
    return idle;
  }

  /** The time after which idle channels still owe results. */
  long limit() {
    refresh();
    return leastOwed;
  }
}
