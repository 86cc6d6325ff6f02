package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.SourceLines;
import dev.reprise.formats.decoding.UnreadableLine;
import dev.reprise.formats.framing.Framing;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** A record that fills the largest buffer. It is passed over in pieces, and becomes a bad one. */
final class LongRecord {
  private final ByteWriter line = new ByteWriter();
  private final boolean isLine;

  /** What is left of a record that is no line. */
  private long left;

  private boolean ended;

  LongRecord(@Nullable Framing framing, Bytes start) throws IOException {
    UnreadableLine.write(UnreadableLine.TOO_LONG, start, line);
    isLine = framing == null || framing.isLines();
    left = framing == null || isLine ? 0 : framing.lengthOfFirst(start);
  }

  /** Returns how many of these bytes, which follow those before, are the record's. */
  int take(Bytes piece) {
    if (isLine) {
      var lines = new SourceLines(piece);
      ended = lines.skip(1) == 1;
      return ended ? lines.position() - piece.from() : piece.length();
    }
    int used = (int) Math.min(left, piece.length());
    left -= used;
    ended = left == 0;
    return used;
  }

  boolean ended() {
    return ended;
  }

  /** Call it once the record has ended, or the file has. */
  void passTo(Source.Receiver into) throws IOException {
    if (!isLine && !ended) {
      throw new IOException(
          "a record or a block states a length that goes beyond the end of its file");
    }
    Chunk.passFramed(line, into);
  }
}
