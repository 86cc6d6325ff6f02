package dev.reprise.protocol.net;

import java.util.concurrent.CompletableFuture;

/**
 * What one end of a connection proves that it knows.
 *
 * @param generation of the cluster's secret, which rises each time that it is changed
 * @param token the id of a token, or {@link #NO_TOKEN} if this is the cluster's secret
 */
public record Credential(int generation, long token, Secret secret) implements Credentials {
  public static final long NO_TOKEN = 0;

  @Override
  public Credential own() {
    return this;
  }

  @Override
  public CompletableFuture<Credential> matching(long theirToken) {
    return CompletableFuture.completedFuture(this);
  }

  @Override
  public void onNewSecret(Runnable action) {}
}
