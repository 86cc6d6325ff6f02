package dev.reprise.runtime.exchange;

import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntConsumer;

/**
 * Combines the watermarks of a task's channels into one that never falls: the lowest of those that
 * are not idle. With all idle or ended it is the highest, so the order in which they fell quiet is
 * of no account. It never passes the results that an idle channel still owes, but it can say how
 * far it {@link #wanted wants} to go, so that their producer gives them.
 *
 * <p>Times in nanoseconds are those at which batches arrived, so a slow task ends no grace early.
 */
final class Watermarks {
  private static final long GRACE_NANOS = Logic.GRACE_MILLIS * 1_000_000;

  private final long[] byChannel;
  private final int[] groups;
  private final BitSet idleChannels = new BitSet();
  private final BitSet awakeGroups = new BitSet();

  /** The time after which each idle channel still owes results. */
  private final long[] owed;

  /** The channels that the watermark never passes, even if they owe nothing. */
  private final BitSet leading = new BitSet();

  private final BitSet tables = new BitSet();

  /** The channels whose producers can't be moved on. */
  private final BitSet fixed = new BitSet();

  private long merged;
  private long highest;

  /**
   * The highest at which a channel has ended, leaving out tables, and times in the future, such as
   * those of bookings. They would make a live input's records late after its first quiet minute.
   */
  private long highestEnded = Long.MIN_VALUE;

  private long limit = Long.MAX_VALUE;
  private long leastOwed = Long.MAX_VALUE;

  /** Where the watermark would be but for the limits of producers that can be moved on. */
  private long wanted = Long.MIN_VALUE;

  /** How far the task's own consumers have asked it to go while it is idle. */
  private long asked = Long.MIN_VALUE;

  /** The channels that have said how far they let it go, and have not been asked for more. */
  private final BitSet unasked = new BitSet();

  private boolean idle;
  private boolean inGrace;
  private long wokeAt;

  /** Channels that have the same number in {@code groups} count as idle only when all are. */
  Watermarks(int[] groups, long start) {
    this.groups = groups;
    this.byChannel = new long[groups.length];
    this.owed = new long[groups.length];
    this.merged = EndOfInput.plain(start);
    this.highest = EndOfInput.last(start);
    Arrays.fill(byChannel, merged);
  }

  /**
   * Notes that a channel brings a table, whose last row says nothing of the time of the records.
   */
  void noteTable(int channel) {
    tables.set(channel);
  }

  void noteLeading(int channel) {
    leading.set(channel);
  }

  void noteFixed(int channel) {
    fixed.set(channel);
  }

  /** Notes that a batch has arrived, which may have to wait before it is taken. */
  void arrived(int channel, long said, long nanos) {
    if (idleChannels.get(channel) && !Idleness.is(said)) {
      idleChannels.clear(channel);
      if (idle) {
        inGrace = true;
        wokeAt = nanos;
      }
      merge();
    }
    passTime(nanos);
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
      unasked.set(channel, limitOf(channel) != Long.MAX_VALUE);
    } else {
      byChannel[channel] = Math.max(before, said);
      highest = Math.max(highest, EndOfInput.last(said));
      if (said == Long.MAX_VALUE && !tables.get(channel) && before <= System.currentTimeMillis()) {
        highestEnded = Math.max(highestEnded, before);
      }
      if (said <= before || (before > merged && said != Long.MAX_VALUE)) {
        return;
      }
    }
    merge();
  }

  private void merge() {
    awakeGroups.clear();
    for (int channel = 0; !idleChannels.isEmpty() && channel < groups.length; channel++) {
      if (isAwake(channel)) {
        awakeGroups.set(groups[channel]);
      }
    }
    long lowest = Long.MAX_VALUE;
    long lowestIdle = Long.MAX_VALUE;
    long highestIdle = highestEnded;
    long fixedLimit = Long.MAX_VALUE;
    limit = Long.MAX_VALUE;
    leastOwed = Long.MAX_VALUE;
    for (int channel = 0; channel < byChannel.length; channel++) {
      if (countsAsIdle(channel)) {
        lowestIdle = Math.min(lowestIdle, byChannel[channel]);
        highestIdle = Math.max(highestIdle, byChannel[channel]);
        limit = Math.min(limit, limitOf(channel));
        leastOwed = Math.min(leastOwed, owed[channel]);
        fixedLimit = fixed.get(channel) ? Math.min(fixedLimit, owed[channel]) : fixedLimit;
      } else {
        lowest = Math.min(lowest, byChannel[channel]);
      }
    }
    idle = lowest == Long.MAX_VALUE && !idleChannels.isEmpty();
    wanted = idle ? Math.max(highestIdle, asked) : inGrace ? Math.min(lowest, lowestIdle) : lowest;
    wanted = Math.min(wanted, fixedLimit);
    merged = Math.max(merged, Math.min(wanted, limit));
  }

  /** While all channels are idle, goes on to this time as far as their limits allow. */
  void moveOn(long time) {
    if (time > asked) {
      asked = time;
      merge();
    }
  }

  /** Gives each idle channel that holds the watermark back, once for each limit that it names. */
  void forEachHolder(IntConsumer ask) {
    for (int channel = limit < wanted ? unasked.nextSetBit(0) : -1;
        channel >= 0;
        channel = unasked.nextSetBit(channel + 1)) {
      if (countsAsIdle(channel) && limitOf(channel) < wanted) {
        unasked.clear(channel);
        ask.accept(channel);
      }
    }
  }

  long wanted() {
    return wanted;
  }

  boolean countsAsIdle(int channel) {
    return idleChannels.get(channel) && !awakeGroups.get(groups[channel]);
  }

  private boolean isAwake(int channel) {
    return byChannel[channel] != Long.MAX_VALUE && !idleChannels.get(channel);
  }

  /** Whether every other channel is idle or has ended. */
  boolean isAlone(int channel) {
    for (int other = 0; other < byChannel.length; other++) {
      if (other != channel && isAwake(other)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Whether the only other channels that hold the watermark back are those that may turn out to be
   * idle: the {@code unheard}, and those that are having their grace.
   */
  boolean mayBeAlone(int channel, BitSet unheard) {
    boolean inDoubt = false;
    for (int other = 0; (inGrace || !unheard.isEmpty()) && other < byChannel.length; other++) {
      if (other != channel) {
        if (isAwake(other) && !unheard.get(other)) {
          return false;
        }
        inDoubt |= isAwake(other) || (inGrace && idleChannels.get(other));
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
    return leastOwed;
  }
}
