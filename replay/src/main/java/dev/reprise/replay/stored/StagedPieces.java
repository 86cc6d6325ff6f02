package dev.reprise.replay.stored;

import dev.reprise.capture.log.Mark;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.store.Checked;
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
  private static final int PIECE_BYTES = 4 << 20;
  private static final int PIECES_AHEAD = 3;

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

  /**
   * The lines between two marks. Each mark has the running checksum of its part, and the checksum
   * of the bytes between them must turn the first into the second.
   */
  static byte[] read(Store store, List<StagedPart> parts, Mark.Sent from, Mark.Sent to)
      throws IOException {
    var lines = new ByteWriter();
    long base = 0;
    for (StagedPart part : parts) {
      StoredObject object = part.object();
      long start = Math.max(0, from.bytes() - base);
      long end = Math.min(object.length(), to.bytes() - base);
      if (start < end) {
        byte[] bytes = read(store, object, start, Math.toIntExact(end - start));
        int crc =
            Checked.concatenate(
                start == 0 ? 0 : from.crc32c(), Checked.crc32c(bytes), bytes.length);
        if (crc != (end == object.length() ? object.crc32c() : to.crc32c())) {
          throw damaged(object);
        }
        lines.write(bytes);
      }
      base += object.length();
    }
    if (lines.size() != to.bytes() - from.bytes()) {
      throw new Damaged("less output was staged than its log says");
    }
    return lines.toArray();
  }

  static Damaged damaged(StoredObject object) {
    return new Damaged(object.name() + " is damaged: its checksum is wrong");
  }

  private static byte[] read(Store store, StoredObject object, long offset, int length)
      throws IOException {
    byte[] bytes = new byte[length];
    if (store.read(object, offset, ByteBuffer.wrap(bytes)) < length) {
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
        throw damaged(piece.object);
      }
      crc.reset();
    }
    return Bytes.of(bytes);
  }
}
