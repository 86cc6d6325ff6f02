package dev.reprise.history.flow;

import static java.util.stream.Collectors.toSet;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.task.TableCopies;
import dev.reprise.replay.bundle.Step;
import dev.reprise.runtime.exchange.Batch;
import dev.reprise.runtime.exchange.Idleness;
import dev.reprise.store.Damaged;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Merges what a task's senders now send, in the order that its log has.
 *
 * <ul>
 *   <li>A record takes the place of the one that its event sent on that channel in production.
 *   <li>A record that is no longer sent leaves its place empty.
 *   <li>An added record keeps its order among its channel's records and watermarks. Within that
 *       room, it comes before the first batch that the task took after the sender's clock.
 * </ul>
 *
 * The task has production's watermarks, except while those of a sender differ from production's.
 */
final class RecordedMerge {
  private static final long NO_GRACE = Long.MAX_VALUE;

  private final List<Inlet> inlets = new ArrayList<>();
  private final Map<Integer, Inlet> byRecordedChannel = new HashMap<>();
  private final Set<Inlet> notRun = new HashSet<>();

  /** The limits of production's idle channels that the code lacks. */
  private final Map<Integer, Long> lostLimits = new HashMap<>();

  /** Those that may hold the watermark back. */
  private final List<Inlet> timed = new ArrayList<>();

  /** Those that have something in this epoch for which production's log has no place. */
  private final List<Inlet> irregular = new ArrayList<>();

  final Feed feed = new Feed();

  /** The highest watermark that any of production's channels has brought. */
  private long highestHeard;

  /**
   * How far beyond that its consumers moved the task on while it was idle, in production and now.
   */
  private long wasMovedTo;

  private long movedTo = Long.MIN_VALUE;

  private long was;
  private long is;
  private long clock;

  /** When the grace ends by the clocks, for where production's watermark does not show it. */
  private long graceEnd = NO_GRACE;

  private long epochStart;

  private final Asking asking;
  private final boolean ownEnd;
  private final boolean skipsSilent;
  private final boolean paces;

  /**
   * Starts at production's watermark and the task's own.
   *
   * @param asking hears how far the task would go
   * @param ownEnd whether the last watermark before the end may be another than production's
   * @param skipsSilent whether the task, unlike production's, would wait to hear which of a
   *     source's tasks have nothing to read
   * @param paces whether the task cuts ordered input where its timers fall due
   */
  RecordedMerge(
      Wiring wiring,
      Dataflow dataflow,
      Plan.Task task,
      Asking asking,
      long was,
      long is,
      boolean ownEnd,
      boolean skipsSilent,
      boolean paces) {
    this.paces = paces;
    this.ownEnd = ownEnd;
    this.skipsSilent = skipsSilent;
    this.asking = asking;
    this.highestHeard = was;
    this.wasMovedTo = was; // It may have been, in an earlier attempt.
    this.was = was;
    this.is = is;
    Set<Integer> timeless =
        TableCopies.timeless(dataflow, wiring.is, task).boxed().collect(toSet());
    List<Plan.Channel> channels = wiring.is.channels(task);
    for (int number = 0; number < channels.size(); number++) {
      Plan.Channel channel = channels.get(number);
      int recorded = wiring.recordedChannel(channel);
      var inlet =
          new Inlet(
              number,
              channel,
              recorded != Wiring.NONE,
              EndOfInput.plain(was),
              EndOfInput.plain(is));
      boolean runs = wiring.runs(channel.producer().operator());
      if (inlet.recorded) {
        byRecordedChannel.put(recorded, inlet);
      }
      (runs ? inlets : notRun).add(inlet);
      if ((runs || inlet.recorded) && !timeless.contains(number)) {
        timed.add(inlet);
      }
    }
  }

  void noteLeading(int channel) {
    timed.forEach(it -> it.leading |= it.number == channel);
  }

  /** The task needs finer cuts than production's, and so watermarks that its log may lack. */
  void noteFinerCuts() {
    inlets.forEach(
        it -> it.understated = it.channel.producer().operator().kind() != Plan.Kind.SOURCE);
  }

  /** Production's log may not say when a channel fell idle. */
  void noteUnmarked() {
    inlets.forEach(it -> it.unmarked = true);
  }

  /** Production's watermark did not wait for the channel that it gave this number. */
  void noteIgnored(int recordedChannel) {
    Inlet inlet = byRecordedChannel.get(recordedChannel);
    if (inlet != null && !notRun.contains(inlet)) {
      inlet.ignored = true;
    }
  }

  void beginEpoch(Traffic traffic, long startClock) {
    epochStart = startClock;
    feed.beginEpoch();
    irregular.clear();
    for (Inlet inlet : inlets) {
      if (inlet.beginEpoch(traffic.channel(inlet.channel.producer(), inlet.channel.route()))) {
        irregular.add(inlet);
      }
    }
  }

