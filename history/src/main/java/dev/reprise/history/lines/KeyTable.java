package dev.reprise.history.lines;

import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.replay.Scratch;
import dev.reprise.state.KeyedState;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row for each key of the outputs. It is the engine's own state, and so spills to disk. */
final class KeyTable implements AutoCloseable {
  /** What is known of one key's lines. */
  static final class Row {
    static final int NONE = -1;

    /** Digests of production's sequence of lines, and of the run's. */
    long was;

    long is;

    /** The hashes of their last lines. */
    long wasLast;

    long isLast;

    /** The first of the routes to this output of the task and epoch of production's last line. */
    int wasWriter = NONE;

    /**
     * Whether another task wrote the key in that epoch too, so that the order of reading decided.
     */
    boolean contested;

    /** Whether any event writes the key in another way than it did. */
    boolean changed;

    /** Whether the key is among those that are looked at in the end. */
    boolean listed;

    /** Whether the last line is the run's or an earlier epoch's, and not one to withdraw. */
    boolean hasValue;

    /** Where the last line is, as in {@link KeyedLines.Line}. */
    int route = NONE;

    long number;
    int change;

    /** That of a last line which replaces none, as {@link RecordedCauses} has it. */
    long cause;

    /** Whether production's line at that place is withdrawn. */
    boolean replaces;

    /** Whether the key's right last value can't be known. It is set only once the run has ended. */
    boolean unknown;

    /** The last line, or null if it is so long that it has a part of its own. */
    private @Nullable Bytes text = Bytes.EMPTY;

    /** Whether the run has any line for the key. */
    boolean isWritten() {
      return is != 0;
    }

    boolean differs() {
      return was != is || (changed && contested);
    }
  }

  private static final long LONG_TEXT = 1;
  static final int MOST_INLINE_BYTES = 1 << 13;
  private static final int KEY_BYTES = 2 * Long.BYTES;

  private final KeyedState state;
  private final ByteWriter key = new ByteWriter();
  private final ByteWriter out = new ByteWriter();
  private final ByteReader in = new ByteReader();

  KeyTable(Scratch scratch) {
    this.state = scratch.state(1, 0, 0, List.of());
  }

  /** Says which keys are about to be selected, so that those on disk are read together. */
  void expect(List<OutputKey> keys) {
    var all = new ByteWriter();
    int[] offsets = new int[keys.size()];
    int[] lengths = new int[keys.size()];
    long[] hashes = new long[keys.size()];
    for (int i = 0; i < hashes.length; i++) {
      offsets[i] = all.size();
      lengths[i] = KEY_BYTES;
      hashes[i] = append(keys.get(i), all);
    }
    state.prefetch(all.array(), offsets, lengths, hashes, hashes.length);
  }

  private static long append(OutputKey key, ByteWriter to) {
    to.writeFixedLong(key.high());
    to.writeFixedLong(key.low());
    return Keys.hash(to.array(), to.size() - KEY_BYTES, KEY_BYTES);
  }

  /** Makes a key the current one, and returns its row, which may be a new one. */
  Row select(OutputKey next) {
    key.clear();
    long hash = append(next, key);
    state.select(key.array(), 0, KEY_BYTES, hash);
    var row = new Row();
    if (state.read(in)) {
      row.was = in.readFixedLong();
      row.is = in.readFixedLong();
      row.wasLast = in.readFixedLong();
      row.isLast = in.readFixedLong();
      row.number = in.readFixedLong();
      row.cause = in.readFixedLong();
      row.wasWriter = in.readFixedInt();
      row.route = in.readFixedInt();
      row.change = in.readFixedInt();
      row.contested = in.readByte() != 0;
      row.changed = in.readByte() != 0;
      row.listed = in.readByte() != 0;
      row.hasValue = in.readByte() != 0;
      row.replaces = in.readByte() != 0;
      row.unknown = in.readByte() != 0;
      row.text =
          in.readByte() == 0
              ? null
              : Bytes.of(Arrays.copyOfRange(in.array(), in.position(), in.limit()));
    }
    return row;
  }

  void put(Row row) {
    out.clear();
    out.writeFixedLong(row.was);
    out.writeFixedLong(row.is);
    out.writeFixedLong(row.wasLast);
    out.writeFixedLong(row.isLast);
    out.writeFixedLong(row.number);
    out.writeFixedLong(row.cause);
    out.writeFixedInt(row.wasWriter);
    out.writeFixedInt(row.route);
    out.writeFixedInt(row.change);
    out.writeByte(row.contested ? 1 : 0);
    out.writeByte(row.changed ? 1 : 0);
    out.writeByte(row.listed ? 1 : 0);
    out.writeByte(row.hasValue ? 1 : 0);
    out.writeByte(row.replaces ? 1 : 0);
    out.writeByte(row.unknown ? 1 : 0);
    out.writeByte(row.text == null ? 0 : 1);
    if (row.text != null) {
      out.write(row.text.array(), row.text.from(), row.text.length());
    }
    state.write(out.array(), 0, out.size());
  }

  /** Stores the row with the text of a new last line. */
  void put(Row row, Bytes text) {
    row.text = text.length() > MOST_INLINE_BYTES ? null : text;
    put(row);
    if (row.text == null) {
      state.writePart(LONG_TEXT, text.toArray());
    }
  }

  /** The text of the current key's last line. */
  Bytes text(Row row) {
    return row.text != null ? row.text : Bytes.of(requireNonNull(state.readPart(LONG_TEXT)));
  }

  @Override
  public void close() {
    state.close();
  }
}
