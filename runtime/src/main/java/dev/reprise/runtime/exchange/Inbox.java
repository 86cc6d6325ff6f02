package dev.reprise.runtime.exchange;

import dev.reprise.capture.log.ChannelWatermarks;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Merges a task's channels into one order, aligns their barriers, and combines their watermarks.
 *
 * <p>Any thread may {@link #add}, and one other may {@link #tellOwnShare}; all else belongs to the
 * task's thread.
 */
public final class Inbox {
  /** How something comes to a task. */
  public enum Carriage {
    /** A batch for this task alone, which took credit. */
    DIRECT,
    /** Word that a producer has started, fallen idle, woken or ended. */
    NEWS,
    /** The watermarks of many producers, which neither wake a channel nor make it idle. */
    SUMMARY
  }

  /**
   * What a task is given, or takes.
   *
   * @param epoch how many barriers its producer had sent in this attempt
   * @param earlier the {@link ChannelWatermarks} that come before the batch
   */
  public record Arrival(
      int channel, Batch batch, long nanos, long epoch, Carriage carriage, Bytes earlier) {
    public Arrival(int channel, Batch batch, long nanos) {
      this(channel, batch, nanos, 0, Carriage.DIRECT);
    }

    Arrival(int channel, Batch batch, long nanos, long epoch, Carriage carriage) {
      this(channel, batch, nanos, epoch, carriage, Bytes.EMPTY);
    }

    Arrival withoutBarrier() {
      return batch.barrier() == null
          ? this
          : new Arrival(channel, Batch.saying(batch.watermark()), nanos, epoch, carriage, earlier);
    }
  }

  /** What it has heard up to a barrier, for a task that moves. */
  public record Heard(
      Watermarks.Learnt watermarks,
      List<Integer> unheard,
      List<Integer> tablesBehind,
      long start,
      long given,
      boolean paused) {}

  /** The watermark of the empty batch which says that a channel has woken behind its barrier. */
  public static final long WOKE = Long.MIN_VALUE;

  private final Queue<Arrival> arrived = new ConcurrentLinkedQueue<>();
  private final AtomicLong queuedRecords = new AtomicLong();
  private final List<Plan.Channel> channels;
  private final @Nullable Senders senders;
  final DriverClock clock;
  private final Watermarks watermarks;
  private final Rows rows = new Rows();
  private final ChannelWatermarks.Writer earlier = new ChannelWatermarks.Writer();

  /** Arrivals of later epochs. */
  private final List<Arrival> held = new ArrayList<>();

  private final ArrayDeque<Arrival> released = new ArrayDeque<>();
  private long epoch;
  private int alignedShuffles;
  private boolean paused;

  /** The merged watermark as the last batch was polled. */
  private long given = Long.MIN_VALUE;

  /** The channels whose records are paced if they come from the only partition. */
  private final BitSet paced = new BitSet();

  /** Whether a sender that has input says so first, as {@link Outlet#say} does. */
  private boolean awakeComesFirst;

  private boolean awaitsGrace = true;

  /** The channels of tables that have yet to reach the watermark that the task started at. */
  private final BitSet tablesBehind = new BitSet();

  private long start;

  /** Arrivals of one channel, which wait until it is known whether that is alone. */
  private final ArrayDeque<Arrival> early = new ArrayDeque<>();

  /**
   * One whose senders need no credit and send no barriers. The merged watermark starts at {@code
   * watermark}, and never falls.
   */
  public Inbox(List<Plan.Channel> channels, long watermark, DriverClock clock) {
    this(channels, null, watermark, clock);
  }

  Inbox(List<Plan.Channel> channels, @Nullable Senders senders, long watermark, DriverClock clock) {
    this.clock = clock;
    this.channels = channels;
    this.senders = senders;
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
    watermarks.unheard.clear(channel);
  }

  /** Senders are told only real watermarks, since the lowest numbers are signals to them. */
  private long forSenders() {
    long merged = watermarks.merged();
    return merged == EndOfInput.OF_TABLE ? Long.MIN_VALUE : merged;
  }

  void noteLookedUp(int channel) {
    watermarks.noteLookedUp(channel);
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
   * Has a sender's records wait while they may be those of the only partition, but other channels
   * still hold the watermark back. That ends once each has spoken, which it does before it reads or
   * as soon as it finds nothing to read, and otherwise with the grace of those that are idle.
   */
  void awaitTasksOf(String sender) {
    channelsOf(sender).forEach(paced::set);
    watermarks.unheard.or(paced);
  }

  /** Has records wait for first words alone. Those that come during a grace count as merged. */
  void awaitNoGrace() {
    awaitsGrace = false;
  }

  /** Takes every channel for unknown until it has spoken, since it may have ended long ago. */
  void awaitFirstWords() {
    watermarks.unheard.set(0, channels.size());
    awakeComesFirst = true;
  }

  /** Whether records may have to wait until this channel has said if it has input. */
  public boolean awaits(int channel) {
    return !paced.isEmpty() && watermarks.unheard.get(channel);
  }

  /** Takes a channel to have said that it has input. */
  public void noteInput(int channel) {
    noteWord(channel, WOKE);
  }

  /** Whether some channel is known to have input. */
  public boolean hasInput() {
    return watermarks.hasInput();
  }

  /** Whether that is so, or it is known that none has. */
  public boolean knowsItsInput() {
    return !awakeComesFirst
        || watermarks.unheard.stream().noneMatch(watermarks::isAwake)
        || hasInput();
  }

  /** A first word that is a watermark is only the prelude to idleness, or to the end. */
  private void noteWord(int channel, long said) {
    if (!awakeComesFirst || said == WOKE || said > Logic.MAX_TIME) {
      watermarks.unheard.clear(channel);
    }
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
    queuedRecords.addAndGet(Rows.packedCount(arrival.batch.records()));
    arrived.add(arrival);
  }

  /** About how many records wait beyond the two that any channel may send. Any thread may ask. */
  public long queuedRecords() {
    return Math.max(0, queuedRecords.get() - 2L * channels.size());
  }

  /** Has the senders allow for waits, as {@link RecentWork#overlap} does. */
  public void overlap(long waitNanos) {
    if (senders != null) {
      senders.overlap(waitNanos);
    }
  }

  /** Tells the senders what share of the task's time its records take, if that is news. */
  public void tellOwnShare(double share) {
    if (senders != null) {
      senders.tellOwnShare(share);
    }
  }

  /** Tells the senders whether the sources before this task must stop reading, if that is news. */
  public void pauseSenders(boolean pause) {
    if (pause != paused && senders != null) {
      senders.tell(pause ? Peer.PAUSE : Peer.RESUME);
    }
    paused = pause;
  }

  /** The next batch of this epoch, or null if none is here. */
  public @Nullable Arrival poll() {
    while (true) {
      if (!early.isEmpty() && !watermarks.mayBeAlone(early.getFirst().channel, awaitsGrace)) {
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
      Arrival taken = next.carriage == Carriage.SUMMARY ? admitSummary(next) : admit(next);
      if (taken != null) {
        given = watermarks.merged();
        return taken;
      }
    }
  }

  /** Returns null if it has to wait. */
  private @Nullable Arrival admit(Arrival next) {
    long watermark = watermarks.merged();
    boolean idle = idle();
    boolean awaitedTables = awaitsTables();
    noteWord(next.channel, next.batch.length() > 0 ? WOKE : next.batch.watermark());
    boolean woke = watermarks.arrived(next.channel, next.batch.watermark(), next.nanos);
    if (next.epoch > epoch && (early.isEmpty() || !isEarly(next))) {
      held.add(next);
      // The batch belongs to the next epoch, but its channel holds the watermark back from now.
      // This epoch's log must say so, or a trial would take the task for idle.
      return woke ? new Arrival(next.channel, Batch.saying(WOKE), next.nanos) : null;
    } else if (isEarly(next)) {
      early.add(next);
      if (Idleness.is(next.batch.watermark())) {
        watermarks.endGrace(); // All are idle again, so the next to wake must start another.
      }
      return null;
    }
    take(next);
    // News that changes nothing for the task goes with the next, so a wide start takes few steps.
    Arrival last = next;
    while (last.carriage == Carriage.NEWS
        && watermarks.merged() == watermark
        && idle() == idle
        && awaitsTables() == awaitedTables
        && newsIsNext()) {
      earlier.add(last.channel, last.batch.watermark());
      last = released.isEmpty() ? arrived.remove() : released.remove();
      take(last);
    }
    Bytes others = earlier.take();
    return others.length() == 0
        ? last
        : new Arrival(last.channel, last.batch, last.nanos, epoch, Carriage.NEWS, others);
  }

  private boolean newsIsNext() {
    Arrival next = released.isEmpty() ? arrived.peek() : released.peek();
    return next != null && next.carriage == Carriage.NEWS && next.epoch <= epoch && early.isEmpty();
  }

  /** Returns what was taken of it, as a batch of its last channel, or null if that is no news. */
  private @Nullable Arrival admitSummary(Arrival summary) {
    watermarks.passTime(summary.nanos);
    if (!early.isEmpty() || summary.epoch > epoch) {
      (early.isEmpty() ? held : early).add(summary);
      return null;
    }
    Senders from = Objects.requireNonNull(senders);
    Barrier barrier = summary.batch.barrier();
    boolean rose = false;
    boolean anyIdle = false;
    int channel = -1;
    long said = Long.MIN_VALUE;
    for (var all = new ChannelWatermarks(summary.earlier, channels.size()); all.next(); ) {
      boolean idle = Idleness.is(all.watermark());
      anyIdle |= idle;
      if (idle == watermarks.saidIdle(all.channel())
          || watermarks.of(all.channel()) == Long.MAX_VALUE) {
        if (channel >= 0) {
          earlier.add(channel, said);
        }
        channel = all.channel();
        said = all.watermark();
        rose |= said > watermarks.of(channel) || tablesBehind.get(channel);
        hear(channel, said, summary.nanos);
      }
    }
    Bytes others = earlier.take();
    if (barrier == null) {
      from.tookFloorOf(summary.channel);
    } else {
      alignedShuffles++;
    }
    if (anyIdle) {
      // A task with no partition needs to know what time a new one should have.
      from.tell(forSenders());
    }
    if (barrier == null && !rose && watermarks.merged() == given) {
      return null;
    }
    var batch = new Batch(new byte[0], said, barrier);
    return new Arrival(
        Math.max(channel, summary.channel), batch, summary.nanos, epoch, Carriage.SUMMARY, others);
  }

  private boolean isEarly(Arrival next) {
    return early.isEmpty()
        ? paced.get(next.channel)
            && next.batch.length() > 0
            && watermarks.mayBeAlone(next.channel, awaitsGrace)
        : next.channel == early.getFirst().channel;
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

  /** The batches of records that are here, in about the order that they will be polled. */
  public Iterator<Arrival> waiting() {
    return Stream.concat(released.stream(), arrived.stream())
        .filter(next -> next.epoch <= epoch && next.batch.length() > 0)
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

  private void take(Arrival next) {
    Batch batch = next.batch;
    queuedRecords.addAndGet(-Rows.packedCount(batch.records()));
    if (!batch.stamps().isEmpty() && watermarks.hasSiblings(next.channel)) {
      rows.load(batch.records());
      rows.moveTo(rows.count() - 1);
      watermarks.takeStamp(next.channel, batch.stamps().of(rows.count() - 1, rows.time()));
    }
    hear(next.channel, batch.watermark(), next.nanos);
    if (next.carriage == Carriage.DIRECT && senders != null) {
      senders.took(next.channel, batch, forSenders());
    }
  }

  /** Takes a watermark or an {@link Idleness}, which the task learns with the next batch. */
  public void hear(int channel, long said) {
    hear(channel, said, clock.nanos());
  }

  private void hear(int channel, long said, long nanos) {
    noteWord(channel, said);
    watermarks.take(channel, said, nanos);
    if (said >= start || Idleness.is(said)) {
      tablesBehind.clear(channel);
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
    return riseFrom(before);
  }

  /** Likewise, for a grace that has run out though nothing has arrived to end it. */
  @Nullable Arrival afterGrace() {
    long before = watermarks.merged();
    long now = clock.nanos();
    if (arrived.isEmpty() && released.isEmpty() && early.isEmpty()) {
      watermarks.passTime(now);
    }
    return riseFrom(before);
  }

  private @Nullable Arrival riseFrom(long before) {
    for (int channel = 0; watermarks.merged() > before && channel < channels.size(); channel++) {
      if (watermarks.countsAsIdle(channel)) {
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
    return senders != null && alignedShuffles == senders.shuffles();
  }

  /** Closes it once the barrier at which its task leaves the node is {@link #allAligned}. */
  Heard leave() {
    Objects.requireNonNull(senders).leave();
    return new Heard(
        watermarks.learnt(),
        watermarks.unheard.stream().boxed().toList(),
        tablesBehind.stream().boxed().toList(),
        start,
        given,
        paused);
  }

  /**
   * Stands as another node's inbox did at a barrier, after so many others. It must not have been
   * polled.
   */
  void takeOver(Heard heard, long barriersBefore) {
    watermarks.takeOver(heard.watermarks);
    watermarks.unheard.clear();
    heard.unheard.forEach(watermarks.unheard::set);
    tablesBehind.clear();
    heard.tablesBehind.forEach(tablesBehind::set);
    start = heard.start;
    given = heard.given;
    paused = heard.paused;
    epoch = barriersBefore;
  }

  /** Opens every channel again. What was held arrived before anything not yet looked at. */
  void beginEpoch() {
    watermarks.beginEpoch();
    epoch++;
    if (senders != null) {
      senders.beginEpoch(epoch, paused);
    }
    alignedShuffles = 0;
    held.reversed().forEach(released::addFirst);
    held.clear();
  }
}
