package dev.reprise.engine.task;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.capture.log.LogEntry;
import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.TraceWriter;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.codec.Codec;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.engine.effects.Pending;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Joined;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Sessions;
import dev.reprise.engine.graph.Table;
import dev.reprise.engine.operator.ClockTimers;
import dev.reprise.engine.operator.FieldsLogic;
import dev.reprise.engine.operator.JoinLogic;
import dev.reprise.engine.operator.KeyedLogic;
import dev.reprise.engine.operator.ProcessLogic;
import dev.reprise.engine.operator.SessionLogic;
import dev.reprise.engine.operator.Slot;
import dev.reprise.engine.operator.TableLogic;
import dev.reprise.engine.operator.TotalBytes;
import dev.reprise.engine.operator.WindowLogic;
import dev.reprise.engine.output.Chain;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.KeyedState;
import dev.reprise.store.manifest.Plan;
import java.util.Arrays;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** Runs a keyed operator's records and timers against its state. */
public final class KeyedTask implements Task {
  /** How many records' keys the state is told of ahead. */
  private static final int AHEAD = 256;

  private final KeyedState state;
  private final Slot slot;
  private final Outbox outbox;
  private final TraceWriter trace;
  private final KeyedLogic logic;
  private final Tables tables;
  private final ByteWriter movedAlarms;
  private final Schema inputSchema;
  private final Schema keySchema;
  private long emittedWatermark;
  private boolean timersDue = true;

  /** The time of the timer that is firing, so that a route that fills up says how far it is. */
  private long firing = Long.MIN_VALUE + 1;

  private final ByteReader value = new ByteReader();
  private final int[] keyOffsets = new int[AHEAD];
  private final int[] keyLengths = new int[AHEAD];
  private final long[] hashes = new long[AHEAD];
  private final int[] valueOffsets = new int[AHEAD];
  private final int[] ends = new int[AHEAD];

  private final ByteWriter dueKey = new ByteWriter();

  private final TimerCursor cursor = new TimerCursor();

  /**
   * Starts a task whose input has the schema in {@code plan}, and whose state has the code's.
   *
   * @param state stays the caller's to snapshot and close
   */
  public KeyedTask(Dataflow dataflow, Plan plan, LogHeader start, KeyedState state) {
    var chain = new Chain(dataflow, plan, start);
    if (!(chain.stage.logic() instanceof Logic.Keyed keyed)) {
      throw new IllegalArgumentException("in this code, " + start.operator() + " has no key");
    }
    this.state = state;
    this.slot = new Slot(state, start.hasOldRules());
    this.outbox = chain.outbox;
    this.trace = outbox.trace();
    this.inputSchema = new Schema.Parser().parse(plan.operator(start.operator()).inputSchema());
    this.keySchema = Codecs.of(keyed.keyType()).schema();
    this.logic = link(chain, keyed, keyed.input().reading(inputSchema));
    ClockTimers clockTimers = logic.clockTimers();
    this.movedAlarms = clockTimers == null ? new ByteWriter() : clockTimers.moved;
    this.tables =
        new Tables(plan, plan.tasks(start.operator()).get(start.task()), chain.stage, outbox);
    this.slot.watermark = start.watermark();
    this.emittedWatermark = start.emittedWatermark();
  }

  private KeyedLogic link(Chain chain, Logic.Keyed keyed, Codec<?> input) {
    var out = chain.link(chain.stage.steps());
    return switch (keyed) {
      case Logic.Processed<?, ?, ?, ?> process when !process.isPlain() ->
          FieldsLogic.of(process, input, slot, chain, out);
      case Logic.Processed<?, ?, ?, ?> process ->
          chain.specialized.create(ProcessLogic.class, process, input, slot, outbox, out);
      case Logic.Windowed<?, ?, ?> windowed ->
          chain.specialized.create(
              WindowLogic.class,
              windowed,
              TotalBytes.of(windowed.aggregates(), chain.specialized),
              input,
              slot,
              outbox,
              out,
              chain.link(windowed.lateSteps()));
      case Sessions<?, ?, ?> sessions ->
          chain.specialized.create(
              SessionLogic.class,
              sessions,
              TotalBytes.of(sessions.aggregates(), chain.specialized),
              input,
              slot,
              outbox,
              out,
              chain.link(sessions.lateSteps()));
      case Table<?, ?, ?> table -> new TableLogic<>(table, chain, inputSchema, slot);
      case Joined<?, ?, ?, ?> join ->
          JoinLogic.of(join, new JoinLogic.Setting(chain, inputSchema, slot, out));
    };
  }

  @Override
  public void apply(LogEntry.Cause cause) {
    outbox.enter();
    movedAlarms.clear();
    switch (cause) {
      case LogEntry.Input input -> {
        if (!tables.apply(input)) {
          process(input);
        }
        slot.watermark = Math.max(slot.watermark, input.watermark());
        advance(state.firstDue(slot.watermark, dueKey));
      }
      case LogEntry.Timers timers -> {
        cursor.moveTo(timers.time(), timers.key());
        fire(0);
      }
      case LogEntry.Alarms alarms -> visit(alarms.keys());
      case LogEntry.Lines _ -> throw new Malformed("a keyed operator's log has a source's lines");
    }
  }

  private void process(LogEntry.Input input) {
    byte[] array = input.records().array();
    int to = input.records().to();
    for (int from = input.records().from(), count; from < to; from = ends[count - 1]) {
      count = readAhead(array, from, to);
      noteKeys(count);
      state.prefetch(array, keyOffsets, keyLengths, hashes, count);
      handle(input, array, count);
    }
  }

