package dev.reprise.connect.sink;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.reprise.connect.OutputUrl;
import dev.reprise.formats.Compression;
import dev.reprise.host.Threads;
import dev.reprise.store.ShardedStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Encoding;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes the early copies of one output's parts as this node's tasks cut them.
 *
 * <p>Unless the folder's server can copy a staged part by itself, the part stays in memory until it
 * has gone to both places. That slows the tasks to the folder's pace. A folder that is slower still
 * must not hold up a commit, or other pipelines, so it is fed from the store until it catches up.
 */
final class FolderFeed {
  private static final int LANES = 8;
  private static final long PATIENCE_SECONDS = 5;

  /**
   * A part on its way to the folder.
   *
   * @param unused completes once its memory may be used again
   * @param unawaited completes then too, or when its memory should stop counting against the tasks
   */
  record Fed(EarlyCopy copy, CompletableFuture<?> unused, CompletableFuture<?> unawaited) {}

  private final NodeOutputs node;
  private final Destination to;
  private final Compression compression;
  private final ThreadPoolExecutor lanes =
      new ThreadPoolExecutor(
          LANES, LANES, 10, SECONDS, new LinkedBlockingQueue<>(), Threads.shared("publish"));
  private final AtomicInteger unfinished = new AtomicInteger();
  private volatile boolean behind;

  FolderFeed(NodeOutputs node, Destination to) {
    this.node = node;
    this.to = to;
    compression = OutputUrl.parse(to.url()).compression();
    lanes.allowCoreThreadTimeOut(true);
  }

  /** Of a store on several servers, chooses a name on the one that will have the file, if any. */
  String stagedName(String file, @Nullable Encoding encoding, Supplier<String> names) {
    Store folder = node.folders.peek(to);
    return folder != null
            && encoding == null
            && compression == Compression.NONE
            && node.store instanceof ShardedStore servers
        ? servers.nameOn(folder.holder(file), names)
        : names.get();
  }

  /** It does not block. {@code staged} completes once the store has the part. */
  Fed feed(long epoch, OutgoingPart part, ByteBuffer[] content, CompletableFuture<?> staged) {
    var fed =
        new Fed(node.expect(to, epoch, part), new CompletableFuture<>(), new CompletableFuture<>());
    var _ = fed.unused.thenRun(() -> fed.unawaited.complete(null));
    if (unfinished.getAndIncrement() == 0) {
      behind = false;
    }
    Store folder = node.folders.peek(to);
    if (behind || (folder != null && fed.copy.file.isCopiedWithin(folder))) {
      fed.unused.complete(null);
      var _ = staged.whenCompleteAsync((_, _) -> make(fed, null, staged), lanes);
      return fed;
    }
    var own = new AtomicReference<ByteBuffer @Nullable []>(content);
    lanes.execute(() -> make(fed, own.getAndSet(null), staged));
    CompletableFuture.delayedExecutor(PATIENCE_SECONDS, SECONDS)
        .execute(() -> {
          if (!fed.unawaited.isDone()) {
            behind = true;
            fed.unawaited.complete(null);
          }
          if (own.getAndSet(null) != null) {
            fed.unused.complete(null);
          }
        });
    return fed;
  }

  private void make(Fed fed, ByteBuffer @Nullable [] own, CompletableFuture<?> staged) {
    try {
      fed.copy.make(folder -> {
        if (own != null && !fed.copy.file.isCopiedWithin(folder)) {
          return own;
        }
        fed.unused.complete(null);
        staged.join();
        return null;
      });
    } finally {
      fed.unused.complete(null);
      unfinished.decrementAndGet();
    }
  }
}
