package dev.reprise.connect.source;

import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Reads a remote file in large pieces while it has plenty left, since each request is slow. */
final class Lookahead {
  private static final ByteBuffer NONE = ByteBuffer.allocate(0);

  private final Store folder;
  private final String name;
  private ByteBuffer piece = NONE;
  private long pieceOffset;
  private boolean plenty;

  /** How often it has gone to the folder. */
  long fetches;

  Lookahead(Store folder, String name) {
    this.folder = folder;
    this.name = name;
  }

  /** Drops what it has read ahead. */
  void forget() {
    piece = NONE;
  }

  /** As {@link Store#read(String, long, ByteBuffer)}, asking for up to {@code pieceBytes}. */
  int read(long offset, ByteBuffer into, int pieceBytes) throws IOException {
    int wanted = into.remaining();
    if (offset < pieceOffset || offset + wanted > pieceOffset + piece.limit()) {
      fetches++;
      if (!plenty || pieceBytes <= wanted) {
        piece = NONE;
        int got = folder.read(name, offset, into);
        plenty = got == wanted;
        return got;
      }
      piece = piece.capacity() == pieceBytes ? piece.clear() : ByteBuffer.allocate(pieceBytes);
      pieceOffset = offset;
      piece.limit(folder.read(name, offset, piece.slice()));
      plenty = piece.limit() == pieceBytes;
    }
    int start = (int) (offset - pieceOffset);
    int got = Math.min(wanted, piece.limit() - start);
    into.put(piece.slice(start, got));
    if (!plenty && start + got == piece.limit()) {
      piece = NONE;
    }
    return got;
  }
}
