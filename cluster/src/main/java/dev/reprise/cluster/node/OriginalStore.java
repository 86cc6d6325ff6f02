package dev.reprise.cluster.node;

import dev.reprise.protocol.Patience;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.StoreProof;
import dev.reprise.protocol.Term;
import dev.reprise.protocol.net.Secret;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Arrays;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Finds out that a store is a copy even if the controller that it names has gone. A term or a
 * backup says where its store was, and a cluster with the same secret may still be running there.
 */
final class OriginalStore {
  /** The original may be lost, which is why a backup is restored. */
  private static final int PATIENCE_SECONDS = 10;

  private static final int LOOKS = 10;
  private static final long LOOK_MILLIS = 300;

  private OriginalStore() {}

  static void refuseIfRunning(Store store, Patience patience) throws IOException {
    String url = Term.urlOf(store);
    if (url.equals(store.url())) {
      return;
    }
    var looking = new FutureTask<>(() -> refusal(store, url));
    Thread.ofPlatform().daemon().start(looking);
    try {
      String refusal = looking.get(patience.seconds(PATIENCE_SECONDS), TimeUnit.SECONDS);
      if (refusal != null) {
        throw new IOException(refusal);
      }
    } catch (ExecutionException | TimeoutException _) {
      looking.cancel(true);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while looking at " + url);
    }
  }

  /** Another URL may also be another name of the same store, which then shows the same pulse. */
  private static @Nullable String refusal(Store store, String url)
      throws IOException, InterruptedException {
    try (Store original = Stores.open(url)) {
      if (!Arrays.equals(original.read(Secret.OBJECT), store.read(Secret.OBJECT))) {
        return null;
      }
      var proof = new StoreProof(store);
      Term first = Term.current(original).orElseThrow();
      // A controller that still takes connections may only have stalled.
      for (int look = 0; look < LOOKS || EarlierRelease.listens(first.controller()); look++) {
        Thread.sleep(LOOK_MILLIS);
        Term now = Term.current(original).orElseThrow();
        // A backup has no term, where another name of the original would show this one.
        var verdict =
            Term.current(store).isEmpty()
                ? StoreProof.Verdict.COPY
                : proof.judge(new Reply.Pulsed(now, true));
        if (!now.equals(first) && verdict != StoreProof.Verdict.UNSETTLED) {
          return verdict == StoreProof.Verdict.COPY ? proof.refusalToRun(now.controller()) : null;
        }
      }
      return null;
    }
  }
}
