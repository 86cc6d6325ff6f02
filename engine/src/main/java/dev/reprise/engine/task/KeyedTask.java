package dev.reprise.engine.task;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.api.internal.PlanRule;
import dev.reprise.api.internal.Scripted;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.TraceWriter;
import dev.reprise.data.batch.RowCodec;
import dev.reprise.data.batch.Rows;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.effects.AnswerPending;
import dev.reprise.engine.graph.BroadcastTable;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Joined;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Sessions;
import dev.reprise.engine.operator.ClockTimers;
import dev.reprise.engine.operator.EventSlot;
import dev.reprise.engine.operator.FieldsLogic;
import dev.reprise.engine.operator.InPlaceLogic;
import dev.reprise.engine.operator.JoinLogic;
import dev.reprise.engine.operator.KeyedLogic;
import dev.reprise.engine.operator.OwnRecords;
import dev.reprise.engine.operator.ProcessLogic;
import dev.reprise.engine.operator.RemakingLogic;
import dev.reprise.engine.operator.SessionLogic;
import dev.reprise.engine.operator.TableLogic;
import dev.reprise.engine.operator.TotalBytes;
import dev.reprise.engine.operator.TotalsInPlace;
import dev.reprise.engine.operator.WindowEdges;
import dev.reprise.engine.operator.WindowLogic;
import dev.reprise.engine.output.EmitterChain;
import dev.reprise.engine.output.Outbox;
import dev.reprise.engine.output.ReadingOrder;
import dev.reprise.engine.output.Stamps;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import java.util.HashSet;
import java.util.Set;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Runs a keyed operator's records and timers against its state. */
public final class KeyedTask implements Task {
  /** Handles {@code count} rows from the {@code first}, whose keys were just prefetched. */
  interface RowHandler {
    void handle(Rows rows, int first, int count, long[] hashes);
  }

  /** How many records' keys the state is told of ahead. */
  private static final int AHEAD = 256;

  private final KeyedState state;
  private final EventSlot slot;
  private final Outbox outbox;
  private final TraceWriter trace;
  private final RowCodec<?> inputCodec;
  private final KeyedLogic logic;
  private final RowHandler loop;
  private final TableCopies tables;
  private final ByteWriter movedClockTimers;
  private final int planVersion;
  private final @Nullable AlarmQueue alarms;
  private final Schema inputSchema;
  private final Schema keySchema;
  private final boolean timersEmit;
  private final boolean looksUp;
  private final @Nullable String failureIfUnsettled;
  private long emittedWatermark;
  private boolean timersDue = true;
  private boolean stamping;
  private @Nullable KeySampler sampler;

  /** The time of the timer that is firing, so that a route that fills up says how far it is. */
  private long firing = Long.MIN_VALUE + 1;

  private final Rows rows = new Rows();
  private final int[] keyOffsets = new int[AHEAD];
  private final int[] keyLengths = new int[AHEAD];
  private final long[] hashes = new long[AHEAD];

  private final ByteWriter dueKey = new ByteWriter();

  private final TimerCursor cursor = new TimerCursor();

  /**
   * Starts a task whose input has the schema in {@code plan}, and whose state has the code's.
   *
   * @param state stays the caller's to snapshot and close
   */
  public KeyedTask(Dataflow dataflow, Plan plan, LogHeader start, KeyedState state) {
    var chain = new EmitterChain(dataflow, plan, start);
    if (!(chain.stage.logic() instanceof Logic.Keyed keyed)) {
      throw new IllegalArgumentException("in this code, " + start.operator() + " has no key");
    }
    this.state = state;
    this.timersEmit = timersEmit(keyed);
    this.looksUp = dataflow.inputAwaitedBy(start.operator()) != null;
    this.failureIfUnsettled = dataflow.failureIfUnsettled(start.operator());
    this.planVersion = dataflow.planVersion();
    this.alarms = planVersion > 0 ? new AlarmQueue(state) : null;
    this.slot = new EventSlot(state, start);
    this.outbox = chain.outbox;
    this.trace = outbox.trace();
    this.inputSchema = new Schema.Parser().parse(plan.operator(start.operator()).inputSchema());
    this.keySchema = Codecs.of(keyed.keyType()).schema();
    this.inputCodec = keyed.input().rows(keyed.keyType(), inputSchema);
    KeyedLogic once = link(chain, keyed, inputCodec);
    this.logic =
        chain.remaking == null ? once : new RemakingLogic(once, chain.remaking, slot, outbox);
    this.loop =
        once instanceof InPlaceLogic it && it.worksInPlace() && !start.hasOldRules()
            ? chain.specialized.create(
                InPlaceLoop.class, it, logic, state.prefetched(), slot, outbox)
            : chain.specialized.create(RowLoop.class, logic, slot, outbox);
    ClockTimers clockTimers = logic.clockTimers();
    this.movedClockTimers = clockTimers == null ? new ByteWriter() : clockTimers.moved;
    this.tables =
        new TableCopies(plan, plan.tasks(start.operator()).get(start.task()), chain.stage, outbox);
    this.emittedWatermark = start.emittedWatermark();
    outbox.stampWith(() -> stamping ? emittedWatermark() : Stamps.UNSTAMPED);
  }

