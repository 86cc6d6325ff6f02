package dev.reprise.formats.decoding;

import static dev.reprise.data.bytes.LittleEndian.HIGH_BITS;
import static dev.reprise.data.bytes.LittleEndian.ONES;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.json.BadLine;
import dev.reprise.data.json.LineReader;
import dev.reprise.data.record.MessageLines;
import dev.reprise.data.record.Records;
import dev.reprise.data.record.SourceLines;
import org.jspecify.annotations.Nullable;

/** Decodes any of a source's lines: a record's own text, a message, or what stands for neither. */
public final class RecordLines<T> implements LineReader<T> {
  private final Decoder<T> decoder;
  private final boolean takesIdFromHeader;
  private final MessageLines.Reader message = new MessageLines.Reader();
  Runnable onSkippedTombstone = () -> {};

  public RecordLines(Decoder<T> decoder) {
    this.decoder = decoder;
    this.takesIdFromHeader = decoder.takesIdFromHeader();
  }

  /** Whether a line that starts so may be more than a record's own text. */
  public static boolean mayBeWrapped(byte first) {
    return (first | 1) == UnreadableLine.MARK;
  }

  /** Lines of text from outside, with each that starts as a wrapped one does put in a message. */
  public static Bytes escaped(Bytes text) {
    if (!hasMark(text.array(), text.from(), text.to())) {
      return text;
    }
    var out = new ByteWriter();
    for (Bytes line : SourceLines.split(text)) {
      if (mayBeWrapped(line.array()[line.from()])) {
        int end = line.array()[line.to() - 1] == '\n' ? line.to() - 1 : line.to();
        MessageLines.writeValue(line.array(), line.from(), end, out);
      } else {
        out.write(line.array(), line.from(), line.length());
      }
    }
    return Bytes.of(out);
  }

  private static boolean hasMark(byte[] array, int from, int to) {
    long zeros = 0;
    int at = from;
    for (; at <= to - Long.BYTES; at += Long.BYTES) {
      long word = (LittleEndian.getLong(array, at) | ONES) ^ UnreadableLine.MARK * ONES;
      zeros |= (word - ONES) & ~word;
    }
    while (at < to && !mayBeWrapped(array[at])) {
      at++;
    }
    return at < to || (zeros & HIGH_BITS) != 0;
  }

  /** Names the likely cause, if a bad line of JSON ends as the first of several would. */
  public static Throwable explained(Throwable problem, Bytes line) {
    int last = line.to() - 1;
    while (last >= line.from() && Character.isWhitespace(line.array()[last])) {
      last--;
    }
    return problem instanceof BadLine
            && last >= line.from()
            && "{[,".indexOf(line.array()[last]) >= 0
        ? new BadLine(
            problem.getMessage()
                + ". Input is JSON Lines, in which each value is whole on a line of its own;"
                + " `jq -c` rewrites JSON that is printed on several",
            problem)
        : problem;
  }

  public void context(Bytes context) {
    decoder.context(context);
  }

  @Override
  public @Nullable T read(ByteReader line) {
    if (UnreadableLine.enter(line)) {
      throw UnreadableLine.problem(line);
    }
    boolean isLine = !MessageLines.isMessage(line.array(), line.position());
    Bytes value = message.read(line).value();
    if (value != null && value.length() > Records.MAX_BYTES) {
      throw new BadLine(UnreadableLine.TOO_LONG);
    }
    if (takesIdFromHeader && value != null) {
      value = SchemaId.inFrontOf(value, message);
    }
    if (decoder instanceof MessageDecoder<?, T> whole) {
      return whole.decode(message.message(), value, isLine);
    }
    if (value == null) {
      onSkippedTombstone.run();
      return null;
    }
    return isLine ? decoder.decodeLine(value) : decoder.decode(value);
  }
}
