package dev.reprise.protocol;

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
  private @Nullable Term missed;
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
      return reply.fresh() || isFull() ? Verdict.SHARED : Verdict.LIKELY;
    }
    // Only a new pulse replaces one that has landed late, and the controller may be unable to
    // write.
    boolean repeated = !reply.fresh() && theirs.equals(missed) && own.number() == theirs.number();
    missed = theirs;
    if (repeated) {
      return Verdict.UNSETTLED;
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

  /** The same, for a node. */
  public String refusalToRun(Member controller) {
    return copyOf(controller)
        + ". Its pipelines would publish to the same outputs. Stop that cluster first, or delete"
        + " private/cluster-secret in the copy to run it as a cluster of its own";
  }

  private boolean isFull() {
    String name = "probes/" + UUID.randomUUID();
    try {
      store.put(name, ByteBuffer.allocate(256));
      store.delete(name);
      return false;
    } catch (IOException e) {
      return e instanceof StoreFull; // Whoever only reads may be unable to write.
    }
  }
}