  /** Some operators' timers only remove state. */
  private static boolean timersEmit(Logic.Keyed keyed) {
    return switch (keyed) {
      case Logic.Processed<?, ?, ?, ?> it -> it.hasTimerFunction() || it.outOfOrder() != null;
      case Joined<?, ?, ?, ?> it -> it.outer();
      default -> true;
    };
  }

  private KeyedLogic link(EmitterChain chain, Logic.Keyed keyed, RowCodec<?> input) {
    var out = chain.linkResults();
    OwnRecords own = chain.keepsInputApart() ? new OwnRecords(() -> input.read(rows)) : null;
    return switch (own == null ? keyed : own.givenTo(keyed)) {
      case Logic.Processed<?, ?, ?, ?> process when !process.isPlain() ->
          FieldsLogic.of(process, input, slot, chain, out, alarms == null ? null : alarms.set);
      case Logic.Processed<?, ?, ?, ?> process ->
          chain.specialized.create(ProcessLogic.class, process, input, slot, outbox, out);
      case Logic.Windowed<?, ?, ?> windowed ->
          chain.specialized.create(
              WindowLogic.class,
              windowed,
              WindowEdges.of(windowed.windows(), chain.recordedState()),
              TotalBytes.of(windowed.aggregates(), chain.specialized),
              TotalsInPlace.of(windowed.aggregates(), chain.specialized),
              input,
              slot,
              outbox,
              out,
              own == null
                  ? chain.link(windowed.lateSteps())
                  : own.givenTo(chain.link(windowed.lateSteps())),
              chain.spreadsInLine);
      case Sessions<?, ?, ?> sessions ->
          chain.specialized.create(
              SessionLogic.class,
              sessions,
              TotalBytes.of(sessions.aggregates(), chain.specialized),
              TotalsInPlace.of(sessions.aggregates(), chain.specialized),
              input,
              slot,
              outbox,
              out,
              own == null || !chain.seesHiddenChanges()
                  ? chain.link(sessions.lateSteps())
                  : own.givenTo(chain.link(sessions.lateSteps())));
      case BroadcastTable<?, ?, ?> table -> new TableLogic<>(table, chain, inputSchema, slot);
      case Joined<?, ?, ?, ?> join ->
          JoinLogic.of(join, new JoinLogic.Setting(chain, inputSchema, slot, out));
    };
  }

  @Override
  public void apply(LogEntry.Cause cause) {
    outbox.enter();
    movedClockTimers.clear();
    switch (cause) {
      case LogEntry.Input input -> {
        if (!tables.apply(input)) {
          process(input);
        }
        slot.raiseWatermark(input.watermark());
        advance(state.firstDue(slot.watermark, dueKey));
      }
      case LogEntry.Timers timers -> {
        cursor.moveTo(timers.time(), timers.key());
        fire(0);
      }
      case LogEntry.DueKeys dueKeys -> visit(dueKeys, Integer.MAX_VALUE);
      case LogEntry.Lines _ -> throw new Malformed("a keyed operator's log has a source's lines");
    }
  }

  private void process(LogEntry.Input input) {
    rows.load(input.records(), inputCodec);
    for (int first = 0; first < rows.count(); first += AHEAD) {
      int count = Math.min(AHEAD, rows.count() - first);
      rows.moveTo(first);
      rows.readKeys(count, keyOffsets, keyLengths, hashes);
      noteKeys(count);
      if (sampler != null) {
        sampler.offer(rows.keys(), keyOffsets, keyLengths, hashes, count);
      }
      state.prefetch(rows.keys(), keyOffsets, keyLengths, hashes, count);
      try {
        loop.handle(rows, first, count, hashes);
      } catch (RowFailed e) {
        throw recordFailed(input.channel(), e.thrown);
      }
    }
  }

