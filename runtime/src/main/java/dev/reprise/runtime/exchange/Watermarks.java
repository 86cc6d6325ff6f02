package dev.reprise.runtime.exchange;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongSupplier;

/**
 * Combines the watermarks of a task's channels into one that never falls: the lowest of those that
 * are not idle. With all idle it is the highest, so the order in which they fell quiet is of no
 * account.
 */
final class Watermarks {
  /** Once one of many idle channels wakes, how long the rest have to show that they have too. */
  private static final long GRACE_NANOS = 5_000_000_000L;

  private final long[] byChannel;
  private final BitSet idleChannels = new BitSet();
  private long merged;
  private boolean idle;
  private boolean inGrace;
  private long wokeAt;

  Watermarks(int channels, long start) {
    this.byChannel = new long[channels];
    this.merged = start;
    Arrays.fill(byChannel, start);
  }

  /** Takes what came with a batch, which is a watermark or {@link Batch#IDLE}. */
  void take(int channel, long said, LongSupplier nanos) {
    long before = byChannel[channel];
    if (before == Long.MAX_VALUE) {
      return;
    } else if (said == Batch.IDLE) {
      idleChannels.set(channel);
    } else {
      byChannel[channel] = Math.max(before, said);
      if (idleChannels.get(channel)) {
        idleChannels.clear(channel);
        if (idle) {
          inGrace = true;
          wokeAt = nanos.getAsLong();
        }
      } else if (!inGrace && (said <= before || before > merged)) {
        return;
      }
    }
    inGrace = inGrace && nanos.getAsLong() - wokeAt < GRACE_NANOS;
    merge();
  }

  private void merge() {
    long lowest = Long.MAX_VALUE;
    long lowestIdle = Long.MAX_VALUE;
    long highestIdle = Long.MIN_VALUE;
    for (int channel = 0; channel < byChannel.length; channel++) {
      if (idleChannels.get(channel)) {
        lowestIdle = Math.min(lowestIdle, byChannel[channel]);
        highestIdle = Math.max(highestIdle, byChannel[channel]);
      } else {
        lowest = Math.min(lowest, byChannel[channel]);
      }
    }
    idle = lowest == Long.MAX_VALUE && !idleChannels.isEmpty();
    merged = Math.max(merged, idle ? highestIdle : inGrace ? Math.min(lowest, lowestIdle) : lowest);
  }

  /** Whether every other channel is idle or has ended. */
  boolean isAlone(int channel) {
    for (int other = 0; other < byChannel.length; other++) {
      if (other != channel && byChannel[other] != Long.MAX_VALUE && !idleChannels.get(other)) {
        return false;
      }
    }
    return true;
  }

  long of(int channel) {
    return byChannel[channel];
  }

  long merged() {
    return merged;
  }

  boolean idle() {
    return idle;
  }
}
