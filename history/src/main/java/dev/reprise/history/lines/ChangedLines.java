package dev.reprise.history.lines;

import com.dynatrace.hash4j.hashing.HashValue128;
import com.dynatrace.hash4j.hashing.Hasher128;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.SourceLines;
import dev.reprise.engine.output.ReadingOrder;
import dev.reprise.formats.TextLines;
import dev.reprise.replay.Scratch;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The lines in which one route of one task differs from production's in one epoch, in order. They
 * wait in two temporary files, which exist only if there are any.
 *
 * <pre>
 * hashes = for each change: sides: u8 | for each side, its key's hash or else its line's: 128 bits
 * texts  = for each change: number: i64 | cause: i64 | for each side: length: i32 | line
 * </pre>
 */
public final class ChangedLines implements Closeable {
  /** Without corrections to write, so many changes keep their texts, for examples. */
  private static final int EXAMPLES = 1000;

  private static final Hasher128 HASH = Hashing.xxh3_128();
  private static final int WAS = 1;
  private static final int IS = 2;

  /** A side's bit, shifted by so much, says that its line has a key. */
  private static final int KEYED = 2;

  /** Hears one side of a change. Its line is known by {@code high} and {@code low}. */
  interface HashListener {
    void line(int change, boolean withdrawn, long high, long low);
  }

  /** Hears one side of a change, whose line has a key. */
  interface KeyListener {
    void line(int change, boolean withdrawn, OutputKey key);
  }

  /** Hears a change. A side is null if the change lacks it, or if its text was not kept. */
  interface ChangeListener {
    void change(@Nullable Line withdrawn, @Nullable Line added) throws IOException;
  }

  /** {@code text} lacks its line feed, and is null if it was not kept. */
  record Line(String id, @Nullable Bytes text, long cause) {
    Line(String id, @Nullable Bytes text) {
      this(id, text, RecordedCauses.UNKNOWN);
    }
  }

  final String operator;
  final int task;
  final RouteIds ids;
  final KeyedLines keyed;

  /** The changes whose line on that side is also on the other, somewhere in the run. */
  final BitSet keptAfterAll = new BitSet();

  final BitSet publishedAfterAll = new BitSet();

  private final boolean keepsAll;
  private final long salt;
  private final Spool hashes;
  private final Spool texts;
  private long passed;
  private long written;
  private int changes;

  /** The reading position of the run's latest line. One that only production has takes it too. */
  private long position;

  /** Likewise, the time of that line's timer. */
  private long timer = ReadingOrder.NO_TIMER;

  long withdrawn;
  long added;

  ChangedLines(String operator, int task, RouteIds ids, Scratch scratch, boolean keepsAll) {
    this.operator = operator;
    this.task = task;
    this.ids = ids;
    this.keyed = new KeyedLines(scratch, keepsAll);
    this.hashes = new Spool(scratch);
    this.texts = new Spool(scratch);
    this.keepsAll = keepsAll;
    this.salt = Hashing.wyhashFinal4().hashCharsToLong(ids.output());
  }

  public String output() {
    return ids.output();
  }

  /**
   * Gives the place of one side's next line among all of its task's. A task that has several routes
   * to one output must call this for each line.
   */
  public void turn(boolean inProduction, long turn) {
    keyed.turn(inProduction, turn);
  }

  /**
   * Takes production's next lines, and those that stand in their place.
   *
   * @param positions the reading position of each of the latter, or empty if they decide nothing
   * @param timers likewise, the time of each one's timer
   */
  public void compare(
      Bytes was, int wasCount, Bytes is, int isCount, long cause, long[] positions, long[] timers)
      throws IOException {
    if (!was.equals(is) || hasMessages(was)) {
      List<Bytes> before = SourceLines.split(was);
      List<Bytes> after = SourceLines.split(is);
      int wasEnd = wasCount;
      int isEnd = isCount;
      while (wasEnd > 0 && isEnd > 0 && before.get(wasEnd - 1).equals(after.get(isEnd - 1))) {
        wasEnd--;
        isEnd--;
      }
      for (int i = 0; i < Math.max(wasEnd, isEnd); i++) {
        Bytes old = i < wasEnd ? before.get(i) : null;
        Bytes now = i < isEnd ? after.get(i) : null;
        position = now != null && i < positions.length ? positions[i] : position;
        timer = now != null && i < timers.length ? timers[i] : timer;
        if (old != null && old.equals(now)) {
          addUnchanged(passed + i, written + i, old);
        } else {
          add(passed + i, written + i, old, now, cause);
        }
      }
      for (int i = 0; wasEnd + i < wasCount; i++) {
        position = isEnd + i < positions.length ? positions[isEnd + i] : position;
        timer = isEnd + i < timers.length ? timers[isEnd + i] : timer;
        addUnchanged(passed + wasEnd + i, written + isEnd + i, before.get(wasEnd + i));
      }
    }
    passed += wasCount;
    written += isCount;
  }

