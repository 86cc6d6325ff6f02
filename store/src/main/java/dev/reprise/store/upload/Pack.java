package dev.reprise.store.upload;

import dev.reprise.store.Checked;
import dev.reprise.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One object that is gathered from the small pieces which a node's tasks write at a barrier. The
 * store charges for each request, however little it holds. Not thread-safe.
 */
public final class Pack {
  /** Anything larger takes about as long to send as a request takes to answer, and goes alone. */
  public static final int MOST_PIECE_BYTES = 1 << 20;

  /** Beyond this, several uploads side by side land sooner than one. */
  private static final int FULL_BYTES = 4 << 20;

  private final String name;
  private final List<ByteBuffer> content = new ArrayList<>();
  private final CompletableFuture<StoredObject> landed = new CompletableFuture<>();
  private long length;
  private int crc32c;

  public Pack(String name) {
    this.name = name;
  }

  /** Appends a piece. Its buffers are in use until {@link #landed} completes. */
  public StoredObject add(int pieceCrc32c, ByteBuffer... bytes) {
    var piece = new StoredObject(name, Checked.length(bytes), pieceCrc32c, length);
    Collections.addAll(content, bytes);
    length += piece.length();
    crc32c = Checked.concatenate(crc32c, pieceCrc32c, piece.length());
    return piece;
  }

  /** A pack's bytes with these pieces, and with zeros in place of all others. */
  public static byte[] withOnly(List<StoredObject> pieces, byte[] whole) {
    byte[] needed = new byte[whole.length];
    for (StoredObject piece : pieces) {
      int from = Math.clamp(piece.start(), 0, whole.length);
      System.arraycopy(
          whole, from, needed, from, Math.clamp(piece.end(), from, whole.length) - from);
    }
    return needed;
  }

  public boolean isFull() {
    return length >= FULL_BYTES;
  }

  /** Completes as the result of {@link Uploads#put} does, once the pack has been sent. */
  public CompletableFuture<StoredObject> landed() {
    return landed;
  }

  /** Queues its upload. Nothing may be added afterwards. */
  public void send(Uploads uploads) {
    var whole = new StoredObject(name, length, crc32c);
    var _ =
        uploads
            .put(Uploads.Priority.CHECKPOINT, whole, content.toArray(ByteBuffer[]::new))
            .whenComplete((_, failure) -> {
              if (failure == null) {
                landed.complete(whole);
              } else {
                landed.completeExceptionally(failure);
              }
            });
  }
}
