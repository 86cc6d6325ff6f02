package dev.reprise.connect.source;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.reprise.store.Checked;
import dev.reprise.store.Store;
import dev.reprise.store.Temporary;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;

/** The bytes of a log by another way than its name, so that they can be read once it has gone. */
final class Remains implements AutoCloseable {
  private static final int PIECE_BYTES = 1 << 20;

  private final FileChannel channel;

  Remains(FileChannel channel) {
    this.channel = channel;
  }

  /** Keeps them in a file that has no name. */
  static Remains of(InputStream bytes) throws IOException {
    Remains kept;
    try (var file = Temporary.file(".log")) {
      kept = new Remains(FileChannel.open(file.path(), READ, WRITE));
    }
    try {
      bytes.transferTo(Channels.newOutputStream(kept.channel));
      return kept;
    } catch (IOException | RuntimeException e) {
      kept.close();
      throw e;
    }
  }

  /** Fills the buffer, unless the bytes end first, and returns how many it read. */
  int read(long offset, ByteBuffer into) throws IOException {
    int start = into.position();
    while (into.hasRemaining() && channel.read(into, offset + into.position() - start) >= 0) {}
    return into.position() - start;
  }

  /**
   * Their length if they go on after what was read, or else 0. So it is if a server such as NFS's
   * has let a deleted file go.
   */
  long lengthIfBeyond(ReadSoFar read) {
    try {
      long length = channel.size();
      var tail = ByteBuffer.allocate(read.tailBytes());
      return length > read.offset()
              && read(read.offset() - read.tailBytes(), tail) == read.tailBytes()
              && Checked.crc32c(tail.array()) == read.tailCrc32c()
          ? length
          : 0;
    } catch (IOException _) {
      return 0;
    }
  }

  /** Whether a file starts with so many of them. */
  boolean startFile(Store folder, String file, long length) throws IOException {
    var own = ByteBuffer.allocate(PIECE_BYTES);
    var other = ByteBuffer.allocate(PIECE_BYTES);
    try {
      for (long at = 0; at < length; at += PIECE_BYTES) {
        int piece = (int) Math.min(PIECE_BYTES, length - at);
        if (read(at, own.clear().limit(piece)) != piece
            || folder.read(file, at, other.clear().limit(piece)) != piece
            || !Arrays.equals(own.array(), 0, piece, other.array(), 0, piece)) {
          return false;
        }
      }
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  boolean isOpen() {
    return channel.isOpen();
  }

  @Override
  public void close() {
    try {
      channel.close();
    } catch (IOException _) {
      // Nothing in it is needed any more.
    }
  }
}
