package dev.reprise.cluster.leader;

import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.stream.Stream;

/**
 * Finds out whether a store that was lately full has room for a recorded epoch, by writing that
 * much and deleting it at once. Logs that were sent to find out would stay, and take the room of
 * the next commit.
 */
final class RoomProbe {
  private static final int BLOCK_BYTES = 64 << 10;
  private static final long MOST_BYTES = 32 << 20;

  /** Room for the epoch that is committing, and for the next. */
  private static final int EPOCHS = 2;

  private final Store store;
  private final String pipeline;
  private final BlockingJob job;
  private long logBytes;

  RoomProbe(Context context, String pipeline, Runnable wake) {
    store = context.env.store();
    this.pipeline = pipeline;
    job = new BlockingJob(context, "try the store's room", wake);
  }

  /** Call it at each commit, since a full store may soon have no capture left to go by. */
  void learn(History history) {
    for (long epoch = history.lastEpoch() - EPOCHS; epoch < history.lastEpoch(); epoch++) {
      long bytes = history.epoch(epoch).map(it -> it.sizes().logBytes()).orElse(0L);
      logBytes = bytes > 0 ? bytes : logBytes;
    }
  }

  void ask(History history, Runnable ifRoom) {
    Epoch last = history.epoch(history.lastEpoch()).orElse(null);
    if (last == null || !job.idle()) {
      return;
    }
    long bytes = logBytes + last.sizes().outputBytes() + last.sizes().supersededBytes();
    // It is named as a log, so that a sweep takes one that is left behind.
    String name =
        Layout.data(pipeline, history.attempt(), last.number() + 1, Layout.Kind.LOG, "room");
    job.run(
        () -> fits(name, Math.min(EPOCHS * bytes, MOST_BYTES)),
        fits -> {
          if (fits) {
            ifRoom.run();
          }
        });
  }

  /** Blocks. */
  private boolean fits(String name, long bytes) throws IOException {
    var zeros = ByteBuffer.allocate(BLOCK_BYTES);
    try {
      store.put(
          name,
          Stream.generate(zeros::duplicate)
              .limit(bytes / BLOCK_BYTES + 1)
              .toArray(ByteBuffer[]::new));
    } catch (IOException _) {
      return false; // A full server does not always give that as its reason.
    }
    store.delete(name);
    return true;
  }
}
