package dev.reprise.engine.operator;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.capture.log.TraceWriter;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.output.Outbox;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.state.memory.Prefetched;
import org.jspecify.annotations.Nullable;

/**
 * The current event's key and state. Changes reach the task's state only when the event ends, so a
 * failed event leaves the state that a crash bundle needs, and the pipeline's code can never catch
 * a failure of the store.
 */
public final class EventSlot {
  /** A crash keeps no more than this of its key's lists and maps. */
  private static final int CRASH_PART_BYTES = 32 << 20;

  private final KeyedState state;
  private final Prefetched prefetched;
  private final ByteReader key = new ByteReader();
  private final ByteReader stored = new ByteReader();
  private final ByteWriter written = new ByteWriter();
  private byte[] keyBytes = {};
  private int keyOffset;
  private int keyLength;
  private long keyHash;
  private long storedWake;

  /** Whether the key is the state's current one, and not merely open in {@link #prefetched}. */
  private boolean selected = true;

  private boolean wasPresent;
  private boolean present;
  private boolean changed;
  private @Nullable SlotParts parts;

  /** The key's wake time, as the event will leave it. */
  public long wake;

  /** The operator's input watermark, which is {@link Long#MAX_VALUE} once that has ended. */
  public long watermark = Long.MIN_VALUE;

  /** How many times' timers a visit of the key may fire. */
  public int visitLimit = Integer.MAX_VALUE;

  /** Whether the visit reached that limit with more of them due. */
  public boolean visitStopped;

  /** The last watermark before the end. It is not known by the rules of release 0.3.0. */
  private long beforeEnd = Long.MIN_VALUE;

  private final LogHeader start;
  private final boolean keepsLast;

  /** Whether the task replays a recording of release 0.2.0 or before. */
  final boolean oldRules;

  public EventSlot(KeyedState state, LogHeader start) {
    this.start = start;
    this.oldRules = start.hasOldRules();
    this.keepsLast = start.follows(Rule.END_OF_INPUT);
    this.state = state;
    this.prefetched = state.prefetched();
    raiseWatermark(start.watermark());
  }

  /** Whether a visit that has fired so many times' timers, and has more due, may go on. */
  boolean visitGoesOn(long fired) {
    visitStopped = visitLimit != Integer.MAX_VALUE && fired >= visitLimit;
    return !visitStopped;
  }

  boolean follows(Rule rule) {
    return start.follows(rule);
  }

  boolean storesBy(Rule rule) {
    return start.storesBy(rule);
  }

  /** Takes a watermark of the input, which may be an {@link EndOfInput}. */
  public void raiseWatermark(long to) {
    if (!keepsLast || !EndOfInput.is(to)) {
      watermark = Math.max(watermark, to);
    } else if (!ended()) {
      beforeEnd = Math.max(EndOfInput.last(watermark), EndOfInput.last(to));
      watermark = Long.MAX_VALUE;
    }
  }

  boolean ended() {
    return EndOfInput.is(watermark);
  }

  /** The highest real watermark. */
  public long lastWatermark() {
    return ended() ? beforeEnd : watermark;
  }

  /** What a task that starts from here must be given. */
  public long recordedWatermark() {
    return keepsLast && ended() ? EndOfInput.after(beforeEnd) : watermark;
  }

  /**
   * The highest watermark to emit while timers are left. Those beyond the end of input must not
   * carry time on for the next operator.
   */
  public long emittedLimit() {
    return keepsLast && ended() ? beforeEnd : Long.MAX_VALUE;
  }

  /** Whether the input ended before the watermark reached this time. */
  boolean isPastTheEnd(long time) {
    return ended() && time > beforeEnd;
  }

  /** A timer that fires at {@code time} and sets one for this or earlier fires that one too. */
  public long latestChained(long time) {
    return isPastTheEnd(time) ? watermark : time;
  }

  SlotParts parts() {
    if (parts == null) {
      parts = new SlotParts(state, this::select, start.storesBy(Rule.PACKED_TREES));
    }
    return parts;
  }

  /** Opens the {@code index}th key of those last prefetched. */
  public void open(int index, byte[] keys, int offset, int length, long hash) {
    if (!prefetched.open(index, keys, offset, length, hash, stored)) {
      openInState(keys, offset, length, hash);
      return;
    }
    beginPrefetched(keys, offset, length, hash);
  }

