package dev.reprise.runtime.exchange;

import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges a task's channels into one order, aligns their barriers, and combines their watermarks.
 *
 * <p>Each channel has its own credit, so those that wait for alignment can't starve the others. Any
 * thread may {@link #add}; all else belongs to the task's thread.
 */
public final class Inbox {
  public record Arrival(int channel, Batch batch, long nanos) {}

  private final Queue<Arrival> arrived = new ConcurrentLinkedQueue<>();
  private final List<Plan.Channel> channels;
  private final IntFunction<Peer> peers;
  private final LongSupplier clock;
  private final Grants grants;
  private final Watermarks watermarks;
  private final IntConsumer askToMoveOn;
  private final boolean[] aligned;

  /** Arrivals of the next epoch, from channels that are aligned. */
  private final List<Arrival> held = new ArrayList<>();

  private final ArrayDeque<Arrival> released = new ArrayDeque<>();
  private int alignedCount;

  /** The channels whose records are paced if they come from the only partition. */
  private final BitSet paced = new BitSet();

  /** Those of them that have yet to send anything. */
  private final BitSet unheard = new BitSet();

  /** The channels of tables that have yet to reach the watermark that the task started at. */
  private final BitSet tablesBehind = new BitSet();

  private final long start;

  /** Arrivals of one channel, which wait until it is known whether that is alone. */
  private final ArrayDeque<Arrival> early = new ArrayDeque<>();

  /** The merged watermark starts at {@code watermark}, and never falls. */
  public Inbox(List<Plan.Channel> channels, IntFunction<Peer> peers, long watermark) {
    this(channels, peers, watermark, System::nanoTime);
  }

  Inbox(List<Plan.Channel> channels, IntFunction<Peer> peers, long watermark, LongSupplier nanos) {
    this.clock = nanos;
    this.channels = channels;
    this.peers = peers;
    this.grants = new Grants(channels.size());
    this.aligned = new boolean[channels.size()];
    this.watermarks = new Watermarks(groups(channels), watermark);
    this.askToMoveOn = channel -> grant(channel, 0, watermarks.wanted());
    this.start = EndOfInput.plain(watermark);
    for (int channel = 0; channel < channels.size(); channel++) {
      if (channels.get(channel).producer().operator().kind() == Plan.Kind.BROADCAST) {
        watermarks.noteTable(channel);
        tablesBehind.set(channel, start > Long.MIN_VALUE);
      }
    }
  }

  /** The tasks of a keyed operator all hear the same channels, so when one has woken, all will. */
  private static int[] groups(List<Plan.Channel> channels) {
    int[] groups = new int[channels.size()];
    for (int channel = 0; channel < groups.length; channel++) {
      Plan.Task producer = channels.get(channel).producer();
      boolean first = producer.index() == 0 || producer.operator().kind() == Plan.Kind.SOURCE;
      groups[channel] = first ? channel : groups[channel - 1];
    }
    return groups;
  }

  /** From now on, a channel holds the watermark back no more than one that has ended. */
  public void ignoreTimeOf(int channel) {
    watermarks.take(channel, Long.MAX_VALUE, 0);
    tablesBehind.clear(channel);
  }

  /** Notes that a channel is never to be passed, so its producer must be moved on first. */
  public void noteLeading(int channel) {
    watermarks.noteLeading(channel);
  }

  /** Notes that a channel's producer can't be moved on, so no other is asked to go beyond it. */
  public void noteFixed(int channel) {
    watermarks.noteFixed(channel);
  }

  /**
   * Has a source's records wait while they may be those of its only partition, but its other tasks
   * still hold the watermark back. That ends once each has spoken, which it does before it reads or
   * as soon as it finds nothing to read, and otherwise with the grace of those that are idle.
   */
  public void awaitTasksOf(String source) {
    for (int channel = 0; channel < channels.size(); channel++) {
      paced.set(channel, channels.get(channel).producer().operator().name().equals(source));
    }
    unheard.or(paced);
  }

  /** Whether a table that holds the watermark back has yet to reach the one that was restored. */
  public boolean awaitsTables() {
    return !tablesBehind.isEmpty();
  }

  /** Whether no other channel holds the watermark back. */
  public boolean isAlone(int channel) {
    return watermarks.isAlone(channel);
  }

  public void add(int channel, Batch batch) {
    arrived.add(new Arrival(channel, batch, clock.getAsLong()));
  }

  /** The next batch of this epoch, or null if none is here. */
  public @Nullable Arrival poll() {
    while (true) {
      if (!early.isEmpty() && !watermarks.mayBeAlone(early.getFirst().channel, unheard)) {
        early.reversed().forEach(released::addFirst);
        early.clear();
      }
      long now = early.isEmpty() ? 0 : clock.getAsLong();
      Arrival next = released.isEmpty() ? arrived.poll() : released.poll();
      if (next == null) {
        if (early.isEmpty() || watermarks.graceLeft(now) > 0) {
          return null;
        }
        watermarks.passTime(now);
        continue;
      }
      unheard.clear(next.channel);
      watermarks.arrived(next.channel, next.batch.watermark(), next.nanos);
      if (aligned[next.channel]) {
        held.add(next);
      } else if (isEarly(next)) {
        early.add(next);
        if (Idleness.is(next.batch.watermark())) {
          watermarks.endGrace(); // All are idle again, so the next to wake must start another.
        }
      } else {
        take(next.channel, next.batch, next.nanos);
        return next;
      }
    }
  }

  private boolean isEarly(Arrival next) {
    return early.isEmpty()
        ? paced.get(next.channel)
            && next.batch.length() > 0
            && watermarks.mayBeAlone(next.channel, unheard)
        : next.channel == early.getFirst().channel;
  }

  /** How long until {@link #poll} may have a batch though no more has arrived. */
  public long waitNanos() {
    return early.isEmpty() ? Long.MAX_VALUE : Math.max(0, watermarks.graceLeft(clock.getAsLong()));
  }

  /** The batches that are here, in about the order that they will be polled. */
  public Iterator<Arrival> waiting() {
    return Stream.concat(released.stream(), arrived.stream())
        .filter(next -> !aligned[next.channel])
        .iterator();
  }

  private void take(int channel, Batch batch, long arrivedAt) {
    long before = watermarks.of(channel);
    watermarks.take(channel, batch.watermark(), arrivedAt);
    if (batch.watermark() >= start || Idleness.is(batch.watermark())) {
      tablesBehind.clear(channel);
    }
    if (batch.barrier() != null) {
      aligned[channel] = true;
      alignedCount++;
    }
    if (grants.taken(channel, Credit.cost(batch)) || Credit.asksForWatermark(batch, before)) {
      grant(channel, grants.settle(channel, clock.getAsLong() - arrivedAt), watermarks.merged());
    }
    watermarks.forEachHolder(askToMoveOn);
  }

  private void grant(int channel, int bytes, long watermark) {
    Plan.Channel from = channels.get(channel);
    int producer = from.producer().id();
    peers.apply(producer).grant(producer, from.route(), bytes, watermark);
  }

  /**
   * Raises the watermark of an {@link #idle} task whose results its consumers are waiting for.
   *
   * @return an empty batch that brings the new watermark, or null if that has not risen
   */
  public @Nullable Arrival moveOn(long time) {
    long before = watermarks.merged();
    watermarks.moveOn(time);
    watermarks.forEachHolder(askToMoveOn);
    for (int channel = 0; watermarks.merged() > before && channel < aligned.length; channel++) {
      if (!aligned[channel] && watermarks.countsAsIdle(channel)) {
        var again = new Batch(new byte[0], Idleness.upTo(watermarks.owedOn(channel)), null);
        return new Arrival(channel, again, clock.getAsLong());
      }
    }
    return null;
  }

  /**
   * The lowest watermark of the channels that are not idle, as of the last batch polled. Once all
   * have ended it is an {@link EndOfInput} after the highest of theirs, whichever ended last.
   */
  public long watermark() {
    long merged = watermarks.merged();
    return merged == Long.MAX_VALUE ? EndOfInput.after(watermarks.highest()) : merged;
  }

  /** Whether every channel that has not ended is idle. */
  public boolean idle() {
    return watermarks.idle();
  }

  /** The time after which idle channels still owe results, or {@link Long#MAX_VALUE}. */
  public long owedAfter() {
    return watermarks.limit();
  }

  /** Whether every channel's barrier has been polled. */
  public boolean allAligned() {
    return alignedCount == aligned.length;
  }

  /** Opens every channel again. What was held arrived before anything not yet looked at. */
  public void beginEpoch() {
    Arrays.fill(aligned, false);
    alignedCount = 0;
    held.reversed().forEach(released::addFirst);
    held.clear();
  }
}
