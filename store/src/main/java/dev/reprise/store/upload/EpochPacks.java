package dev.reprise.store.upload;

import dev.reprise.store.Checked;
import dev.reprise.store.StoredObject;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Pack packs} that one node's tasks fill from background threads. A task takes a
 * {@link Place} as it passes a barrier. The epoch's last pack goes once every task has passed, and
 * every place has been used or given up. Thread-safe.
 */
public final class EpochPacks {

  /** A piece, and the upload of its pack. */
  public record Placed(StoredObject piece, CompletableFuture<StoredObject> landed) {}

  private static final class Filling {
    final long epoch;
    int places;
    @Nullable Pack pack;

    Filling(long epoch) {
      this.epoch = epoch;
    }
  }

  private final Uploads uploads;
  private final LongFunction<String> nameInEpoch;
  private final Map<Long, Filling> open = new HashMap<>();
  private long passed;

  /** {@code nameInEpoch} gives a fresh object name at each call. */
  public EpochPacks(Uploads uploads, LongFunction<String> nameInEpoch) {
    this.uploads = uploads;
    this.nameInEpoch = nameInEpoch;
  }

  /** The right to add one piece. Other tasks' snapshots wait until it is used or closed. */
  public final class Place implements AutoCloseable {
    private final Filling filling;
    private boolean closed;

    private Place(Filling filling) {
      this.filling = filling;
    }

    /** Adds the piece, and closes this. */
    public Placed put(ByteBuffer... content) {
      int crc32c = Checked.crc32c(content);
      synchronized (EpochPacks.this) {
        if (closed) {
          throw new IllegalStateException("the place has been given up");
        }
        Pack pack =
            filling.pack != null ? filling.pack : new Pack(nameInEpoch.apply(filling.epoch));
        filling.pack = pack;
        var placed = new Placed(pack.add(crc32c, content), pack.landed());
        close();
        return placed;
      }
    }

    @Override
    public void close() {
      synchronized (EpochPacks.this) {
        if (!closed) {
          closed = true;
          filling.places--;
          sendIfDue(filling);
        }
      }
    }
  }

  public synchronized Place reserve(long epoch) {
    Filling filling = open.computeIfAbsent(epoch, Filling::new);
    filling.places++;
    return new Place(filling);
  }

  /** Says that no task will reserve another place in this epoch, or in an earlier one. */
  public synchronized void passed(long epoch) {
    passed = Math.max(passed, epoch);
    List.copyOf(open.values()).forEach(this::sendIfDue);
  }

  private void sendIfDue(Filling filling) {
    boolean ended = filling.epoch <= passed && filling.places == 0;
    Pack pack = filling.pack;
    if (ended) {
      open.remove(filling.epoch);
    }
    if (pack != null && (ended || pack.isFull())) {
      filling.pack = null;
      // An upload that is refused at once calls its tasks back, who take their own locks.
      Thread.startVirtualThread(() -> pack.send(uploads));
    }
  }
}
