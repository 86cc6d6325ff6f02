package dev.reprise.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Lets another thread cut one write short, so that it stops using the link. The write then throws
 * as after any failure. A store that has no way to stop finishes it.
 */
public final class Abort {
  /** While it is open, an abort runs its action. */
  public interface Scope extends AutoCloseable {
    @Override
    void close();
  }

  private static final ScopedValue<Abort> CURRENT = ScopedValue.newInstance();

  private volatile boolean wanted;
  private @Nullable Runnable hangUp;

  public void put(Store store, StoredObject object, ByteBuffer... content) throws IOException {
    try {
      ScopedValue.where(CURRENT, this)
          .call(() -> {
            store.put(object, content);
            return object;
          });
    } catch (RuntimeException e) {
      // A client library does not expect its body to fail, and may take that for a bug.
      if (wanted) {
        throw new IOException("the write of " + object.name() + " was aborted", e);
      }
      throw e;
    }
  }

  /** Does not block. */
  public synchronized void now() {
    wanted = true;
    if (hangUp != null) {
      hangUp.run();
    }
  }

  public boolean wanted() {
    return wanted;
  }

  /** For a store: whether this thread's write may be asked to stop. */
  static boolean isPossible() {
    return CURRENT.isBound();
  }

  /** For a store: whether this thread's write is to stop. */
  public static boolean isWanted() {
    return CURRENT.isBound() && CURRENT.get().wanted;
  }

  /** For a store: how to stop this thread's write while it is blocked. It must not block. */
  public static Scope by(Runnable hangUp) {
    if (!CURRENT.isBound()) {
      return () -> {};
    }
    Abort abort = CURRENT.get();
    abort.set(hangUp);
    return () -> abort.set(null);
  }

  private synchronized void set(@Nullable Runnable action) {
    hangUp = action;
    if (wanted) {
      now();
    }
  }
}