  /**
   * What stands in place of one of production's batches. Its events are those of the feed.
   *
   * @param follows says whether the task goes to a watermark to which production's was moved on
   */
  LogEntry.Input take(Step step, LogEntry.Input batch, long at, BooleanSupplier follows)
      throws Damaged {
    feed.clear();
    clock = at;
    boolean wasIdle = isIdle();
    boolean rises = batch.watermark() > was;
    was = Math.max(was, batch.watermark());
    Inlet inlet = byRecordedChannel.get(batch.channel());
    if (inlet != null && notRun.contains(inlet)) {
      inlet.takeRecorded(step, batch, feed);
    } else if (inlet != null) {
      inlet.overstated = paces && !rises && is < EndOfInput.plain(was);
      inlet.take(step, batch, clock, feed);
    } else if (Idleness.is(batch.channelWatermark()) && batch.channelWatermark() != Batch.IDLE) {
      lostLimits.put(batch.channel(), Idleness.limit(batch.channelWatermark()));
    } else {
      lostLimits.remove(batch.channel());
    }
    noteWaking(wasIdle);
    if (!Idleness.is(batch.channelWatermark())) {
      highestHeard = Math.max(highestHeard, EndOfInput.last(batch.channelWatermark()));
    }
    if (rises && was > highestHeard && !EndOfInput.is(was) && isIdle()) {
      wasMovedTo = was;
      movedTo = follows.getAsBoolean() ? Math.max(movedTo, was) : movedTo;
    }
    if (rises) {
      timed.forEach(it -> it.passedBy = it.was < EndOfInput.plain(was));
    }
    return input(inlet == null ? 0 : inlet.number);
  }

  /**
   * The next batch that production did not have and that was sent before a time, or null.
   *
   * @param before {@link Long#MAX_VALUE} at the end of the epoch
   */
  LogEntry.@Nullable Input takeUnplaced(long before) throws Damaged {
    boolean ending = before == Long.MAX_VALUE;
    while (true) {
      Inlet first = null;
      clock = before;
      for (Inlet inlet : ending ? inlets : irregular) {
        Passage next = inlet.unplaced(ending);
        if (next != null && next.clock() < clock) {
          first = inlet;
          clock = next.clock();
        }
      }
      feed.clear();
      boolean standsOtherwise = false;
      if (graceEnd <= (clock == Long.MAX_VALUE ? epochStart : clock)) {
        clock = graceEnd;
        graceEnd = NO_GRACE;
      } else if (first == null) {
        return null;
      } else {
        boolean wasIdle = isIdle();
        long owed = first.owedAfter();
        first.takeUnplaced(feed);
        standsOtherwise = isIdle() != wasIdle || (wasIdle && first.owedAfter() != owed);
        noteWaking(wasIdle);
      }
      long reached = is;
      LogEntry.Input input = input(first == null ? 0 : first.number);
      if (feed.count() > 0 || is > reached || standsOtherwise) {
        return input;
      }
    }
  }

  private void noteWaking(boolean wasIdle) {
    graceEnd = wasIdle && !isIdle() ? clock + Logic.GRACE_MILLIS : graceEnd;
  }

  /** An empty batch that takes the idle task as near to a watermark as it can go, or null. */
  LogEntry.@Nullable Input moveOn(long watermark, long at) {
    if (watermark <= movedTo) {
      return null;
    }
    feed.clear();
    clock = at;
    movedTo = watermark;
    long reached = is;
    LogEntry.Input input = input(0);
    return is > reached ? input : null;
  }

  /** When the last batch was sent. */
  long clock() {
    return clock;
  }

  private LogEntry.Input input(int channel) {
    long wanted = lowestWatermark(skipsSilent || wouldHaveWaited(channel));
    boolean moved = movedTo > wanted && isIdle();
    wanted = moved ? movedTo : wanted;
    long lowest = wanted;
    for (Inlet inlet : timed) {
      lowest = inlet.allowed(lowest);
    }
    asking.compare(timed, wanted, Math.max(wanted, is) < EndOfInput.plain(was));
    if (lowest < wanted) {
      asking.isHeld(timed, wanted, moved, clock);
    }
    // What is on its way may be the answer to a wish, so it must not change what the task asks.
    for (Inlet inlet : timed) {
      lowest = Math.min(lowest, inlet.ceiling(EndOfInput.plain(was), clock));
    }
    if (!EndOfInput.is(lowest)) {
      is = Math.max(is, lowest);
    } else if (!EndOfInput.is(is)) {
      is = ownEnd ? EndOfInput.after(lastWatermark()) : was;
    }
    return new LogEntry.Input(channel, EndOfInput.plain(is), is, feed.records());
  }

  /**
   * Whether the feed's records would wait to hear that a source's other tasks have nothing to read.
   * Production's batch did not, if it had none.
   */
  private boolean wouldHaveWaited(int channel) {
    return paces
        && feed.count() > 0
        && feed.number(0) < 0
        && timed.stream()
            .filter(it -> it.number == channel || it.silent)
            .allMatch(it -> it.channel.producer().operator().kind() == Plan.Kind.SOURCE)
        && isAlone(channel);
  }

