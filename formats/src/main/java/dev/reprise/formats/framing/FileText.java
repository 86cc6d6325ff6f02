package dev.reprise.formats.framing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.SetAside;
import dev.reprise.formats.decoding.UnreadableLine;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** A stretch of a text file's bytes, put together again from the lines that a source was given. */
public final class FileText {
  /** A cursor over the lines of one read. */
  public static final class Recorded {
    private final ByteReader in;
    private final @Nullable BitSet returns;
    private int line;

    /** {@code returns} is as {@link Framing#droppedReturns} gave it, or null if that is unknown. */
    public Recorded(Bytes lines, @Nullable Bytes returns) {
      this.in = new ByteReader().reset(lines.array(), lines.from(), lines.to());
      this.returns = returns == null ? null : BitSet.valueOf(returns.toArray());
    }
  }

  private final ByteWriter text = new ByteWriter();

  /** The line feeds that may have followed a carriage return. */
  private BitSet unknownEnds = new BitSet();

  /** Appends lines until they end, or until one of which only a part was kept, which it returns. */
  public @Nullable Bytes append(Recorded lines) {
    ByteReader in = lines.in;
    while (in.remaining() > 0) {
      int start = in.position();
      int number = ++lines.line;
      Bytes row = SetAside.Found.read(0, in).value();
      var whole = new Bytes(in.array(), start, in.position());
      if (UnreadableLine.isCutShort(whole, row)) {
        return whole;
      }
      if (number == 1 && lines.returns != null && lines.returns.get(Framing.BYTE_ORDER_MARK_BIT)) {
        text.write("\uFEFF".getBytes(UTF_8));
      }
      text.write(row.array(), row.from(), row.length());
      if (lines.returns != null
          ? lines.returns.get(number)
          : row.length() > 0 && row.array()[row.to() - 1] == '\r') {
        text.writeByte('\r');
      } else if (lines.returns == null) {
        unknownEnds.set(text.size());
      }
      if (in.array()[in.position() - 1] == '\n') {
        text.writeByte('\n');
      }
      // Each line feed inside a row was given a blank line after it.
      for (long blanks = new SourceLines(row).skip(Long.MAX_VALUE);
          blanks > 0 && in.remaining() > 0 && in.array()[in.position()] == '\n';
          blanks--) {
        in.skip(1);
        lines.line++;
      }
    }
    return null;
  }

  /** They start at the start of their array. */
  public Bytes bytes() {
    return Bytes.of(text);
  }

  public long lines() {
    return new SourceLines(bytes()).skip(Long.MAX_VALUE);
  }

  /** Only a file's last line is read without its line feed. */
  public boolean endsInsideALine() {
    return text.size() > 0 && text.array()[text.size() - 1] != '\n';
  }

  public boolean hasUnknownLineEnd(int from, int to) {
    int next = unknownEnds.nextSetBit(from);
    return next >= 0 && next < to;
  }

  /** Removes the first so many bytes. */
  public void drop(int count) {
    unknownEnds = unknownEnds.get(count, text.size());
    if (count == text.size()) {
      text.release(0); // A trial has one of these for each file.
    } else {
      System.arraycopy(text.array(), count, text.array(), 0, text.size() - count);
      text.size(text.size() - count);
    }
  }
}
