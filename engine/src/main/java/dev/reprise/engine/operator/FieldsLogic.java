package dev.reprise.engine.operator;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.api.Emitter;
import dev.reprise.api.KeyState;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.KeyAlarm;
import dev.reprise.api.internal.Stops;
import dev.reprise.api.internal.ValueCopier;
import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.record.Rule;
import dev.reprise.effects.Outside;
import dev.reprise.effects.Redirected;
import dev.reprise.engine.graph.LoadedValue;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.output.EmitterChain;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.collection.ChangedEntries;
import dev.reprise.state.collection.PartTree;
import dev.reprise.state.collection.TimeOrderedView;
import dev.reprise.state.collection.TimerSet;
import dev.reprise.state.collection.Views;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Calls the functions of a process operator that keeps fields or expires its state. {@link
 * dev.reprise.state.collection.TreeSchemas#withFields} has the form of a key's value.
 *
 * <p>What has expired is removed as an event begins, so what the functions see never depends on
 * timers being prompt. The engine keeps one timer for a key, at the earliest of: its own timers, a
 * record that waits for its time, the removal of expired state from a key that gets no more events,
 * and the end of input.
 */
public final class FieldsLogic<K, T, S, R>
    implements KeyedLogic, KeyState<S>, ValueCopier<S>, Stops, KeyAlarm, LoadedValue {
  /** How many times in one lifetime a quiet key is swept, at most. */
  private static final int SWEEPS = 16;

  /** The time of the last timer that can fire. */
  private static final long END = NO_WAKE - 1;

  private static final int ABSENT = 0;
  private static final int PRESENT = 1;

  private final Logic.Processed<K, T, S, R> process;
  private final Codec<K> keyCodec;
  private final RowCodec<T> inputCodec;
  private final Codec<S> stateCodec;
  private final EventSlot slot;
  private final SlotParts parts;
  private final Outbox outbox;
  private final Emitter<R> out;
  private final StateField<?>[] fields;
  private final PartTree[] trees;
  private final TimerSet<?>[] timerSets;
  private final List<Object> views = new ArrayList<>();
  private final ChangedEntries changedEntries;
  private final @Nullable WaitingRecords<T> waiting;
  private final @Nullable ClockTimers clockTimers;
  private final @Nullable AlarmTimes alarms;
  private final boolean ownTimerWaits;
  private final boolean countsTurns;
  private final PartTree[] collections;
  private final TimerChain timerChain;
  private final Runnable callOnTimer = this::callOnTimer;

  private @Nullable S value;
  private long valueTime;
  private long timesSet;

  // Where the value lies in the stored bytes. The end is 0 once a function may have had it.
  private int loadedFrom;
  private int loadedTo;

  private long wake;
  private long alarm;
  private boolean changed;
  private long nextIdLoaded;
  private long wakesSet;

  /** How many entries the key had when this event last ended its clock timers, or -1. */
  private long entriesAtEnd;

  @SuppressWarnings("unchecked")
  public // The dataflow's builder has matched the types.
  static <K, T, S, R> KeyedLogic of(
      Logic.Processed<K, T, S, R> process,
      RowCodec<?> input,
      EventSlot slot,
      EmitterChain chain,
      Emitter<?> out,
      @Nullable AlarmTimes alarms) {
    return new FieldsLogic<>(process, (RowCodec<T>) input, slot, chain, (Emitter<R>) out, alarms);
  }

  private FieldsLogic(
      Logic.Processed<K, T, S, R> process,
      RowCodec<T> inputCodec,
      EventSlot slot,
      EmitterChain chain,
      Emitter<R> out,
      @Nullable AlarmTimes alarms) {
    this.process = process;
    this.keyCodec = Codecs.of(process.keyType());
    this.inputCodec = inputCodec;
    this.stateCodec = Codecs.of(process.stateType());
    this.slot = slot;
    this.parts = slot.parts();
    this.outbox = chain.outbox;
    this.out = out;
    this.fields = process.fields().toArray(StateField<?>[]::new);
    this.timerChain = new TimerChain(slot);
    this.changedEntries = new ChangedEntries(chain::storesChangedEntriesOf);
    List<PartTree> trees = new ArrayList<>();
    List<PartTree> collections = new ArrayList<>();
    List<TimerSet<?>> timerSets = new ArrayList<>();
    List<TimerSet<?>> onClock = new ArrayList<>();
    for (StateField<?> field : process.fields()) {
      trees.add(new PartTree(parts));
      views.add(Views.of(field, trees.getLast(), outbox::time, changedEntries));
      if (views.getLast() instanceof TimerSet<?> timers) {
        (field instanceof StateField.OfTimers<?> it && it.onClock() ? onClock : timerSets)
            .add(timers);
      } else {
        collections.add(trees.getLast());
        if (!slot.follows(Rule.ITERATOR_EDITS)) {
          trees.getLast().makeIteratorsReadOnly();
        }
        if (!slot.follows(Rule.ITERATOR_RANKS)) {
          trees.getLast().makeIteratorsGoByScale();
        }
        if (slot.follows(Rule.EMPTIED_LISTS)) {
          trees.getLast().keepCountUntilLoaded();
        }
      }
    }
    ownTimerWaits = slot.follows(Rule.TIMER_ORDER);
    countsTurns = !slot.follows(Rule.CLOCK_TIMERS);
    if (onClock.isEmpty()) {
      clockTimers = null;
    } else {
      clockTimers =
          countsTurns
              ? new CountedClockTimers(onClock, slot, outbox, callOnTimer)
              : new ClockTimers(onClock, slot, outbox, callOnTimer);
      clockTimers.noteEventTimes();
    }
    this.alarms = clockTimers == null ? null : alarms;
    if (process.outOfOrder() == null) {
      waiting = null;
    } else {
      waiting =
          new WaitingRecords<>(
              new TimeOrderedView(parts),
              process.input().codec(),
              chain.link(process.outOfOrder()));
      trees.add(waiting.records().tree);
    }
    this.trees = trees.toArray(PartTree[]::new);
    this.collections = collections.toArray(PartTree[]::new);
    this.timerSets = timerSets.toArray(TimerSet<?>[]::new);
  }

  @Override
  public void onRecord(Rows row) {
    load(false);
    if (waiting == null) {
      process.onRecord().handle(inputCodec.read(row), this, out);
      changedEntries.store(value);
    } else {
      waiting.add(inputCodec.read(row), slot, outbox);
    }
    save();
  }

  @Override
  public void onTimer() {
    load(false);
    if (alarms != null && AlarmTimes.isAlarm(outbox.time())) {
      alarm = AlarmTimes.timeOf(outbox.time());
      ringAlarm();
      alarm = NEVER; // The input has ended.
    } else {
      fireChain();
    }
    save();
  }

  private void fireChain() {
    long series = waiting == null ? 0 : waiting.records().tree.size();
    for (TimerSet<?> timers : timerSets) {
      series += timers.size();
    }
    timerChain.begin(outbox.time(), series);
    entriesAtEnd = -1;
    fire(outbox.time());
    while (timerChain.hasLinks() && timerChain.reaches(firstDue())) {
      if (moveToFirstDue()) {
        fire(outbox.time());
      }
    }
    timerChain.end();
    // Timers of the two kinds may set each other, and each round would be a new event.
    if (clockTimers != null
        && !countsTurns
        && entriesAtEnd >= 0
        && !ClockTimers.worksOff(entriesAtEnd, entries())) {
      clockTimers.drop();
    }
  }

  private long entries() {
    return Arrays.stream(collections).mapToLong(PartTree::size).sum();
  }

  /** Returns false if clock timers, which had to fire before state expired, have left none. */
  private boolean moveToFirstDue() {
    expire();
    outbox.time(firstDue());
    return firstDue() != NO_WAKE;
  }

  private void release(T record) {
    if (clockTimers != null && !countsTurns) {
      clockTimers.ring(false);
    }
    process.onRecord().handle(record, this, out);
    changedEntries.store(value);
  }

  private void fire(long now) {
    if (waiting != null) {
      waiting.release(now, this::release);
    }
    // A timer that a function sets for an earlier time comes first.
    if (wake == now && (!ownTimerWaits || firstDue() == now)) {
      cancelWake();
      callOnTimer();
    }
    for (TimerSet<?> timers : timerSets) {
      while (timers.first() == now && firstDue() == now) {
        timers.fireFirst(callOnTimer);
      }
    }
    if (now == END && clockTimers != null && firstDue() == NO_WAKE) {
      entriesAtEnd = entries();
      clockTimers.end(this::entries);
    }
    if (now == END && process.onEnd() != null && firstDue() == NO_WAKE && holdsState()) {
      process.onEnd().handle(keyCodec.read(slot.key()), this, out);
      changedEntries.forget();
      remove();
      cancelWake();
      Arrays.stream(trees).forEach(PartTree::clear);
    }
  }

  private void ringAlarm() {
    long rung = alarm;
    Objects.requireNonNull(clockTimers).fireAsOne(0, callOnTimer);
    if (alarm == rung) {
      alarm = NEVER;
    }
  }

  @Override
  public void onDueKey() {
    load(true);
    for (long fired = 0;
        !slot.oldRules
            && firstDue() != NO_WAKE
            && firstDue() <= slot.watermark
            && slot.visitGoesOn(fired);
        fired++) {
      if (moveToFirstDue()) {
        fireChain();
      }
    }
    save();
  }

  @Override
  public @Nullable ClockTimers clockTimers() {
    return clockTimers;
  }

  private void callOnTimer() {
    long before = timersSet();
    process.onTimer().handle(keyCodec.read(slot.key()), this, out);
    changedEntries.store(value);
    if (timersSet() != before && timerChain.reaches(firstDue())) {
      timerChain.link();
    }
  }

  private long timersSet() {
    long count = wakesSet;
    for (TimerSet<?> timers : timerSets) {
      count += timers.everSet();
    }
    return count;
  }

  /** When one of the key's functions must next be called. */
  private long firstDue() {
    long first = waiting == null ? wake : Math.min(wake, waiting.first());
    for (TimerSet<?> timers : timerSets) {
      first = Math.min(first, timers.first());
    }
    return first;
  }

  private boolean holdsState() {
    boolean holds = value != null;
    for (PartTree tree : trees) {
      holds |= tree.size() > 0;
    }
    return holds;
  }

  private void load(boolean due) {
    timerChain.end(); // A run of this event may have been abandoned in a timer.
    changedEntries.forget();
    ByteReader in = slot.hadValue() ? slot.stored() : null;
    parts.nextId = in == null ? 0 : in.readZigzag();
    wake = in != null && in.readZigzag() == PRESENT ? in.readZigzag() : NO_WAKE;
    value = null;
    loadedTo = 0;
    if (in != null && in.readZigzag() == PRESENT) {
      valueTime = in.readZigzag();
      loadedFrom = in.position();
      value = stateCodec.read(in);
      loadedTo = in.position();
    }
    for (PartTree tree : trees) {
      tree.loadOptional(in);
    }
    changed = false;
    nextIdLoaded = parts.nextId;
    if (clockTimers != null) {
      clockTimers.begin(due);
    }
    alarm = alarms == null ? NEVER : AlarmTimes.timeOf(slot.wake);
    expire();
    if (clockTimers != null && (due || countsTurns || !slot.isPastTheEnd(outbox.time()))) {
      if (alarm != NEVER && alarm <= Redirected.currentTimeMillis() - stoppedMillis()) {
        ringAlarm();
      }
      clockTimers.ring(due);
    }
  }

  /** Whether the key's value is as it was loaded, so that only parts need be written. */
  private boolean isAsLoaded() {
    boolean same = !changed && parts.nextId == nextIdLoaded;
    for (PartTree tree : trees) {
      same &= tree.isAsLoaded();
    }
    return same;
  }

  /** Time stands still at a timer that has yet to fire, so that it finds the state of its time. */
  private void expire() {
    long lifetime = process.lifetimeMillis();
    if (lifetime == 0) {
      return;
    }
    if (clockTimers != null && endsWithClockTimers()) {
      // They stand at the last watermark, so they must fire before anything later expires.
      expireAt(Math.min(slot.lastWatermark(), firstDue()));
      if (firstDue() == NO_WAKE) {
        return;
      }
      if (earliestWritten() <= Logic.MAX_TIME && earliestWritten() + lifetime <= firstDue()) {
        clockTimers.workOff(this::entries);
      }
    }
    expireAt(Math.min(slot.watermark, firstDue()));
  }

  private boolean endsWithClockTimers() {
    return clockTimers != null && !countsTurns && slot.ended() && clockTimers.any();
  }

  private void expireAt(long now) {
    long lifetime = process.lifetimeMillis();
    if (now < Long.MIN_VALUE + lifetime) {
      return;
    }
    long upTo = now >= END ? Long.MAX_VALUE : now - lifetime;
    if (value != null && valueTime <= upTo) {
      remove();
    }
    for (PartTree tree : collections) {
      tree.expire(upTo);
    }
  }

  private void save() {
    boolean holds = holdsState();
    slot.wake = holds ? Math.min(firstDue(), ownWake()) : wake;
    if (clockTimers != null) {
      clockTimers.finish();
      if (alarm != NEVER && holds && !clockTimers.any()) {
        keepAlarm();
      }
    }
    if (!holds && wake == NO_WAKE) {
      slot.remove();
    } else if (!isAsLoaded()) {
      write(slot.replace());
    }
  }

  private void keepAlarm() {
    if (firstDue() != NO_WAKE) {
      throw new IllegalStateException("a key with an alarm can't have a timer of event time");
    }
    slot.wake = AlarmTimes.wakeOf(alarm);
  }

  /** A key's timer comes less than this after some of its state has expired. */
  public static long sweepMillis(long lifetimeMillis) {
    return Math.ceilDiv(lifetimeMillis, SWEEPS);
  }

  /** When a quiet key is visited to remove what was written at a time. */
  public static long sweepTime(long written, long lifetimeMillis) {
    long step = sweepMillis(lifetimeMillis);
    return Math.ceilDiv(written + lifetimeMillis, step) * step;
  }

  /** When a key that holds state must be visited, though it has asked for nothing. */
  private long ownWake() {
    if (process.lifetimeMillis() == 0) {
      return process.onEnd() != null || (clockTimers != null && clockTimers.any()) ? END : NO_WAKE;
    }
    long earliest = earliestWritten();
    return earliest > Logic.MAX_TIME || endsWithClockTimers()
        ? END
        : sweepTime(earliest, process.lifetimeMillis());
  }

  private long earliestWritten() {
    long earliest = value != null ? valueTime : Long.MAX_VALUE;
    for (PartTree tree : collections) {
      earliest = Math.min(earliest, tree.earliestTime());
    }
    return earliest;
  }

  private void write(ByteWriter to) {
    to.writeZigzag(parts.nextId);
    to.writeZigzag(wake == NO_WAKE ? ABSENT : PRESENT);
    if (wake != NO_WAKE) {
      to.writeZigzag(wake);
    }
    S held = value;
    to.writeZigzag(held == null ? ABSENT : PRESENT);
    if (held != null) {
      to.writeZigzag(valueTime);
      stateCodec.write(held, to);
    }
    for (PartTree tree : trees) {
      tree.writeOptional(to);
    }
  }

  @Override
  public @Nullable S get() {
    return value;
  }

  @Override
  @SuppressWarnings({"unchecked", "ReferenceEquality"}) // Each field has the view that it names.
  public <V> V get(StateField<V> field) {
    for (int i = 0; i < fields.length; i++) {
      if (fields[i] == field) { // Spares comparing names and types.
        return (V) views.get(i);
      }
    }
    int index = process.fields().indexOf(field);
    if (index < 0) {
      throw Logic.Processed.notKept(field);
    }
    return (V) views.get(index);
  }

  @Override
  public S set(S newValue) {
    Objects.requireNonNull(newValue, "state can't be set to null; call remove");
    valueTime = value == null ? outbox.time() : Math.max(valueTime, outbox.time());
    value = newValue;
    timesSet++;
    changed = true;
    return newValue;
  }

  @Override
  public @Nullable Bytes takeLoadedBytes() {
    int to = loadedTo;
    loadedTo = 0;
    return to == 0 || value == null ? null : new Bytes(slot.stored().array(), loadedFrom, to);
  }

  @Override
  public long timesSet() {
    return timesSet;
  }

  @Override
  public @Nullable S remove() {
    S removed = value;
    value = null;
    changed = true;
    return removed;
  }

  @Override
  public void wakeAt(long timeMillis) {
    wake = EventSlot.wakeTime(timeMillis);
    wakesSet++;
    changed = true;
  }

  @Override
  public void cancelWake() {
    wake = NO_WAKE;
    changed = true;
  }

  @Override
  public long time() {
    return outbox.time();
  }

  @Override
  public long watermark() {
    return clockTimers != null && clockTimers.firing() ? slot.watermark : timerChain.watermark();
  }

  @Override
  public S copy(S original) {
    return ValueState.copy(original, stateCodec);
  }

  @Override
  public long stoppedMillis() {
    return Outside.stoppedMillis();
  }

  @Override
  public long alarmMillis() {
    return alarm;
  }

  @Override
  public void setAlarm(long timeMillis) {
    if (timeMillis != NEVER) {
      Objects.requireNonNull(alarms, "only a script's operator with clock timers has alarms")
          .noteSet(timeMillis);
    }
    alarm = timeMillis;
  }

  @Override
  public void countLate() {
    outbox.countLate();
  }
}