  private long lastWatermark() {
    return timed.stream().mapToLong(it -> it.last).reduce(is, Math::max);
  }

  /**
   * Of production's channels, those count that could have been holding its watermark back. That
   * watermark says nothing of them while it waits for an idle sender's results, or was moved on.
   * Nor does it show the grace that they have when a new channel wakes.
   */
  private long lowestWatermark(boolean withoutSilent) {
    long production = EndOfInput.plain(was);
    boolean held = lostLimits.values().stream().anyMatch(it -> it <= production);
    for (Inlet inlet : timed) {
      held |= inlet.idle && inlet.wasLimit() <= production && production != Long.MAX_VALUE;
      held |=
          graceEnd != NO_GRACE
              && (!inlet.recorded || inlet.isKeptAwake())
              && !inlet.idle
              && inlet.is != Long.MAX_VALUE;
    }
    boolean leftBehind = production == wasMovedTo && is < production && !EndOfInput.is(was);
    boolean guided = !held && !leftBehind;
    boolean asRecorded = true;
    boolean counted = false;
    long lowest = Long.MAX_VALUE;
    long lowestRecorded = Long.MAX_VALUE;
    long lowestIdle = Long.MAX_VALUE;
    long highestIdle = Long.MIN_VALUE;
    for (Inlet inlet : timed) {
      boolean skipped = withoutSilent && inlet.silent;
      asRecorded &= inlet.recorded && inlet.is == inlet.was && !skipped;
      if (!skipped
          && ((inlet.recorded && guided) ? couldHold(inlet, production) : holdsAsNew(inlet))) {
        counted = true;
        lowest = Math.min(lowest, inlet.is);
        lowestRecorded = inlet.recorded ? Math.min(lowestRecorded, inlet.was) : lowestRecorded;
      } else {
        highestIdle = Math.max(highestIdle, inlet.is);
        lowestIdle = inlet.recorded && !skipped ? Math.min(lowestIdle, inlet.is) : lowestIdle;
      }
    }
    if (asRecorded && guided) {
      return production;
    }
    if (guided && production < lowestRecorded && lowestRecorded < Long.MAX_VALUE) {
      lowest = Math.min(lowest, lowestIdle); // Production waits for those too, as in their grace.
    }
    lowest = counted && (lowest < Long.MAX_VALUE || !isWaiting()) ? lowest : highestIdle;
    return asRecorded && !leftBehind ? Math.max(lowest, production) : lowest;
  }

  /** An idle keyed operator may be at production's watermark merely because it was moved there. */
  private boolean couldHold(Inlet inlet, long production) {
    boolean isSource = inlet.channel.producer().operator().kind() == Plan.Kind.SOURCE;
    return (inlet.was == production && (isSource || holdsAsNew(inlet)))
        || (!inlet.idle && !inlet.passedBy);
  }

  /**
   * As in production, a keyed operator's channels are idle only together, and idle ones have a
   * grace once another wakes. A paced task's records would wait that out, so it need not be held
   * for a channel that has no partition.
   */
  private boolean holdsAsNew(Inlet inlet) {
    if (!inlet.idle || (graceEnd != NO_GRACE && !isIdle() && !(paces && inlet.isEmpty()))) {
      return true;
    }
    Plan.Operator sender = inlet.channel.producer().operator();
    return sender.kind() != Plan.Kind.SOURCE
        && timed.stream()
            .filter(it -> it.channel.producer().operator().name().equals(sender.name()))
            .anyMatch(it -> !it.idle && it.is != Long.MAX_VALUE);
  }

  /** Whether a channel that is not counted has yet to end. */
  private boolean isWaiting() {
    return isIdle() || timed.stream().anyMatch(it -> it.silent && it.is != Long.MAX_VALUE);
  }

  /** The time after which idle senders still have results. */
  long owedAfter() {
    return timed.stream().mapToLong(Inlet::owedAfter).reduce(Long.MAX_VALUE, Math::min);
  }

  /** Whether an idle sender may owe other results than production's did. */
  boolean owesItsOwn() {
    return timed.stream().anyMatch(it -> it.idle && it.isOwn());
  }

  /** Whether a sender is awake where production's was idle. */
  boolean isKeptAwake() {
    return timed.stream().anyMatch(Inlet::isKeptAwake);
  }

  /** Whether the task's watermark is not the one that production had at this point. */
  boolean hasOwnTime() {
    // A log of release 0.3.0 does not say which watermark was the last.
    return is != was && EndOfInput.plain(is) != was;
  }

  boolean isIdle() {
    boolean any = false;
    for (Inlet inlet : timed) {
      if (!inlet.idle && inlet.is != Long.MAX_VALUE) {
        return false;
      }
      any |= inlet.is != Long.MAX_VALUE;
    }
    return any;
  }

  /** Whether no other channel holds the watermark back. */
  boolean isAlone(int channel) {
    return timed.stream()
        .allMatch(it -> it.number == channel || it.silent || it.idle || it.is == Long.MAX_VALUE);
  }
}
