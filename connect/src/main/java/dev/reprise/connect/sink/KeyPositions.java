package dev.reprise.connect.sink;

import dev.reprise.connect.OutputUrl;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.MessageLines;
import dev.reprise.engine.output.ReadingOrder;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.function.IntSupplier;

/**
 * What is staged beside a part for the {@link KeyContest}, which then need not read the part: each
 * key's last value there, and its last deletion. For a table that may take several keys for one row
 * it has every line, since any may decide whether a deletion takes effect.
 *
 * <pre>
 * positions = for each such line: key's hash: 8 bytes | 2 * line + 1 if it deletes: varint
 *                                 | turn: varint | reading position: zigzag
 *                                 | timer's time, if 2^31 was added to the turn: zigzag
 * </pre>
 *
 * <p>The line counts the part's lines, and the turn all that the task wrote to the output in the
 * epoch. Those, the position and the time are differences from the entry before. The time is there
 * only where it changes, and only from feature level 8.
 */
public final class KeyPositions {
  private static final long NEW_TIMER = 1L << 31;

  private final IntSupplier turns;
  private final boolean keepsAll;
  private final ByteReader in = new ByteReader();
  private final MessageLines.Reader message = new MessageLines.Reader();
  private Writer all = new Writer();
  private int lines;

  /** {@code turns} gives the next turn at each call. */
  KeyPositions(IntSupplier turns, String url) {
    this.turns = turns;
    keepsAll = !url.startsWith("kafka:") && !OutputUrl.parse(url).makesFiles();
  }

  /** Notes the part's next line, which starts there and ends the buffer. */
  public void add(ByteWriter buffer, int start, long position, long timer) {
    Bytes key = message.read(in.reset(buffer.array(), start, buffer.size())).key();
    if (key != null) {
      all.add(hashOf(key), message.isTombstone(), lines, turns.getAsInt(), position, timer);
    }
    lines++;
  }

  static long hashOf(Bytes key) {
    return Keys.hash(key.array(), key.from(), key.length());
  }

  /** Returns what is to be staged, and starts the next part. */
  ByteBuffer endPart() {
    Bytes entries = Bytes.of(all.out);
    int count = all.count;
    all = new Writer();
    lines = 0;
    if (keepsAll) {
      return ByteBuffer.wrap(entries.toArray());
    }
    BitSet kept = lastOfEach(entries, count);
    var last = new Writer();
    var each = new Cursor(entries);
    for (int index = 0; each.next(); index++) {
      if (kept.get(index)) {
        last.add(each.key, each.deletes, each.line, each.turn, each.position, each.timer);
      }
    }
    return ByteBuffer.wrap(last.out.toArray());
  }

  private static BitSet lastOfEach(Bytes entries, int count) {
    long[] kinds = new long[count];
    var each = new Cursor(entries);
    for (int index = 0; each.next(); index++) {
      kinds[index] = each.deletes ? ~each.key : each.key;
    }
    var kept = new BitSet(count);
    // An open table, in which a slot has an entry's index plus one.
    int[] slots = new int[Integer.highestOneBit(count) * 4];
    for (int index = count - 1; index >= 0; index--) {
      int slot = (int) kinds[index] & (slots.length - 1);
      while (slots[slot] != 0 && kinds[slots[slot] - 1] != kinds[index]) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        slots[slot] = index + 1;
        kept.set(index);
      }
    }
    return kept;
  }

  private static final class Writer {
    final ByteWriter out = new ByteWriter();
    int count;
    private int lastLine;
    private int lastTurn;
    private long lastPosition;
    private long lastTimer = ReadingOrder.NO_TIMER;

    void add(long key, boolean deletes, int line, int turn, long position, long timer) {
      out.writeFixedLong(key);
      out.writeVarint(2L * (line - lastLine) + (deletes ? 1 : 0));
      out.writeVarint((turn - lastTurn) | (timer == lastTimer ? 0 : NEW_TIMER));
      out.writeZigzag(position - lastPosition);
      if (timer != lastTimer) {
        out.writeZigzag(timer - lastTimer);
        lastTimer = timer;
      }
      lastLine = line;
      lastTurn = turn;
      lastPosition = position;
      count++;
    }
  }

  /** Goes through a part's entries. */
  static final class Cursor {
    private final ByteReader in;
    long key;
    boolean deletes;
    int line;
    int turn;
    long position;
    long timer = ReadingOrder.NO_TIMER;

    Cursor(Bytes entries) {
      in = new ByteReader().reset(entries.array(), entries.from(), entries.to());
    }

    boolean next() {
      if (in.remaining() == 0) {
        return false;
      }
      key = in.readFixedLong();
      long step = in.readVarint();
      deletes = (step & 1) != 0;
      line += (int) (step >>> 1);
      long turns = in.readVarint();
      turn += (int) (turns & ~NEW_TIMER);
      position += in.readZigzag();
      if ((turns & NEW_TIMER) != 0) {
        timer += in.readZigzag();
      }
      return true;
    }
  }
}
