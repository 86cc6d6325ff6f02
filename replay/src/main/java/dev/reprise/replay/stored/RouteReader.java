package dev.reprise.replay.stored;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.replay.bundle.ItemCursor;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** The lines or records that production sent on one route, in order. */
final class RouteReader {
  /** Gives a route's bytes. A piece holds whole records, but may end inside a line. */
  @FunctionalInterface
  interface Pieces {
    @Nullable Bytes next() throws IOException;
  }

  private final Pieces pieces;
  private final boolean lines;
  private Bytes piece = Bytes.EMPTY;
  private ItemCursor items;

  RouteReader(Pieces pieces, boolean lines) {
    this.pieces = pieces;
    this.lines = lines;
    this.items = new ItemCursor(piece, lines);
  }

  /** The next {@code count} items, or null if there are fewer. */
  @Nullable Bytes take(long count) throws IOException {
    ByteWriter joined = null;
    for (long left = count; fill(); ) {
      int from = items.position();
      left -= items.skip(left);
      if (left == 0 && joined == null) {
        return new Bytes(piece.array(), from, items.position());
      }
      joined = joined == null ? new ByteWriter() : joined;
      joined.write(piece.array(), from, items.position() - from);
      if (left == 0) {
        return Bytes.of(joined);
      }
    }
    return null;
  }

  /** Passes over all that is left, which checks its checksums. */
  void drain() throws IOException {
    while (fill()) {
      items.skip(Long.MAX_VALUE);
    }
  }

  private boolean fill() throws IOException {
    while (!items.hasNext()) {
      Bytes next = pieces.next();
      if (next == null) {
        return false;
      }
      piece = next;
      items = new ItemCursor(next, lines);
    }
    return true;
  }
}
