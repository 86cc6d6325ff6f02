package dev.reprise.protocol.net;

import io.netty.channel.Channel;
import java.net.ProtocolException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Carries a connection through a change of the cluster's secret. Closing it would roll attempts
 * back, so each end proves the new secret on it, and hangs up only if the other does not.
 */
final class SecretRenewal {
  private final Credentials credentials;
  private final Proofs proofs;
  private final Channel channel;
  private final Duration patience;
  private final AtomicInteger shown;
  private final AtomicInteger proved;

  SecretRenewal(
      Credentials credentials, Handshake.Agreement agreed, Channel channel, Duration patience) {
    this.credentials = credentials;
    this.proofs = agreed.proofs();
    this.channel = channel;
    this.patience = patience;
    shown = new AtomicInteger(agreed.credential().generation());
    proved = new AtomicInteger(agreed.credential().generation());
  }

  /** Does nothing unless the secret has changed. Any thread may call it. */
  void renew() {
    Credential now = credentials.own();
    if (shown.getAndSet(now.generation()) == now.generation()) {
      return;
    }
    var packet = new PacketWriter().proof(proofs.own(now.secret()));
    Connection.write(channel, packet.finish(channel.alloc()));
    Runnable check =
        () -> {
          if (proved.get() < now.generation()) {
            channel
                .pipeline()
                .fireExceptionCaught(new ProtocolException("it lacks the cluster's new secret"));
          }
        };
    CompletableFuture.delayedExecutor(patience.toMillis(), TimeUnit.MILLISECONDS, Runnable::run)
        .execute(check);
  }

  void received(byte[] proof) {
    var _ =
        credentials
            .matching(Credential.NO_TOKEN)
            .exceptionally(_ -> credentials.own())
            .thenAccept(now -> {
              if (proofs.isTheirs(proof, now.secret())) {
                proved.accumulateAndGet(now.generation(), Math::max);
              }
            });
  }
}
