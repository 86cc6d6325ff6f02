package dev.reprise.protocol.net;

import java.util.concurrent.CompletableFuture;

/** Where a process gets what its handshakes need. No method blocks. */
public interface Credentials {
  Credential own();

  /**
   * Finds the credential of a peer that has named another than {@link #own}: a token, or else the
   * cluster's secret as it is now. It fails if there is no such token.
   */
  CompletableFuture<Credential> matching(long token);

  /** Has {@code action} run, on any thread, whenever {@link #own} has changed. */
  void onNewSecret(Runnable action);
}