  private int readAhead(byte[] array, int from, int to) {
    var records = new Records().reset(array, from, to); // The JIT keeps its fields in registers.
    int count = 0;
    for (; count < AHEAD && records.next(); count++) {
      keyOffsets[count] = records.keyOffset();
      keyLengths[count] = records.keyLength();
      valueOffsets[count] = records.valueOffset();
      ends[count] = records.end();
      hashes[count] = records.keyHash();
    }
    return count;
  }

  private void handle(LogEntry.Input input, byte[] array, int count) {
    for (int i = 0; i < count; i++) {
      ByteReader record = value(array, valueOffsets[i], ends[i]);
      outbox.time(Unchecked.getLong(array, keyOffsets[i] + keyLengths[i]));
      slot.open(i, array, keyOffsets[i], keyLengths[i], hashes[i]);
      try {
        logic.onRecord(record);
        slot.checkSize();
      } catch (Throwable e) {
        throw recordFailed(input, i, e);
      }
      endEvent();
    }
  }

  /** Copies a batch's last value, so that codecs never leave their fastest path on its account. */
  private ByteReader value(byte[] array, int from, int to) {
    if (to <= array.length - ByteReader.LOOK_AHEAD) {
      return value.reset(array, from, to);
    }
    return value.reset(Arrays.copyOfRange(array, from, to + ByteReader.LOOK_AHEAD), 0, to - from);
  }

  private void noteKeys(int count) {
    if (trace.on()) {
      trace.keys(hashes, count);
    }
  }

  private void endEvent() {
    if (trace.on()) {
      slot.endEvent(trace, outbox.events());
    }
    outbox.endEvent();
    slot.commit();
  }

  /** Whether {@link #fireSlice} may have a timer to fire. */
  public boolean timersDue() {
    return timersDue;
  }

  /** Fires about {@code limit} due timers, and returns the cause that fires the same ones. */
  public LogEntry.Timers fireSlice(int limit) {
    outbox.enter();
    movedAlarms.clear();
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
      trace.timer(dueKey.array(), 0, dueKey.size(), time);
    }
    hashes[0] = hash;
    noteKeys(1);
    slot.openInState(dueKey.array(), 0, dueKey.size(), hash);
    slot.wake = NO_WAKE;
    outbox.time(time);
    try {
      logic.onTimer();
      slot.checkSize();
    } catch (Throwable e) {
      throw timerFailed(time, e);
    }
    endEvent();
  }

  private void visit(Bytes keys) {
    for (var all = new Records().reset(keys.array(), keys.from(), keys.to()); all.next(); ) {
      hashes[0] = all.keyHash();
      noteKeys(1);
      slot.openInState(all.array(), all.keyOffset(), all.keyLength(), hashes[0]);
      try {
        logic.onAlarm();
        slot.checkSize();
      } catch (Throwable e) {
        passOnIfPending(e);
        throw new EventFailed(
            (hasAlarms() ? "the clock timer of " : "the timer of ")
                + SchemaJson.print(keySchema, slot.key())
                + " at "
                + all.time(),
            new LogEntry.Alarms(new Bytes(all.array(), all.start(), all.end())),
            slot.before(),
            e);
      }
      endEvent();
    }
    advance(state.firstDue(slot.watermark, dueKey));
  }

  /** Whether the operator has processing-time timers, and so needs an {@link AlarmIndex}. */
  public boolean hasAlarms() {
    return logic.clockTimers() != null;
  }

  Bytes movedAlarms() {
    return Bytes.of(movedAlarms);
  }

  private void advance(long firstDue) {
    timersDue = firstDue != NO_WAKE;
    emittedWatermark = Math.max(emittedWatermark, timersDue ? firstDue - 1 : slot.watermark);
  }

  private void passOnIfPending(Throwable thrown) {
    if (thrown instanceof Pending pending) {
      slot.before(); // Drops the event's changes.
      throw pending;
    }
  }

  private EventFailed recordFailed(LogEntry.Input input, int i, Throwable thrown) {
    passOnIfPending(thrown);
    byte[] array = input.records().array();
    var record = new ByteWriter();
    long time = LittleEndian.getLong(array, keyOffsets[i] + keyLengths[i]);
    int valueOffset = Records.begin(record, array, keyOffsets[i], keyLengths[i], time);
    record.write(array, valueOffsets[i], ends[i] - valueOffsets[i]);
    Records.finish(record, valueOffset);
    return new EventFailed(
        SchemaJson.print(inputSchema, value.reset(array, valueOffsets[i], ends[i])),
        new LogEntry.Input(input.channel(), slot.watermark, slot.watermark, Bytes.of(record)),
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
  LogEntry.@Nullable Alarms overdue(Bytes records) {
    var keys = new ByteWriter();
    for (var all = new Records().reset(records.array(), records.from(), records.to());
        all.next(); ) {
      state.select(all.array(), all.keyOffset(), all.keyLength(), all.keyHash());
      if (state.wake() != NO_WAKE && state.wake() <= slot.watermark) {
        Records.begin(keys, all.array(), all.keyOffset(), all.keyLength(), state.wake());
      }
    }
    return keys.size() == 0 ? null : new LogEntry.Alarms(Bytes.of(keys));
  }

  /** Whether the pipeline's code has ever asked this task for its watermark. */
  boolean watermarkRead() {
    return slot.watermarkRead;
  }

  /** Whoever starts the task must load these before its first cause. */
  public Tables tables() {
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
  public long emittedWatermark() {
    return Math.max(emittedWatermark, firing - 1);
  }
}
