package dev.reprise.history.flow;

import dev.reprise.capture.log.ChannelWatermarks;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.Stamps;
import dev.reprise.history.flow.Passage.Sent;
import dev.reprise.history.flow.Passage.Signal;
import dev.reprise.replay.bundle.Step;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.runtime.exchange.Inbox;
import dev.reprise.runtime.exchange.KeyedDriver;
import dev.reprise.store.Damaged;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the network and the clock before a task's {@link Inbox}. It decides only which
 * batch arrives next, and when. Production's own {@link KeyedDriver} makes watermarks of that.
 *
 * <ul>
 *   <li>A record takes the place of the one that its event sent on that channel in production.
 *   <li>A record that is no longer sent leaves its place empty.
 *   <li>Anything else keeps its order on its channel. Within that room, it arrives before the first
 *       step that the task took after the sender's clock.
 * </ul>
 */
final class Scheduler {
  /** The task behind the inbox. */
  interface Receiver {
    /**
     * Handles the next batch that the inbox gives out, and returns that, or null if it has none.
     */
    Inbox.@Nullable Arrival receive() throws IOException;
  }

  private static final long NO_GRACE = Long.MAX_VALUE;
  private static final int BATCH_BYTES = 32 << 10;

  final Inbox inbox;

  /** The records of the batch that is being handled. */
  final Feed feed = new Feed();

  private final Receiver receiver;
  private final List<Plan.Channel> senders;
  private final List<ChannelCursor> running = new ArrayList<>();

  /** The channels whose senders can't be run, so that only the log says what came on them. */
  private final Set<ChannelCursor> notRun = new LinkedHashSet<>();

  private final Map<Integer, ChannelCursor> byRecordedChannel = new HashMap<>();
  private final int recordedChannels;
  private final boolean hasRecordedChannels;

  /**
   * The idle channels that count as awake, since one of them woke behind its barrier. That ends a
   * wait at once, but up to release 0.4.0 only the next epoch's log says which channel it was.
   */
  private final Set<ChannelCursor> presumedAwake = new LinkedHashSet<>();

  /** Whether production's records had to wait during a grace, unless another channel woke. */
  private final boolean productionWaited;

  /** When production took the records that are being delivered, if its watermark stayed back. */
  private long releasedAt = Long.MAX_VALUE;

  /** Production's watermark, as of the last of its batches. */
  private long was;

  /** Whether watermarks are to reach the task only with a later batch, as production's did. */
  private boolean quiet;

  /** The last channel of those, until such a batch comes. */
  private @Nullable ChannelCursor untold;

  /** When the batch that the inbox is given arrives. */
  private long now;

  Scheduler(
      Wiring wiring,
      Plan.Task task,
      LogHeader production,
      long watermark,
      boolean productionWaited,
      Receiver receiver) {
    this.productionWaited = productionWaited;
    this.receiver = receiver;
    this.senders = wiring.is.channels(task);
    this.inbox = new Inbox(senders, watermark, () -> now);
    this.was = production.watermark();
    for (int number = 0; number < senders.size(); number++) {
      int recorded = wiring.recordedChannel(senders.get(number));
      var channel =
          new ChannelCursor(number, recorded != Wiring.NONE, production.follows(Rule.END_OF_INPUT));
      if (channel.recorded) {
        byRecordedChannel.put(recorded, channel);
      }
      if (wiring.runs(senders.get(number).producer().operator())) {
        running.add(channel);
      } else if (channel.recorded) {
        notRun.add(channel);
      } else {
        inbox.ignoreTimeOf(number);
      }
    }
    Plan.Task before = wiring.recorded(task);
    this.recordedChannels = before == null ? 0 : wiring.was.channels(before).size();
    this.hasRecordedChannels = before != null && recordedChannels == byRecordedChannel.size();
  }

  void beginEpoch(Traffic traffic, long clock) {
    now = clock;
    feed.beginEpoch();
    feed.clear();
    for (ChannelCursor channel : running) {
      Plan.Channel from = senders.get(channel.number);
      channel.beginEpoch(traffic.channel(from.producer(), from.route()));
    }
  }

  /** Whether what is left to arrive is just what production held, by its channels' numbers. */
  boolean holdsOnly(IntFunction<Bytes> production) {
    return hasRecordedChannels
        && running.stream().allMatch(it -> it.recorded || it.holdsOnly(Bytes.EMPTY))
        && byRecordedChannel.entrySet().stream()
            .allMatch(it ->
                notRun.contains(it.getValue())
                    || it.getValue().holdsOnly(production.apply(it.getKey())));
  }

  /** Notes one of production's batches that came from its snapshot, and not on a channel. */
  void takeRestored(Step step, LogEntry.Input batch) {
    feed.clear();
    was = Math.max(was, batch.watermark());
    if (step.events() > 0) {
      feed.replacing(batch.records(), step.events(), step.firstEvent());
    }
  }

  /** Leaves all that has yet to arrive to the next epoch. */
  void hold() {
    running.forEach(ChannelCursor::hold);
  }