  /** Opens the key that the state has just found due. */
  public void openDue(byte[] key, int length, long hash) {
    if (prefetched.openDue(key, length, hash, stored)) {
      beginPrefetched(key, 0, length, hash);
    } else {
      openInState(key, 0, length, hash);
    }
  }

  private void beginPrefetched(byte[] keys, int offset, int length, long hash) {
    begin(keys, offset, length, hash);
    present = wasPresent = true;
    wake = storedWake = prefetched.wake();
  }

  public void openInState(byte[] keys, int offset, int length, long hash) {
    begin(keys, offset, length, hash);
    select();
    present = wasPresent = state.read(stored);
    wake = storedWake = state.wake();
  }

  @SuppressWarnings("ReferenceEquality")
  private void begin(byte[] keys, int offset, int length, long hash) {
    if (keyBytes != keys) { // Spares the collector's write barrier.
      keyBytes = keys;
    }
    keyOffset = offset;
    keyLength = length;
    keyHash = hash;
    changed = false;
    selected = false;
    if (parts != null) {
      parts.nextId = 0;
    }
  }

  private void select() {
    if (!selected) {
      state.select(keyBytes, keyOffset, keyLength, keyHash);
      selected = true;
    }
  }

  public ByteReader key() {
    return key.reset(keyBytes, keyOffset, keyOffset + keyLength);
  }

  /** Whether the key had a value before this event. */
  boolean hadValue() {
    return wasPresent;
  }

  /** The value from before this event. */
  ByteReader stored() {
    stored.position(0);
    return stored;
  }

  /** An empty writer for the key's new value. */
  ByteWriter replace() {
    changed = true;
    present = true;
    written.clear();
    return written;
  }

  void remove() {
    changed = true;
    present = false;
  }

  /** The wake time that asking for a time gives. The extremes mean "none" and "no watermark". */
  static long wakeTime(long asked) {
    return Math.clamp(asked, Long.MIN_VALUE + 1, KeyedState.NO_WAKE - 1);
  }

  /** Makes a value that is too large the event's failure, and not the store's. */
  public void checkSize() {
    if (written.size() > KeyedState.MAX_VALUE_BYTES && changed && present) {
      KeyedState.checkSize(written.size());
    }
  }

  /** Traces and counts the event, and makes its changes. */
  public void endEvent(Outbox outbox) {
    if (outbox.trace().on()) {
      trace(outbox.trace(), outbox.events());
    }
    outbox.endEvent();
    commit();
    if (stored.limit() > ByteWriter.ORDINARY_BYTES) {
      stored.reset(keyBytes, 0, 0);
    }
  }

  private void trace(TraceWriter trace, long event) {
    if (trace.wantsAnchor(keyHash)) {
      anchor(trace, event);
    }
    long value;
    if (!present) {
      value = 0;
    } else if (changed) {
      value = trace.hashValue(written.array(), 0, written.size());
    } else {
      value = trace.hashValue(stored.array(), 0, stored.limit());
    }
    if (parts != null) {
      value += parts.hash();
    }
    trace.endEvent(trace.hashState(keyHash, value, wake));
  }

  /** A value is not all of the state once the key has parts. */
  private void anchor(TraceWriter trace, long event) {
    if (parts == null || parts.nextId == 0) {
      trace.anchor(event, storedWake, wasPresent ? stored() : null);
    }
  }

  private void commit() {
    if (selected
        || !(changed
            ? present && prefetched.update(written.array(), written.size(), wake)
            : wake == storedWake)) {
      commitToState();
    }
  }

  private void commitToState() {
    select();
    if (parts != null) {
      parts.commit();
    }
    if (changed && present) {
      state.write(written, wake);
    } else {
      if (changed && wasPresent) {
        state.remove();
      }
      if (wake != storedWake) {
        state.wake(wake);
      }
    }
    written.release();
  }

  /** Forgets what this event has done to the key's value and parts. */
  void dropChanges() {
    changed = false;
    present = wasPresent;
    if (parts != null) {
      parts.nextId = 0;
      parts.discard();
    }
  }

  /** The key's state before this event. */
  public Cell before() {
    dropChanges();
    select();
    return state.cell(CRASH_PART_BYTES);
  }
}
