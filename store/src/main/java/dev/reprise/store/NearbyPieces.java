package dev.reprise.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Pieces that lie so close together in one pack that a single read gets them all. Thread-safe. */
public final class NearbyPieces {
  /** A read from the store costs about as much as downloading this many bytes. */
  private static final int WIDEST_GAP_BYTES = 64 << 10;

  private final List<StoredObject> pieces = new ArrayList<>();
  private byte @Nullable [] bytes;

  private NearbyPieces() {}

  /** Divides the pieces among {@code objects} into groups. It leaves out whole objects. */
  public static List<NearbyPieces> among(Collection<StoredObject> objects) {
    List<NearbyPieces> groups = new ArrayList<>();
    objects.stream()
        .filter(StoredObject::isPiece)
        .distinct()
        .sorted(Comparator.comparing(StoredObject::name).thenComparingLong(StoredObject::start))
        .forEachOrdered(piece -> {
          if (groups.isEmpty() || !groups.getLast().isNear(piece)) {
            groups.add(new NearbyPieces());
          }
          groups.getLast().pieces.add(piece);
        });
    return groups;
  }

  private boolean isNear(StoredObject next) {
    StoredObject last = pieces.getLast();
    return last.name().equals(next.name()) && next.start() - last.end() <= WIDEST_GAP_BYTES;
  }

  public List<StoredObject> pieces() {
    return pieces;
  }

  /** One of the pieces, checked. The first call reads them all, and this then keeps their bytes. */
  public synchronized byte[] read(Store store, StoredObject piece) throws IOException {
    long from = pieces.getFirst().start();
    if (bytes == null) {
      byte[] range = new byte[(int) (pieces.getLast().end() - from)];
      int count = store.read(piece.name(), from, ByteBuffer.wrap(range));
      bytes = count == range.length ? range : Arrays.copyOf(range, count);
    }
    return Checked.cut(piece, bytes, from);
  }
}
