package dev.reprise.cluster.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.reprise.store.StoredObject;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds an attempt's classes for the next if nothing could tell them from fresh ones, which saves
 * loading and compiling them again.
 */
final class KeptCode {
  private static final Logger LOG = LoggerFactory.getLogger(KeptCode.class);

  private record Key(String pipeline, StoredObject jar) {}

  /** {@code asNew} completes once the loan's tasks have stopped, or have been too slow to. */
  private record Returned(LoanedCode loan, CompletableFuture<Boolean> asNew) {}

  private final Executor background;
  private final long stopMillis;
  private final long keptMillis;
  private final Map<Key, Returned> returned = new ConcurrentHashMap<>();

  /**
   * An attempt waits up to {@code stopMillis} for the tasks of the one before it to stop, and code
   * waits {@code keptMillis} for an attempt.
   */
  KeptCode(Executor background, long stopMillis, long keptMillis) {
    this.background = background;
    this.stopMillis = stopMillis;
    this.keptMillis = keptMillis;
  }

  /** The last attempt's code, if it is as good as new. Blocks while that attempt's tasks stop. */
  Optional<LoanedCode> take(String pipeline, StoredObject jar) {
    Returned last = returned.remove(new Key(pipeline, jar));
    if (last != null) {
      if (last.asNew.join()) {
        LOG.info("{} keeps its compiled code", pipeline);
        return Optional.of(last.loan);
      }
      discard(last.loan);
    }
    return Optional.empty();
  }

  /** Takes back the code of tasks that have been told to stop. */
  void giveBack(String pipeline, LoanedCode loan, CompletableFuture<?> stopped) {
    var key = new Key(pipeline, loan.jar);
    CompletableFuture<Boolean> asNew =
        stopped
            .thenApplyAsync(_ -> loan.code.isAsNew(), background)
            .exceptionally(_ -> false)
            .completeOnTimeout(false, stopMillis, MILLISECONDS);
    var latest = new Returned(loan, asNew);
    Returned earlier = returned.put(key, latest);
    if (earlier != null) {
      discard(earlier.loan);
    }
    var _ =
        asNew.thenAccept(kept ->
            CompletableFuture.delayedExecutor(kept ? keptMillis : 0, MILLISECONDS)
                .execute(() -> discardIfStillHere(key, latest)));
  }

  private void discardIfStillHere(Key key, Returned here) {
    if (returned.remove(key, here)) {
      discard(here.loan);
    }
  }

  /** Ends what the code has started, and frees its classes, in the background. */
  void discard(LoanedCode loan) {
    background.execute(() -> release(loan));
  }

  /** Frees all that is kept. */
  void close() {
    returned.forEach((key, here) -> {
      if (returned.remove(key, here)) {
        release(here.loan);
      }
    });
  }

  private static void release(LoanedCode loan) {
    try {
      loan.close();
    } catch (IOException e) {
      LOG.warn("Could not release a pipeline's code", e);
    }
  }
}