  /**
   * Gives the inbox what its senders had said before the run began in the middle of an attempt. The
   * channels start idle and then wake, so that there is a grace, as there may have been in
   * production. Its time is already up, unless the watermark that the task starts at is still held
   * by it.
   */
  void resume(long clock) throws IOException {
    long start = Math.max(EndOfInput.last(inbox.watermark()), -Logic.MAX_TIME);
    now = clock - Logic.GRACE_MILLIS;
    List<ChannelCursor> all = Stream.concat(running.stream(), notRun.stream()).toList();
    for (ChannelCursor channel : all) {
      arrive(channel, ChannelCursor.saying(Idleness.upTo(start)));
    }
    for (ChannelCursor channel : all) {
      while (channel.peek() instanceof Signal it
          && it.clock() == Passage.EARLIER
          && !it.idle()
          && it.is() != Long.MAX_VALUE) {
        channel.passNext(feed);
      }
      arrive(channel, channel.again());
    }
    for (ChannelCursor channel : running) {
      while (channel.peek() instanceof Signal it && it.clock() == Passage.EARLIER) {
        channel.passNext(feed);
      }
      send(channel, Bytes.EMPTY, Stamps.NONE);
    }
    now = clock;
    if (inbox.isHeldByGrace()
        && (standsAsRecorded() || running.stream().anyMatch(ChannelCursor::mayWake))) {
      inbox.restartGrace();
    }
  }

  /** Delivers what stands in place of one of production's batches, which it took at this clock. */
  void deliver(Step step, LogEntry.Input batch, long clock) throws IOException {
    long reached = inbox.watermark();
    boolean inStep = reached == was;
    boolean rises = batch.watermark() > was;
    for (LogEntry.Input earlier : earlier(batch)) {
      quiet = true;
      deliver(step, earlier, clock, reached, inStep, false);
    }
    quiet = false;
    deliver(step, batch, clock, reached, inStep, rises);
    if (untold != null) {
      feed.clear();
      arrive(untold, untold.again());
    }
  }

  /** The watermarks that came with a batch, as batches that left production's own as it was. */
  List<LogEntry.Input> earlier(LogEntry.Input batch) {
    List<LogEntry.Input> batches = new ArrayList<>();
    for (var all = new ChannelWatermarks(batch.earlier(), recordedChannels); all.next(); ) {
      batches.add(
          new LogEntry.Input(all.channel(), all.watermark(), was, Bytes.EMPTY, batch.earlier()));
    }
    return batches;
  }

  private void deliver(
      Step step, LogEntry.Input batch, long clock, long reached, boolean inStep, boolean rises)
      throws IOException {
    ChannelCursor channel = take(step, batch, clock);
    if (channel == null) {
      return;
    }
    if (batch.channelWatermark() == Inbox.WOKE) {
      inbox.noteInput(channel.number);
    }
    for (ChannelCursor unheard : notRun) {
      if (unheard.sentAt() == Passage.EARLIER) {
        unheard.sayAsRecorded(EndOfInput.plain(was), Passage.EARLIER);
        send(unheard, Bytes.EMPTY, Stamps.NONE);
      }
    }
    // No log has the moment at which a grace ended. While all that arrives is as in production, the
    // rise of production's watermark shows it, and otherwise the senders' clocks must do.
    boolean logShowsGrace = inStep && graceEnd() != NO_GRACE && standsAsRecorded(reached);
    // A batch that wakes an idle task begins a new grace, and so keeps its own time.
    now =
        logShowsGrace && !inbox.idle()
            ? Math.min(channel.sentAt(), graceEnd() - 1)
            : channel.sentAt();
    now = now == Passage.EARLIER ? clock - Logic.GRACE_MILLIS : now;
    // The log has a batch in pieces, each of which ends at the stamp of the record after it.
    if (!Idleness.is(batch.channelWatermark()) && channel.nextStamp() != Stamps.UNSTAMPED) {
      inbox.takeStamp(channel.number, Math.min(channel.nextStamp(), was));
    }
    boolean woke = channel.isAwake() && presumedAwake.remove(channel);
    if (rises && !woke) {
      stopPresuming();
    }
    // Records also stop waiting when their own channel falls idle again.
    boolean heldBack = !rises && batch.channelWatermark() > was && channel.staysAwake();
    releasedAt = productionWaited && step.events() > 0 && heldBack ? clock : Long.MAX_VALUE;
    send(channel, feed.records(), feed.takeStamps());
    releasedAt = Long.MAX_VALUE;
    if (woke) {
      stopPresuming();
    }
    if (logShowsGrace && inbox.watermark() < was && inbox.isHeldByGrace()) {
      now = graceEnd();
      arrive(channel, channel.again());
    }
  }

  /** Puts the records that stand in place of a batch into the feed, and delivers nothing. */
  @Nullable ChannelCursor take(Step step, LogEntry.Input batch, long clock) throws Damaged {
    feed.clear();
    was = Math.max(was, batch.watermark());
    ChannelCursor channel = byRecordedChannel.get(batch.channel());
    if (channel != null && notRun.contains(channel)) {
      channel.takeRecorded(step, batch, clock, feed);
    } else if (channel != null) {
      channel.take(step, batch, clock, feed);
    }
    return channel;
  }