  private void noteKeys(int count) {
    if (trace.on()) {
      trace.keys(hashes, count);
    }
  }

  /** Has its records' keys offered to a new sampler from now on, and returns that. */
  public KeySampler sampleKeys() {
    sampler = new KeySampler(keySchema);
    return sampler;
  }

  /** Says whether the results from now on carry the watermark that the task has emitted. */
  public void stampResults(boolean stamped) {
    stamping = stamped;
  }

  /** Whether {@link #fireSlice} may have a timer to fire. */
  public boolean timersDue() {
    return timersDue;
  }

  /** The time up to which its timers can emit nothing. */
  public long owedAfter() {
    return (timersEmit ? state.firstDue(Logic.MAX_TIME, dueKey) : NO_WAKE) - 1;
  }

  /** Fails if a key still awaits a record, though none is in flight, as at an epoch's end. */
  public void checkSettled() {
    if (failureIfUnsettled != null && state.firstDue(Scripted.UNSETTLED, dueKey) != NO_WAKE) {
      throw new IllegalArgumentException(failureIfUnsettled);
    }
  }

  /** Fires about {@code limit} due timers, and returns the cause that fires the same ones. */
  public LogEntry.Timers fireSlice(int limit) {
    outbox.enter();
    movedClockTimers.clear();
    cursor.moveTo(Long.MIN_VALUE, Bytes.EMPTY);
    fire(limit);
    return new LogEntry.Timers(cursor.time(), cursor.key(), trace.fired());
  }

  /** Fires every timer up to the cursor, and moves the cursor on at most {@code moves} times. */
  private void fire(int moves) {

    long due;
    while ((due = state.firstDue(slot.watermark, dueKey)) != NO_WAKE) {
      long hash = Keys.hash(dueKey.array(), 0, dueKey.size());
      if (cursor.isBefore(due, hash, dueKey)) {
        if (moves-- == 0) {
          break;
        }
        cursor.moveTo(due, hash, dueKey);
      }
      firing = due;
      fire(due, hash);
    }
    firing = Long.MIN_VALUE + 1;
    advance(due);
  }

  private void fire(long time, long hash) {
    if (trace.on()) {
      trace.timer(dueKey, hash, time);
    }
    slot.openDue(dueKey.array(), dueKey.size(), hash);
    slot.wake = NO_WAKE;
    outbox.time(time);
    outbox.timer(time > emittedWatermark ? time : ReadingOrder.NO_TIMER);
    try {
      logic.onTimer();
      slot.checkSize();
    } catch (Throwable e) {
      throw timerFailed(time, e);
    } finally {
      outbox.timer(ReadingOrder.NO_TIMER);
    }
    slot.endEvent(outbox);
  }

  /**
   * Visits keys until one has timers due at more than {@code limit} times, and returns the cause
   * that does the same. That equals {@code due} unless it stopped short.
   */
  public LogEntry.DueKeys visitSlice(LogEntry.DueKeys due, int limit) {
    outbox.enter();
    movedClockTimers.clear();
    return visit(due, limit);
  }

  private LogEntry.DueKeys visit(LogEntry.DueKeys due, int limit) {
    Bytes keys = due.keys();
    LogEntry.DueKeys done = due;
    for (var all = new Records().reset(keys.array(), keys.from(), keys.to()); all.next(); ) {
      var value = new ByteReader().reset(all.array(), all.valueOffset(), all.end());
      slot.visitLimit = value.remaining() == 0 ? limit : (int) value.readVarint();
      slot.visitStopped = false;
      hashes[0] = all.keyHash();
      noteKeys(1);
      slot.openInState(all.array(), all.keyOffset(), all.keyLength(), hashes[0]);
      try {
        logic.onDueKey();
        slot.checkSize();
      } catch (Throwable e) {
        passOnIfPending(e);
        throw new EventFailed(
            (hasClockTimers() ? "the clock timer of " : "the timer of ")
                + SchemaJson.print(keySchema, slot.key())
                + " at "
                + all.time(),
            new LogEntry.DueKeys(new Bytes(all.array(), all.start(), all.end())),
            slot.before(),
            e);
      }
      slot.endEvent(outbox);
      if (slot.visitStopped && limit != Integer.MAX_VALUE) {
        done = stoppedAt(keys, all, limit);
        break;
      }
    }
    advance(state.firstDue(slot.watermark, dueKey));
    return done;
  }

