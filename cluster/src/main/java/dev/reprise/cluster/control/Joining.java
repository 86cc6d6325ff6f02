package dev.reprise.cluster.control;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.StoreProof;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node out of a cluster until a {@link StoreProof} shows that they share a store. Otherwise
 * the cluster would commit state and logs that this node had written somewhere else.
 */
final class Joining {
  private static final Logger LOG = LoggerFactory.getLogger(Joining.class);

  private final Context context;
  private final Runnable proven;
  private final StoreProof proof;
  private boolean done;
  private boolean judging;

  Joining(Context context, Runnable proven) {
    this.context = context;
    this.proven = proven;
    proof = new StoreProof(context.env.store());
  }

  /** Whether this node may deal with {@code controller}. If not yet, it asks for the proof. */
  boolean admits(Member controller) {
    done |= controller.equals(context.self);
    if (!done && !judging) {
      context.env.send(controller, new ControlMessage.Ask(0, new Request.Pulse(), 1));
    }
    return done;
  }

  boolean done() {
    return done;
  }

  void receive(Member from, Reply reply) {
    if (done || judging || !(reply instanceof Reply.Pulsed pulsed)) {
      return;
    }
    judging = true;
    context.env.io(
        () -> proof.judge(pulsed),
        verdict -> {
          judging = false;
          if (verdict == StoreProof.Verdict.SHARED) {
            done = true;
            proven.run();
          } else if (verdict == StoreProof.Verdict.COPY && !done) {
            context.env.quit(proof.refusalToRun(from));
          }
        },
        failure -> {
          judging = false;
          LOG.debug("Can't read the controller's pulse: {}", failure.toString());
        });
  }
}
