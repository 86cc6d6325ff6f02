package dev.reprise.client;

import dev.reprise.protocol.Farewell;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.StoreProof;
import dev.reprise.protocol.Term;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.AccessDeniedException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a request to whichever node can meet it, and repeats it while roles change hands. */
final class Router {
  private static final Logger LOG = LoggerFactory.getLogger(Router.class);

  /** Longer than an election, so a controller that is this long gone has no successor. */
  private static final Duration ELECTION = Duration.ofSeconds(10);

  /**
   * Long enough for machines to boot. A cluster that has been down for longer is taken to be off.
   */
  private static final Duration RESTART = Duration.ofMinutes(10);

  private static final Duration PATIENCE = Duration.ofSeconds(60);
  private static final Duration PAUSE = Duration.ofMillis(100);
  private static final Duration OUTAGE_PAUSE = Duration.ofSeconds(1);

  private final Store store;
  private final NodeCalls calls;
  private final StoreProof proof;
  private final KnownController controller = new KnownController(() -> term().controller());
  private volatile StoreProof.Verdict verdict = StoreProof.Verdict.UNSETTLED;
  private volatile boolean everAnswered;

  Router(Store store, NodeCalls calls) {
    this.store = store;
    this.calls = calls;
    this.proof = new StoreProof(store);
  }

  /** Returns a reply other than {@link Reply.Redirect} and {@link Reply.Retry}. */
  Reply ask(Request request) throws IOException {
    return ask(request, request.onlyReads() ? controller.find() : term().controller());
  }

  /**
   * Tries {@code first} before the controller, which spares it and the store if that node knows.
   */
  Reply ask(Request request, Member first) throws IOException {
    return ask(request, first, () -> {});
  }

  /** {@code sending} runs whenever the request may reach a node. */
  Reply ask(Request request, Runnable sending) throws IOException {
    return ask(request, term().controller(), sending);
  }

  private Reply ask(Request request, Member first, Runnable sending) throws IOException {
    long giveUpNanos = System.nanoTime() + PATIENCE.toNanos();
    long series = calls.newSeries();
    for (Member node = first; ; node = term().controller()) {
      String obstacle;
      try {
        Reply reply = new Reply.Retry(node + " has not shown that it can write to this store");
        if (mayAsk(node, request, series)) {
          sending.run();
          reply = calls.call(node, request, series);
        }
        everAnswered = true;
        while (reply instanceof Reply.Redirect(Member next)) {
          if (next.equals(node)) { // It is working on the request.
            giveUpNanos = System.nanoTime() + PATIENCE.toNanos();
          }
          node = next;
          reply = calls.call(node, request, series);
        }
        if (!(reply instanceof Reply.Retry(String why))) {
          return reply;
        }
        obstacle = why;
      } catch (NodeCalls.Unanswered e) {
        checkAnyNodeLives(node);
        obstacle = String.valueOf(e.getMessage());
      }
      if (System.nanoTime() - giveUpNanos > 0) {
        throw new IOException(
            "gave up on the cluster of %s after %d s (%s); the request may yet take effect"
                .formatted(store.url(), PATIENCE.toSeconds(), obstacle));
      }
      sleep(PAUSE);
    }
  }

  /**
   * As {@link #ask}, but once the cluster has been reached, no outage of it or the store ends it.
   * Until then, it waits only for a cluster that may be restarting.
   */
  Reply askUntilAnswered(Request request) throws IOException {
    for (boolean warned = false; ; warned = true) {
      try {
        return ask(request);
      } catch (IOException e) {
        if (Thread.currentThread().isInterrupted()
            || (e instanceof AccessDeniedException && store instanceof ClusterStore)
            || !(everAnswered || mayBeRestarting(e))) {
          throw e;
        }
        if (!warned) {
          LOG.warn("Still waiting, although {}", e.getMessage());
        }
        sleep(OUTAGE_PAUSE);
      }
    }
  }

  private boolean mayBeRestarting(IOException failure) throws IOException {
    return failure instanceof NoCluster
        && verdict != StoreProof.Verdict.COPY
        && Instant.ofEpochMilli(term().pulseMillis()).plus(RESTART).isAfter(Instant.now());
  }

  /** Whether the node works on this store, and not on the one that this was copied from. */
  private boolean mayAsk(Member node, Request request, long series)
      throws IOException, NodeCalls.Unanswered {
    if (!suffices(request)
        && calls.call(node, new Request.Pulse(), series) instanceof Reply.Pulsed pulsed) {
      synchronized (proof) {
        if (!suffices(request)) {
          verdict = proof.judge(pulsed);
        }
        if (verdict == StoreProof.Verdict.COPY) {
          throw new NoCluster(proof.copyOf(node) + ". No cluster is up on the copy");
        }
      }
    }
    return suffices(request);
  }

  private boolean suffices(Request request) {
    return verdict == StoreProof.Verdict.SHARED
        || (verdict == StoreProof.Verdict.LIKELY && request.onlyReads());
  }

  /** A pulse is old too if the store has been away, so the nodes that it names are asked. */
  private void checkAnyNodeLives(Member silent) throws IOException {
    Term term = term();
    if (!term.controller().equals(silent)) {
      return;
    }
    Instant pulse = Instant.ofEpochMilli(term.pulseMillis());
    Optional<List<Member>> heirs =
        pulse.plus(ELECTION).isBefore(Instant.now())
            ? Optional.of(Objects.requireNonNullElse(term.heirs(), List.of()))
            : Farewell.of(store, term).map(Farewell::heirs);
    if (heirs.isPresent()
        && !Parallel.map(Thread::startVirtualThread, heirs.get(), it -> isIn(term, it))
            .contains(true)
        && term().number() == term.number()) {
      throw new NoCluster(
          store.url(), "the last node was alive at " + pulse.truncatedTo(ChronoUnit.SECONDS));
    }
  }

  /** A node that is in a term which this store lacks works on the one that it was copied from. */
  private boolean isIn(Term term, Member node) throws InterruptedIOException {
    try {
      return !(calls.call(node, new Request.Pulse()) instanceof Reply.Pulsed pulsed)
          || pulsed.term().number() <= term.number();
    } catch (NodeCalls.Unanswered e) {
      LOG.debug("{}", e.getMessage());
      return false;
    }
  }

  private Term term() throws IOException {
    return Term.current(store).orElseThrow(() -> NoCluster.neverStarted(store));
  }

  private static void sleep(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for the cluster");
    }
  }
}
