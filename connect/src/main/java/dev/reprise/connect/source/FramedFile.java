package dev.reprise.connect.source;

import dev.reprise.api.connect.Source;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.formats.framing.Framing;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A file in a format other than JSON Lines, whose header is read again wherever reading starts. */
final class FramedFile {
  final Framing framing;
  private final Store folder;
  private final String name;
  private final ByteWriter lines;
  private boolean headerRead;

  /** Where its bytes are, if no longer under its name. */
  @Nullable Remains remains;

  /** Files that are read one at a time may share {@code lines}. */
  FramedFile(Framing framing, Store folder, String name, ByteWriter lines) {
    this.framing = framing;
    this.folder = folder;
    this.name = name;
    this.lines = lines;
  }

  /** As {@link BlockShare#cut}, in a file that ends at {@code length} if that is known. */
  int cut(BlockShare share, Bytes bytes, long offset, long length, int limit) throws IOException {
    lines.clear();
    if (bytes.length() == 0 || !readHeader(length)) {
      return 0;
    }
    try {
      return share.cut(framing, bytes, offset, offset + bytes.length() == length, limit, lines);
    } catch (IOException e) {
      throw new IOException(name + ": " + e.getMessage(), e);
    }
  }

  /** Returns whether the file has all of its header. */
  boolean readHeader(long length) throws IOException {
    for (int ask = 4 << 10; !headerRead; ask *= 4) {
      var start = ByteBuffer.allocate((int) Math.min(ask, length));
      int got = remains != null ? remains.read(0, start) : folder.read(name, 0, start);
      boolean last = got == length || ask >= Records.MAX_BYTES;
      headerRead = framing.readHeader(new Bytes(start.array(), 0, got), last);
      if (got < ask) {
        break;
      }
    }
    return headerRead;
  }

  /** As {@link BlockShare#keep}, of what was last cut. */
  long keep(BlockShare share, long taken, int limit) throws IOException {
    return framing.hasBlocks() ? share.keep(this, lines, taken, limit) : 0;
  }

  /** Passes on what was last cut. */
  void passTo(Source.Receiver receiver) {
    Chunk.passFramed(framing, lines, receiver);
  }
}
