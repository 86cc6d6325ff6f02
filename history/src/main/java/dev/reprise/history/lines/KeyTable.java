package dev.reprise.history.lines;

import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.replay.Scratch;
import dev.reprise.state.KeyedState;
import java.util.List;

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

    /** Whether another task wrote the key in that epoch too, so that either may have been last. */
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

    /** Whether production's line at that place is withdrawn. */
    boolean replaces;

    boolean differs() {
      return was != is || (changed && contested);
    }
  }

  private static final long TEXT = 1;

  private final KeyedState state;
  private final ByteWriter key = new ByteWriter();
  private final ByteWriter out = new ByteWriter();
  private final ByteReader in = new ByteReader();

  KeyTable(Scratch scratch) {
    this.state = scratch.state(1, 0, 0, List.of());
  }

  /** Makes a key the current one, and returns its row, which may be a new one. */
  Row select(OutputKey next) {
    key.clear();
    key.writeFixedLong(next.high());
    key.writeFixedLong(next.low());
    state.select(key.array(), 0, key.size(), Keys.hash(key.array(), 0, key.size()));
    var row = new Row();
    if (state.read(in)) {
      row.was = in.readFixedLong();
      row.is = in.readFixedLong();
      row.wasLast = in.readFixedLong();
      row.isLast = in.readFixedLong();
      row.number = in.readFixedLong();
      row.wasWriter = in.readFixedInt();
      row.route = in.readFixedInt();
      row.change = in.readFixedInt();
      row.contested = in.readByte() != 0;
      row.changed = in.readByte() != 0;
      row.listed = in.readByte() != 0;
      row.hasValue = in.readByte() != 0;
      row.replaces = in.readByte() != 0;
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
    out.writeFixedInt(row.wasWriter);
    out.writeFixedInt(row.route);
    out.writeFixedInt(row.change);
    out.writeByte(row.contested ? 1 : 0);
    out.writeByte(row.changed ? 1 : 0);
    out.writeByte(row.listed ? 1 : 0);
    out.writeByte(row.hasValue ? 1 : 0);
    out.writeByte(row.replaces ? 1 : 0);
    state.write(out.array(), 0, out.size());
  }

  /** The text of the current key's last line. */
  Bytes text() {
    return Bytes.of(requireNonNull(state.readPart(TEXT)));
  }

  /** The key must have a row. */
  void putText(Bytes text) {
    state.writePart(TEXT, text.toArray());
  }

  @Override
  public void close() {
    state.close();
  }
}
