package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.record.Records;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * All that a task's loop tells its log about each event: the {@link Trace}, the timers that fired,
 * the digest of state, and the {@link SegmentNotes}. A loop calls nothing here unless {@link #on}.
 */
public final class TraceWriter {
  /** The JIT inlines no method whose signature names a class that has yet to be loaded. */
  @SuppressWarnings("UnusedVariable")
  private static final Class<?> LOADED = SegmentNotes.class;

  private final ByteWriter fired = new ByteWriter();
  private final ByteWriter firedKeyHashes = new ByteWriter();
  private final boolean oldFormat;

  private final ByteWriter wholeHashes = new ByteWriter();

  private @Nullable SegmentNotes notes;
  private boolean on = true;
  private boolean anchoring;

  // Not a ByteWriter, which would be one more object to reach at each event.
  private byte[] symbols = new byte[256];
  private int size;

  private long digest;

  /** Starts as a replay needs it. */
  public TraceWriter(int routes, LogHeader start) {
    if (routes > Trace.END) {
      throw new IllegalArgumentException(
          "a task can send to %d tasks and outputs, not to %d".formatted(Trace.END, routes));
    }
    this.oldFormat = start.hasOldRules();
  }

  /** Starts an epoch in production, which is traced only if it is recorded. */
  public void beginEpoch(boolean recorded) {
    on = recorded;
    takeNotes(null);
    digest = 0;
  }

  public boolean on() {
    return on;
  }

  /** Notes the keys of the next events. */
  public void keys(long[] keyHashes, int count) {
    if (notes != null) {
      notes.sawKeys(keyHashes, count);
    }
  }

  /** Notes the key of the next event. */
  public void key(long keyHash) {
    if (notes != null) {
      notes.saw((int) keyHash);
    }
  }

  /** Notes that the next event is this timer. */
  public void timer(ByteWriter key, long keyHash, long time) {
    Records.begin(fired, key.array(), 0, key.size(), time);
    firedKeyHashes.writeFixedLong(keyHash);
    key(keyHash);
  }

  /** Notes that the current event sent a record to another task. */
  public void output(int route) {
    add(route);
  }

  private void add(int symbol) {
    int at = size;
    if (at > symbols.length - Integer.BYTES) {
      grow();
    }
    Unchecked.putInt(symbols, at, symbol);
    size = at + Trace.SYMBOL_BYTES;
  }

  private void grow() {
    symbols = Arrays.copyOf(symbols, Math.multiplyExact(symbols.length, 2));
  }

  /** Notes that the current event wrote a line, which now ends the sink's buffer at {@code end}. */
  public void line(int route, int end) {
    add(route);
    if (notes != null) {
      notes.endOfLine(route, end);
    }
  }

  /** Notes the lines in a sink's buffer, which is about to be emptied. */
  public void staging(int route, byte[] buffer) {
    if (notes != null) {
      notes.sawLines(route, buffer);
    }
  }

  /** Whether {@link #anchor} should have the state before this event. Ask at each keyed event. */
  public boolean wantsAnchor(long keyHash) {
    return anchoring && considers(keyHash);
  }

  private boolean considers(long keyHash) {
    anchoring = notes != null && notes.anchoring();
    return notes != null && anchoring && notes.wantsAnchor(keyHash);
  }

  /** Keeps the state that a key had before an event. */
  public void anchor(long event, long wake, @Nullable ByteReader value) {
    if (notes != null) {
      notes.anchor(event, wake, value);
    }
  }

  /** Hashes a value of state, in its canonical bytes. */
  public long hashValue(byte[] array, int from, int to) {
    return oldFormat ? OldStateHash.ofValue(array, from, to) : StateHash.ofValue(array, from, to);
  }

  /** Hashes the state that an event leaves. A key without a value has a {@code valueHash} of 0. */
  public long hashState(long keyHash, long valueHash, long wake) {
    return oldFormat
        ? OldStateHash.ofState(keyHash, valueHash, wake)
        : StateHash.ofState(keyHash, valueHash, wake);
  }

  /** Ends an event of a keyed operator. */
  public void endEvent(long stateHash) {
    add(Trace.END | (int) (stateHash >>> 56));
    wholeHashes.writeFixedLong(stateHash);
    digest =
        oldFormat ? OldStateHash.digest(digest, stateHash) : StateHash.digest(digest, stateHash);
  }

  /** Ends an event of a source. */
  public void endLine() {
    add(Trace.END);
  }

  /** Has a segment's keys, lines and anchors noted here, or with null nowhere. */
  public void takeNotes(@Nullable SegmentNotes into) {
    notes = into;
    anchoring = into != null && into.anchoring();
  }

  /** Whether anything has been traced since {@link #clear}. */
  public boolean isEmpty() {
    return size == 0;
  }

  /** The events since {@link #clear}, until the next is traced. */
  public Trace trace() {
    var written = new Bytes(symbols, 0, size);
    return wholeHashes.size() == 0
        ? new Trace(written, 0, Bytes.EMPTY)
        : new Trace(written, Long.BYTES, Bytes.of(wholeHashes));
  }

  /** The timers since {@link #clear}, as records without values. */
  public Bytes fired() {
    return Bytes.of(fired);
  }

  /**
   * As {@link TimerHashes#ofKeys}, which it need not work out for what {@link #fired} now gives.
   */
  @SuppressWarnings("ReferenceEquality")
  Bytes keyHashesOf(Bytes timers) {
    boolean own = timers.array() == fired.array() && timers.length() == fired.size();
    return own ? Bytes.of(firedKeyHashes) : TimerHashes.ofKeys(timers);
  }

  /** Of each event's key and the state that it left, in order, since the epoch began. */
  public long digest() {
    return digest;
  }

  /** Forgets a cause that has been logged or compared. */
  public void clear() {
    size = 0;
    fired.clear();
    firedKeyHashes.clear();
    wholeHashes.clear();
  }
}
