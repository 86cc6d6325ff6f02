package dev.reprise.cluster.node;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.Farewell;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Term;
import dev.reprise.store.Store;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node from starting on a store whose cluster is at too low a feature level. The two can't
 * talk, so the node would take office at that cluster's first stall, and both would publish.
 */
public final class EarlierRelease {
  private static final Logger LOG = LoggerFactory.getLogger(EarlierRelease.class);

  /** By then its controller would have written a pulse, or another node would have replaced it. */
  private static final Duration STILL = Duration.ofMillis(Context.SILENCE_MILLIS + 1_500);

  /** Some other process may have been given the port of a controller that is this long gone. */
  private static final Duration LONGEST_STALL = Duration.ofMinutes(15);

  private static final Duration POLL = Duration.ofMillis(250);
  private static final int CONNECT_MILLIS = 1_000;

  private EarlierRelease() {}

  /** Writes nothing, so that the earlier release can go on if this node is taken away again. */
  static void awaitEnd(Store store) throws IOException {
    String obstacle = obstacle(store);
    if (obstacle != null) {
      LOG.warn("Waiting, because {}", obstacle);
    }
    while (obstacle != null) {
      obstacle = obstacle(store);
    }
  }

  public static void refuseIfRunning(Store store) throws IOException {
    String obstacle = obstacle(store);
    if (obstacle != null) {
      throw new IOException(obstacle);
    }
  }

  /** It may block for some seconds, if that cluster has only just stopped. */
  private static @Nullable String obstacle(Store store) throws IOException {
    Term first = earlierTerm(store).orElse(null);
    if (first == null) {
      return null;
    }
    long ageMillis = System.currentTimeMillis() - first.pulseMillis();
    if (ageMillis > LONGEST_STALL.toMillis()) {
      return null;
    }
    long endNanos = System.nanoTime() + STILL.minusMillis(Math.max(0, ageMillis)).toNanos();
    while (true) {
      boolean last = System.nanoTime() - endNanos > 0;
      // A node of this release at the same address claims a term as soon as it listens.
      boolean stalled = last && Farewell.of(store, first).isEmpty() && listens(first.controller());
      pause(stalled ? POLL.multipliedBy(8) : POLL);
      Term now = earlierTerm(store).orElse(null);
      if (now != null && (stalled || !now.equals(first))) {
        return "a cluster of an earlier release is running on %s, with its controller at %s; stop all of its nodes first"
            .formatted(store.url(), now.controller());
      }
      if (now == null || last) {
        return null;
      }
    }
  }

  private static Optional<Term> earlierTerm(Store store) throws IOException {
    return Term.current(store).filter(Term::comesFromAnEarlierRelease);
  }

  /** The kernel takes the connections of a paused process. A forwarder to none hangs up. */
  static boolean listens(Member node) {
    try (var socket = new Socket()) {
      socket.connect(new InetSocketAddress(node.host(), node.port()), CONNECT_MILLIS);
      socket.setSoTimeout(CONNECT_MILLIS);
      try {
        return socket.getInputStream().read() >= 0;
      } catch (SocketTimeoutException _) {
        return true;
      }
    } catch (IOException _) {
      return false;
    }
  }

  private static void pause(Duration time) throws InterruptedIOException {
    try {
      Thread.sleep(time);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while watching the cluster's pulse");
    }
  }
}