  private static LogEntry.DueKeys stoppedAt(Bytes keys, Records last, int limit) {
    var out = new ByteWriter();
    out.write(keys.array(), keys.from(), last.start() - keys.from());
    int value = Records.begin(out, last.array(), last.keyOffset(), last.keyLength(), last.time());
    out.writeVarint(limit);
    Records.finish(out, value);
    return new LogEntry.DueKeys(Bytes.of(out));
  }

  /** Whether the operator has clock timers, and so needs a {@link ClockTimerIndex}. */
  public boolean hasClockTimers() {
    return logic.clockTimers() != null;
  }

  /**
   * Whether this script, or an earlier one at that feature level, can have given its keys alarms.
   */
  public boolean mayHaveAlarms(int level) {
    return alarms != null
        && hasClockTimers()
        && (planVersion > PlanRule.FIRST || level >= PlanRule.FEATURE_LEVEL);
  }

  /** Null unless it is a script's. */
  @Nullable AlarmQueue alarms() {
    return alarms;
  }

  public Bytes movedClockTimers() {
    return Bytes.of(movedClockTimers);
  }

  private void advance(long firstDue) {
    timersDue = firstDue != NO_WAKE;
    if (!looksUp || slot.watermark != EndOfInput.OF_TABLE) {
      emittedWatermark = Math.max(emittedWatermark, timersDue ? before(firstDue) : slot.watermark);
    }
  }

  private long before(long timer) {
    return Math.min(timer - 1, slot.emittedLimit());
  }

  private void passOnIfPending(Throwable thrown) {
    if (thrown instanceof AnswerPending pending) {
      slot.before(); // Drops the event's changes.
      throw pending;
    }
  }

  private EventFailed recordFailed(int channel, Throwable thrown) {
    passOnIfPending(thrown);
    var record = new ByteWriter();
    rows.appendRow(record);
    return new EventFailed(
        SchemaJson.print(inputSchema, rows.value()),
        new LogEntry.Input(channel, slot.watermark, slot.watermark, Bytes.of(record)),
        slot.before(),
        thrown);
  }

  private EventFailed timerFailed(long time, Throwable thrown) {
    passOnIfPending(thrown);
    var timer = new ByteWriter();
    Records.begin(timer, dueKey.array(), 0, dueKey.size(), time);
    return new EventFailed(
        "the timer of " + SchemaJson.print(keySchema, slot.key()) + " at " + time,
        new LogEntry.Timers(time, Bytes.of(dueKey), Bytes.of(timer)),
        slot.before(),
        thrown);
  }

  /** Fires the due timers of these records' keys ahead of the others. Null if they have none. */
  LogEntry.@Nullable DueKeys overdue(Bytes records) {
    var keys = new ByteWriter();
    Set<Bytes> seen = new HashSet<>();
    for (var all = new Records().reset(records.array(), records.from(), records.to());
        all.next(); ) {
      long wake = wakeOf(all);
      var key = new Bytes(all.array(), all.keyOffset(), all.keyOffset() + all.keyLength());
      if (wake != NO_WAKE && wake <= slot.watermark && seen.add(key)) {
        Records.begin(keys, all.array(), all.keyOffset(), all.keyLength(), wake);
      }
    }
    return keys.size() == 0 ? null : new LogEntry.DueKeys(Bytes.of(keys));
  }

  /** The timer of the key at a cursor. */
  long wakeOf(Records record) {
    state.select(record.array(), record.keyOffset(), record.keyLength(), record.keyHash());
    return state.wake();
  }

  /** Has the state of a batch's keys fetched together, before the batch comes in pieces. */
  void prefetch(Rows batch) {
    for (int first = 0; first < batch.count(); first += AHEAD) {
      int count = Math.min(AHEAD, batch.count() - first);
      batch.moveTo(first);
      batch.readKeys(count, keyOffsets, keyLengths, hashes);
      state.prefetch(batch.keys(), keyOffsets, keyLengths, hashes, count);
    }
  }

  /** Whoever starts the task must load these before its first cause. */
  public TableCopies tables() {
    return tables;
  }

  @Override
  public Outbox outbox() {
    return outbox;
  }

  @Override
  public long watermark() {
    return slot.watermark;
  }

  @Override
  public long recordedWatermark() {
    return slot.recordedWatermark();
  }

  @Override
  public long lastWatermark() {
    return slot.lastWatermark();
  }

  @Override
  public long emittedWatermark() {
    return Math.max(emittedWatermark, before(firing));
  }
}