  /**
   * The channel with the first passage that was sent before a time and has no place in the log.
   *
   * @param before {@link Long#MAX_VALUE} at the end of the epoch, when the log has no more places
   */
  @Nullable ChannelCursor firstUnplaced(long before) throws Damaged {
    ChannelCursor first =
        first(
            before, before == Long.MAX_VALUE ? ChannelCursor::remaining : ChannelCursor::unplaced);
    if (first != null && first.peek() instanceof Sent it && it.replaced() > 0) {
      throw new Damaged(
          "a log has fewer records from "
              + senders.get(first.number).producer()
              + " than that sent");
    }
    return first;
  }

  private @Nullable ChannelCursor first(
      long before, Function<ChannelCursor, @Nullable Passage> next) {
    ChannelCursor first = null;
    long earliest = before;
    for (ChannelCursor channel : running) {
      Passage passage = next.apply(channel);
      if (passage != null && passage.clock() < earliest) {
        first = channel;
        earliest = passage.clock();
      }
    }
    return first;
  }

  /**
   * Puts a channel's next passage into the feed, and delivers nothing. What was sent in the same
   * moment comes with it, or each operator in a row would multiply the signals.
   */
  void takeNext(ChannelCursor channel) {
    feed.clear();
    do {
      channel.passNext(feed);
    } while (feed.records().length() < BATCH_BYTES && channel.goesOnAtOnce());
  }

  void deliverNext(ChannelCursor channel) throws IOException {
    takeNext(channel);
    now = channel.sentAt();
    send(channel, feed.records(), feed.takeStamps());
  }

  private void send(ChannelCursor channel, Bytes records, Stamps stamps) throws IOException {
    for (Batch batch : channel.batches(records, stamps)) {
      arrive(channel, batch);
      batch.release();
    }
  }

  /**
   * The inbox may hold records back until it has heard from other channels, or their grace is over.
   * They must be handled in their own step, so what would have arrived meanwhile comes now.
   */
  private void arrive(ChannelCursor channel, Batch batch) throws IOException {
    if (quiet && batch.length() == 0) {
      inbox.hear(channel.number, batch.watermark());
      untold = channel;
      return;
    }
    quiet = false;
    untold = null;
    inbox.add(channel.number, batch);
    while (receiver.receive() == null) {
      if (hearOfInput(running.stream().filter(ChannelCursor::isAwake))) {
        continue;
      }
      long graceEnd = graceEnd();
      ChannelCursor other =
          first(graceEnd, it -> !it.isAwake() && it.peek() instanceof Signal next ? next : null);
      if (other != null) {
        other.passNext(feed);
        now = other.sentAt();
        send(other, Bytes.EMPTY, Stamps.NONE);
      } else if (graceEnd != NO_GRACE && releasedAt < graceEnd) {
        releasedAt = Long.MAX_VALUE;
        presumeAwake(channel);
      } else if (graceEnd != NO_GRACE && now < graceEnd) {
        now = graceEnd;
      } else if (!hearOfInput(Stream.concat(running.stream(), notRun.stream()))) {
        throw new IllegalStateException("a task waits for a sender that never speaks");
      }
    }
  }

  /** Takes some of the channels that records wait for to have input, and says if there were any. */
  private boolean hearOfInput(Stream<ChannelCursor> channels) {
    List<ChannelCursor> unheard = channels.filter(it -> inbox.awaits(it.number)).toList();
    unheard.forEach(it -> inbox.noteInput(it.number));
    return !unheard.isEmpty();
  }

  private void presumeAwake(ChannelCursor waiting) throws IOException {
    for (ChannelCursor other : byRecordedChannel.values()) {
      if (other != waiting && !other.isAwake()) {
        presumedAwake.add(other);
        arrive(other, ChannelCursor.saying(Long.MIN_VALUE));
      }
    }
  }

  private void stopPresuming() throws IOException {
    for (ChannelCursor other : presumedAwake) {
      arrive(other, other.again());
    }
    presumedAwake.clear();
  }

  private long graceEnd() {
    long left = inbox.graceLeftNanos();
    return left == Long.MAX_VALUE ? NO_GRACE : now + TimeUnit.NANOSECONDS.toMillis(left);
  }

  /** Whether records, or word of waking, had been sent by a time and have yet to arrive. */
  boolean hasInputOnItsWay(long clock) {
    return first(
            clock + 1, it -> it.peek() instanceof Signal next && next.idle() ? null : it.peek())
        != null;
  }

  long recordedWatermark() {
    return was;
  }

  /** Whether the task has heard just what production's had by now. */
  boolean standsAsRecorded() {
    return inbox.watermark() == was && standsAsRecorded(was);
  }

  private boolean standsAsRecorded(long reached) {
    for (ChannelCursor channel : running) {
      if (!channel.standsAsRecorded(EndOfInput.plain(reached))) {
        return false;
      }
    }
    return hasRecordedChannels;
  }
}
