package dev.reprise.cluster.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.reprise.protocol.Checkup;
import dev.reprise.runtime.ProcessorShare;
import dev.reprise.runtime.Worker;
import dev.reprise.store.Store;
import dev.reprise.store.Urgency;
import java.io.IOException;
import java.util.concurrent.Executor;

/** Takes this node's {@link Checkup checkups}, one at a time. */
final class CheckupRunner {
  private static final long PATIENCE_NANOS = MILLISECONDS.toNanos(2_000);

  private final Worker worker;
  private final TimedWrites disk;
  private final TimedWrites upload;

  CheckupRunner(Store store, JarCache jars, Worker worker, Executor threads) {
    this.worker = worker;
    TimedWrites.Action toDisk =
        _ -> {
          jars.tryWriting();
          return 0;
        };
    disk = new TimedWrites(toDisk, threads, System::nanoTime);
    var probe = new StoreProbe(store, System::nanoTime);
    upload =
        new TimedWrites(
            crowded -> Urgency.PROBE.call(() -> probe.write(crowded || worker.congested())),
            threads,
            System::nanoTime);
  }

  private double uploads() {
    return (double) worker.bytesUnderWay(StoreProbe.BYTES) / StoreProbe.BYTES;
  }

  /** Blocks for a second or two. */
  synchronized Checkup examine() throws InterruptedException, IOException {
    long deadline = System.nanoTime() + PATIENCE_NANOS;
    double uploads = uploads();
    disk.begin();
    upload.begin();
    ProcessorShare processor = ProcessorShare.measure();
    uploads = Math.max(uploads, uploads());
    return new Checkup(processor, disk.await(deadline), upload.await(deadline), uploads);
  }
}
