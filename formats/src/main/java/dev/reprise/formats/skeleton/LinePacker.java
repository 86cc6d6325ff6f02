package dev.reprise.formats.skeleton;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import dev.reprise.formats.fields.FieldPacker;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the rows of one task's lines, a read at a time, as {@link PackedLines} draws them. A
 * {@link SkeletonReader} packs the lines that fit as it parses them, and this packs what lies
 * between those. Lines in other formats have no such reader, and are packed when their read ends.
 */
public final class LinePacker {
  /** What the pieces that have started may yet write, beyond the bytes that they stand for. */
  private static final int PIECE_SLACK = 16 << 10;

  final LineCursor cursor = new LineCursor();
  private final ByteWriter rows = new ByteWriter();
  private final MessagePacker messages;
  private final FieldPacker values;
  private boolean on;
  private @Nullable Bytes lines;

  /** The rows stand for the lines up to here. */
  private int packedTo;

  private int end;
  private Skeleton.@Nullable Compiled compiled;

  /** As {@link LineCursor#used}, for what the log has defined since it last restarted. */
  private byte[] defined = {};

  public LinePacker(Format<?> format) {
    values = new FieldPacker(format);
    messages = new MessagePacker(values);
  }

  /** Whether to pack the reads that follow. */
  public void turn(boolean packing) {
    on = packing;
  }

  /** Precedes the lines of each read. */
  public void begin(Bytes read) {
    lines = on && read.length() > 0 && read.length() <= PackedLines.MAX_BYTES ? read : null;
    packedTo = read.from();
    end = read.to();
    rows.clear();
    cursor.size = 0;
    cursor.limit = -1;
    messages.reset(read);
    values.begin(read.length());
    Arrays.fill(cursor.slots, 0);
  }

  boolean isPacking() {
    return lines != null;
  }

  /** The rows of this read are to be packed by this code. */
  @SuppressWarnings("ReferenceEquality")
  void use(Skeleton.Compiled code) {
    if (compiled != code) {
      compiled = code;
      int numbers = PackingSteps.numberOfWord(Math.max(code.pieces.size(), code.words.size()));
      cursor.used = new byte[numbers];
      defined = new byte[numbers];
    }
  }

  void beginLine(int start) {
    if (start != packedTo || cursor.size > cursor.limit) {
      catchUp(start);
    }
    rows.size(cursor.size);
  }

  /** Packs what the skeleton did not, and makes room for all the rest at its worst. */
  private void catchUp(int start) {
    rows.size(cursor.size);
    if (lines != null && start > packedTo) {
      messages.pack(lines.array(), packedTo, start, rows);
    }
    packedTo = start;
    int rest = end - start + PIECE_SLACK;
    cursor.rows = rows.reserve(rest + rest / 2);
    cursor.size = rows.size();
    cursor.limit = cursor.rows.length - rest;
  }

  void endLine(boolean fitted) {
    if (fitted) {
      packedTo = cursor.end;
    } else {
      forgetLine();
    }
  }

  private void forgetLine() {
    rows.writeByte(PackedLines.FORGET);
    cursor.size = rows.size();
    Arrays.fill(cursor.slots, 0);
  }

  /** The log has restarted, so pieces, words and patterns must be defined again. */
  public void restart() {
    values.forget();
    Arrays.fill(cursor.used, (byte) 0);
    Arrays.fill(defined, (byte) 0);
  }

  /**
   * Ends the read that began last, and writes the head of its entry.
   *
   * @return its rows; or null, having written nothing, if these lines are better logged as they are
   */
  @SuppressWarnings("ReferenceEquality")
  public @Nullable Bytes finish(Bytes read, ByteWriter head) {
    boolean packed =
        read == lines
            && (packedTo > read.from()
                || values.isOn()
                || MessageLines.isMessage(read.array(), read.from()));
    lines = null;
    if (!packed) {
      return null;
    }
    rows.size(cursor.size);
    messages.pack(read.array(), packedTo, end, rows);
    if (messages.lineBytes() > PackedLines.MAX_BYTES) {
      values.forget();
      return null;
    }
    head.writeVarint(messages.lineBytes());
    if (compiled != null) {
      define(compiled, head);
    }
    head.writeByte(0);
    return Bytes.of(rows);
  }

  private void define(Skeleton.Compiled code, ByteWriter head) {
    byte[] used = cursor.used;
    for (int number = 0; ; ) {
      int further = Arrays.mismatch(used, number, used.length, defined, number, used.length);
      if (further < 0) {
        return;
      }
      number += further;
      defined[number] = 1;
      int index = (number - 1) / 2;
      byte[] definition =
          number == PackingSteps.numberOfPiece(index)
              ? code.pieces.get(index)
              : code.words.bytesOf(index);
      head.writeVarint(number);
      head.writeVarint(definition.length);
      head.write(definition);
    }
  }
}
