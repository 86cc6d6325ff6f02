package dev.reprise.cluster.node;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.reprise.store.ShardedStore;
import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.LongSupplier;

/**
 * A checkup's write to the store. Logs that delay one checkpoint bring on checkups, and on a narrow
 * link those would delay many more. So where logs have been slow, a small write goes first.
 */
final class StoreProbe {
  static final int BYTES = 1 << 20;

  /** Every node writes the same name, so that in a store on several servers all reach the same. */
  private static final String OBJECT = "cluster/checkup";

  private static final int SAMPLE_BYTES = 32 << 10;
  private static final long LONGEST_NANOS = SECONDS.toNanos(2);

  private final Store store;
  private final LongSupplier nanos;

  StoreProbe(Store store, LongSupplier nanos) {
    this.store = store;
    this.nanos = nanos;
  }

  /** Returns how many milliseconds more the whole write would have taken, if it was left out. */
  long write(boolean congested) throws IOException {
    try {
      if (store instanceof ShardedStore servers) {
        servers.pingAll();
      }
      long expected = congested ? expectedNanos() : 0;
      if (expected > LONGEST_NANOS) {
        return NANOSECONDS.toMillis(expected);
      }
      store.put(OBJECT, ByteBuffer.allocate(BYTES));
      store.delete(OBJECT);
    } catch (StoreFull _) {
      // It was reached, and that is no fault of this node's.
    }
    return 0;
  }

  /**
   * The deletion shows what a call takes without any bytes, or by taking longer that calls queue.
   */
  private long expectedNanos() throws IOException {
    long start = nanos.getAsLong();
    store.put(OBJECT, ByteBuffer.allocate(SAMPLE_BYTES));
    long written = nanos.getAsLong();
    store.delete(OBJECT);
    return Math.abs(written - start - (nanos.getAsLong() - written)) * (BYTES / SAMPLE_BYTES);
  }
}
