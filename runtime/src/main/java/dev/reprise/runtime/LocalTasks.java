package dev.reprise.runtime;

import dev.reprise.runtime.exchange.Peer;
import java.util.concurrent.CompletableFuture;

/** A deployment whose tasks run in this process. */
public interface LocalTasks extends Deployment {
  /** Takes what other nodes send to these tasks. */
  Peer peer();

  /**
   * How long their batches may wait on a link. That has no limit while a source here has a backlog.
   * Any thread may ask.
   */
  long patienceNanos();

  /** Completes once the tasks have been closed, have stopped, and have freed their memory. */
  CompletableFuture<Void> stopped();
}
