package dev.reprise.state.offheap;

import dev.reprise.host.Threads;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Unchanging blocks outside the heap, which one thread may free while others read them. A reader
 * holds a {@link #guard} from before it takes a block's address until it has read the block. A
 * block is freed only once its address can't be taken, and every guard has been let go since.
 */
public final class SharedBlocks {
  private static final Object[] GUARDS = Stream.generate(Object::new).limit(256).toArray();
  private static final Executor FREER =
      Executors.newSingleThreadExecutor(Threads.shared("state-free"));

  private SharedBlocks() {}

  /** A lock to read under, which is seldom another's. Its holder must not wait for anything. */
  public static Object guard() {
    return GUARDS[ThreadLocalRandom.current().nextInt(GUARDS.length)];
  }

  /** The address of a new block with these bytes. */
  public static long of(byte[] content) {
    long address = Native.allocate(content.length);
    Native.write(address, content, 0, content.length);
    return address;
  }

  public static long getLong(long address) {
    return Native.getLong(address);
  }

  /** Frees blocks whose addresses no reader can take any more. It does not wait. */
  public static void free(long[] addresses) {
    FREER.execute(() -> {
      for (Object guard : GUARDS) {
        synchronized (guard) {
          // Whoever held it has finished reading.
        }
      }
      for (long address : addresses) {
        Native.free(address);
      }
    });
  }
}
