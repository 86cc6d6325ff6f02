package dev.reprise.runtime.exchange;

import dev.reprise.data.batch.Rows;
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
import java.util.function.IntFunction;
import java.util.stream.IntStream;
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

  /** The watermark of the empty batch which says that a channel has woken behind its barrier. */
  public static final long WOKE = Long.MIN_VALUE;

  private final Queue<Arrival> arrived = new ConcurrentLinkedQueue<>();
  private final List<Plan.Channel> channels;
  private final @Nullable IntFunction<Peer> peers;
  final DriverClock clock;
  private final Grants grants;
  private final Watermarks watermarks;
  private final Rows rows = new Rows();
  private final boolean[] aligned;

  /** Arrivals of the next epoch, from channels that are aligned. */
  private final List<Arrival> held = new ArrayList<>();

  private final ArrayDeque<Arrival> released = new ArrayDeque<>();
  private int alignedCount;
  private boolean paused;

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
    this(channels, peers, watermark, DriverClock.SYSTEM);
  }

  /** One whose senders need no credit. */
  public Inbox(List<Plan.Channel> channels, long watermark, DriverClock clock) {
    this(channels, null, watermark, clock);
  }

  Inbox(
      List<Plan.Channel> channels,
      @Nullable IntFunction<Peer> peers,
      long watermark,
      DriverClock clock) {
    this.clock = clock;
    this.channels = channels;
    this.peers = peers;
    this.grants = new Grants(channels.size());
    this.aligned = new boolean[channels.size()];
    this.watermarks = new Watermarks(groups(channels), watermark, clock);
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
    unheard.clear(channel);
  }

  IntStream channelsOf(String sender) {
    return IntStream.range(0, channels.size())
        .filter(channel -> channels.get(channel).producer().operator().name().equals(sender));
  }

  /** Notes that a channel is never to be passed, so its producer must be moved on first. */
  void noteLeading(int channel) {
    watermarks.noteLeading(channel);
  }

  /**
   * Has a source's records wait while they may be those of its only partition, but its other tasks
   * still hold the watermark back. That ends once each has spoken, which it does before it reads or
   * as soon as it finds nothing to read, and otherwise with the grace of those that are idle.
   */
  void awaitTasksOf(String source) {
    channelsOf(source).forEach(paced::set);
    unheard.or(paced);
  }

  /** Whether records may have to wait until this channel has said if it has a partition. */
  public boolean awaits(int channel) {
    return unheard.get(channel);
  }

  /** Whether a table that holds the watermark back has yet to reach the one that was restored. */
  boolean awaitsTables() {
    return !tablesBehind.isEmpty();
  }

  /** Whether no other source task or keyed operator holds the watermark back. */
  boolean isAlone(int channel) {
    return watermarks.isAlone(channel);
  }

  /**
   * Whether no other has had input in this epoch, so that none has records on their way anywhere.
   */
  boolean wasAloneAllEpoch(int channel) {
    return watermarks.wasAloneAllEpoch(channel);
  }

  public void add(int channel, Batch batch) {
    add(new Arrival(channel, batch, clock.nanos()));
  }

  /** Adds a batch that arrived at some earlier time. */
  public void add(Arrival arrival) {
    arrived.add(arrival);
  }

  /** Tells the senders whether the sources before this task must stop reading, if that is news. */
  public void pauseSenders(boolean pause) {
    for (int channel = 0; pause != paused && channel < channels.size(); channel++) {
      grant(channel, 0, pause ? Peer.PAUSE : Peer.RESUME);
    }
    paused = pause;
  }

  /** The next batch of this epoch, or null if none is here. */
  public @Nullable Arrival poll() {
    while (true) {
      if (!early.isEmpty() && !watermarks.mayBeAlone(early.getFirst().channel, unheard)) {
        early.reversed().forEach(released::addFirst);
        early.clear();
      }
      long now = early.isEmpty() ? 0 : clock.nanos();
      Arrival next = released.isEmpty() ? arrived.poll() : released.poll();
      if (next == null) {
        if (early.isEmpty() || watermarks.graceLeft(now) > 0) {
          return null;
        }
        watermarks.passTime(now);
        continue;
      }
      unheard.clear(next.channel);
      boolean woke = watermarks.arrived(next.channel, next.batch.watermark(), next.nanos);
      if (aligned[next.channel]) {
        held.add(next);
        if (woke) {
          // The batch belongs to the next epoch, but its channel holds the watermark back from now.
          // This epoch's log must say so, or a trial would take the task for idle.
          return new Arrival(next.channel, new Batch(new byte[0], WOKE, null), next.nanos);
        }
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
    return early.isEmpty() ? Long.MAX_VALUE : Math.max(0, watermarks.graceLeft(clock.nanos()));
  }

  /**
   * How long the idle channels still have to wake, or {@link Long#MAX_VALUE} if there is no grace.
   */
  public long graceLeftNanos() {
    return watermarks.graceLeft(clock.nanos());
  }

  /** Whether the watermark would rise if the grace ended. */
  public boolean isHeldByGrace() {
    return watermarks.isHeldByGrace();
  }

  /** Has the grace count from now, for a task that takes over from one that was in a grace. */
  public void restartGrace() {
    watermarks.restartGrace(clock.nanos());
  }

  /** The batches that are here, in about the order that they will be polled. */
  public Iterator<Arrival> waiting() {
    return Stream.concat(released.stream(), arrived.stream())
        .filter(next -> !aligned[next.channel])
        .iterator();
  }

  /**
   * Takes the stamp of a record that follows the channel's next batch, which must also be the next
   * to be polled. A stamp speaks for the other tasks of its sender's operator too.
   */
  public void takeStamp(int channel, long stamp) {
    if (watermarks.hasSiblings(channel)) {
      watermarks.takeStamp(channel, stamp);
    }
  }

  private void take(int channel, Batch batch, long arrivedAt) {
    long before = watermarks.of(channel);
    if (!batch.stamps().isEmpty() && watermarks.hasSiblings(channel)) {
      rows.load(batch.records());
      rows.moveTo(rows.count() - 1);
      watermarks.takeStamp(channel, batch.stamps().of(rows.count() - 1, rows.time()));
    }
    watermarks.take(channel, batch.watermark(), arrivedAt);
    if (batch.watermark() >= start || Idleness.is(batch.watermark())) {
      tablesBehind.clear(channel);
    }
    if (batch.barrier() != null) {
      aligned[channel] = true;
      alignedCount++;
    }
    if (grants.taken(channel, Credit.cost(batch)) || Credit.asksForWatermark(batch, before)) {
      grant(channel, grants.settle(channel, clock.nanos() - arrivedAt), watermarks.merged());
    }
  }

  private void grant(int channel, int bytes, long watermark) {
    Plan.Channel from = channels.get(channel);
    int producer = from.producer().id();
    if (peers != null) {
      peers.apply(producer).grant(producer, from.route(), bytes, watermark);
    }
  }

  /**
   * Raises the watermark of an {@link #idle} task whose results its consumers are waiting for.
   *
   * @return an empty batch that brings the new watermark, or null if that has not risen
   */
  @Nullable Arrival moveOn(long time) {
    long before = watermarks.merged();
    watermarks.moveOn(time);
    for (int channel = 0; watermarks.merged() > before && channel < aligned.length; channel++) {
      if (!aligned[channel] && watermarks.countsAsIdle(channel)) {
        var again = new Batch(new byte[0], Idleness.upTo(watermarks.owedOn(channel)), null);
        return new Arrival(channel, again, clock.nanos());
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
  void beginEpoch() {
    watermarks.beginEpoch();
    Arrays.fill(aligned, false);
    alignedCount = 0;
    held.reversed().forEach(released::addFirst);
    held.clear();
  }
}
