package dev.reprise.replay.stored;

import dev.reprise.engine.record.Bytes;
import dev.reprise.store.Damaged;
import dev.reprise.store.ReadAhead;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.StagedPart;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Streams staged output. A part's checksum is checked with its last piece. */
final class StagedPieces implements RouteReader.Pieces {
  private static final int PIECE_BYTES = 1 << 20;
  private static final int PIECES_AHEAD = 4;

  private record Piece(StoredObject object, long offset, int length) {}

  private final Iterator<Piece> pieces;
  private final ReadAhead<byte[]> reads;
  private final CRC32C crc = new CRC32C();

  StagedPieces(Store store, List<StagedPart> parts) {
    List<Piece> all = new ArrayList<>();
    for (StagedPart part : parts) {
      long length = part.object().length();
      for (long at = 0; at < length; at += PIECE_BYTES) {
        all.add(new Piece(part.object(), at, (int) Math.min(PIECE_BYTES, length - at)));
      }
    }
    this.pieces = all.iterator();
    this.reads =
        ReadAhead.of(all, PIECES_AHEAD, it -> read(store, it.object, it.offset, it.length));
  }

  /** Reads a range that has no checksum of its own. */
  static byte[] read(Store store, StoredObject object, long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    if (store.read(object.name(), offset, ByteBuffer.wrap(bytes)) < length) {
      throw new Damaged(object.name() + " is cut short");
    }
    return bytes;
  }

  @Override
  public @Nullable Bytes next() throws IOException {
    if (!pieces.hasNext()) {
      return null;
    }
    Piece piece = pieces.next();
    byte[] bytes = reads.next();
    crc.update(bytes);
    if (piece.offset + piece.length == piece.object.length()) {
      if ((int) crc.getValue() != piece.object.crc32c()) {
        throw new Damaged(piece.object.name() + " is damaged: its checksum is wrong");
      }
      crc.reset();
    }
    return Bytes.of(bytes);
  }
}
