package dev.reprise.cluster.protocol;

import dev.reprise.store.Store;
import dev.reprise.store.StoreFull;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Finds out whether a store is the one that a controller works on, or a copy of it.
 *
 * <p>A copy has the same secret and names the same controller, so nothing that is stored can tell.
 * Instead the controller is asked for a {@link Request.Pulse}, which only its own store then shows.
 */
public final class StoreProof {
  public enum Verdict {
    SHARED,

    /** It has all that the controller has written, but the controller wrote nothing new. */
    LIKELY,

    /** Ask again. */
    UNSETTLED,

    COPY
  }

  /** An earlier pulse may land late, and hide a later one for a moment. */
  private static final int MISSES = 3;

  private final Store store;
  private @Nullable Term behind;
  private int misses;

  public StoreProof(Store store) {
    this.store = store;
  }

  /** Blocks on the store. Calls must not overlap. */
  public Verdict judge(Reply.Pulsed reply) throws IOException {
    Term theirs = reply.term();
    Term own = Term.current(store).orElse(null);
    if (own == null || own.number() > theirs.number()) {
      return Verdict.UNSETTLED;
    }
    if (own.number() == theirs.number()
        && own.controller().equals(theirs.controller())
        && own.pulses() >= theirs.pulses()) {
      // A full store takes no pulse, and must still be joined and purged.
      return reply.fresh() || !takesWrites() ? Verdict.SHARED : Verdict.LIKELY;
    }
    misses = own.equals(behind) ? misses + 1 : 1;
    behind = own;
    return misses < MISSES ? Verdict.UNSETTLED : Verdict.COPY;
  }

  /** Explains {@link Verdict#COPY}. */
  public String copyOf(Member controller) {
    return "%s is a copy of the store of the running cluster at %s: it lacks what that cluster has just written"
        .formatted(store.url(), controller);
  }

  private boolean takesWrites() throws IOException {
    String name = "probes/" + UUID.randomUUID();
    try {
      store.put(name, ByteBuffer.allocate(256));
    } catch (StoreFull _) {
      return false;
    }
    store.delete(name);
    return true;
  }
}