  private static boolean hasMessages(Bytes lines) {
    byte mark = MessageLines.MARK;
    return TextLines.find(lines.array(), lines.from(), lines.to(), mark, mark) < lines.to();
  }

  private void addUnchanged(long number, long ownNumber, Bytes line) throws IOException {
    OutputKey key = keyOf(line);
    if (key != null) {
      keyed.add(key, true, true, number, ownNumber, KeyedLines.UNCHANGED, position, timer, line);
    }
  }

  private @Nullable OutputKey keyOf(@Nullable Bytes line) {
    return line == null ? null : OutputKey.of(ids.space(), line);
  }

  private void add(long number, long ownNumber, @Nullable Bytes was, @Nullable Bytes is, long cause)
      throws IOException {
    int change = changes++;
    withdrawn += was == null ? 0 : 1;
    added += is == null ? 0 : 1;
    OutputKey wasKey = keyOf(was);
    OutputKey isKey = keyOf(is);
    hashes.out().writeByte(sides(was, is) | (sides(wasKey, isKey) << KEYED));
    if (hasText(change)) {
      texts.out().writeLong(number);
      texts.out().writeLong(cause);
    }
    for (int side = WAS; side <= IS; side++) {
      Bytes line = side == WAS ? was : is;
      OutputKey key = side == WAS ? wasKey : isKey;
      if (line == null) {
        continue;
      }
      if (key == null) {
        HashValue128 hash = HASH.hashBytesTo128Bits(line.array(), line.from(), line.length());
        hashes.out().writeLong(hash.getMostSignificantBits() ^ salt);
        hashes.out().writeLong(hash.getLeastSignificantBits());
      } else {
        key.write(hashes.out());
        keyed.add(key, side == WAS, side == IS, number, ownNumber, change, position, timer, line);
      }
      if (hasText(change)) {
        texts.out().writeInt(line.length() - 1);
        texts.out().write(line.array(), line.from(), line.length() - 1);
      }
    }
  }

  private static int sides(@Nullable Object was, @Nullable Object is) {
    return (was == null ? 0 : WAS) | (is == null ? 0 : IS);
  }

  private boolean hasText(int change) {
    return keepsAll || change < EXAMPLES;
  }

  boolean isEmpty() {
    return changes == 0;
  }

  /** Gives the lines that have no key. */
  void forEachHash(HashListener listener) throws IOException {
    forEachSide(false, listener);
  }

  void forEachKey(KeyListener listener) throws IOException {
    if (!keyed.isEmpty()) {
      forEachSide(
          true, (change, was, high, low) -> listener.line(change, was, new OutputKey(high, low)));
    }
  }

  private void forEachSide(boolean withKey, HashListener listener) throws IOException {
    try (var in = hashes.open()) {
      for (int change = 0; change < changes; change++) {
        int sides = in.readByte();
        for (int side = WAS; side <= IS; side++) {
          if ((sides & side) != 0) {
            long high = in.readLong();
            long low = in.readLong();
            if (withKey == ((sides & (side << KEYED)) != 0)) {
              listener.line(change, side == WAS, high, low);
            }
          }
        }
      }
    }
  }

  /** Leaves out the lines that have only moved. */
  void forEachChange(ChangeListener listener) throws IOException {
    var unknown = new Line("", null);
    try (var sidesIn = hashes.open();
        var in = texts.open()) {
      for (int change = 0; change < changes; change++) {
        int sides = sidesIn.readByte();
        sidesIn.skipNBytes(2L * Long.BYTES * Integer.bitCount(sides & (WAS | IS)));
        boolean withText = hasText(change);
        long number = withText ? in.readLong() : 0;
        long cause = withText ? in.readLong() : 0;
        Line was =
            (sides & WAS) == 0
                ? null
                : withText ? read(ids.published() + number, cause, in) : unknown;
        Line is =
            (sides & IS) == 0 ? null : withText ? read(ids.added() + change, cause, in) : unknown;
        was = keptAfterAll.get(change) ? null : was;
        is = publishedAfterAll.get(change) ? null : is;
        if (was != null || is != null) {
          listener.change(was, is);
        }
      }
    }
  }

  private static Line read(String id, long cause, DataInputStream in) throws IOException {
    return new Line(id, Bytes.of(in.readNBytes(in.readInt())), cause);
  }

  /** Ends the epoch. */
  @Override
  public void close() throws IOException {
    try (hashes;
        texts) {
      keyed.close();
    }
  }
}
