package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.Environment;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.History;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Moves tasks at random, as often as {@link Environment#restlessMillis} says, unless each operator
 * has only one. That gains nothing, so it is off unless a test wants its faults to strike moves of
 * every shape. See journal/moves-within-an-attempt.md.
 */
final class Restlessness {
  private final Context context;
  private final String pipeline;
  private final SplittableRandom random;
  private @Nullable Seating from;
  private @Nullable Seating to;
  private boolean atOnce;
  private long nextAt;

  Restlessness(Context context, String pipeline) {
    this.context = context;
    this.pipeline = pipeline;
    random = new SplittableRandom(context.env.wallMillis());
  }

  /** Call it after the policy, whose wishes go first. */
  void tick(Attempt attempt, History history) {
    long millis = context.env.restlessMillis();
    if (millis == 0
        || history.version().width() == 1
        || !attempt.canMove()
        || attempt.isMoving()
        || attempt.wantsToMove()) {
      return;
    }
    long now = context.now();
    List<Member> fit = context.placement.candidates(pipeline, Integer.MAX_VALUE, history, now);
    if (to != null && attempt.seating().equals(from) && fit.containsAll(to.nodes())) {
      attempt.move(to, "its leader was restless", atOnce);
    } else if (now >= nextAt && !fit.isEmpty()) {
      nextAt = now + millis;
      from = attempt.seating();
      Seating drawn = draw(from, fit);
      to = drawn.nodeOfTask().equals(from.nodeOfTask()) ? null : drawn;
      atOnce = random.nextBoolean();
    }
  }

  /** Moves one task, or all of one node's, or about half of all. */
  private Seating draw(Seating seating, List<Member> fit) {
    List<Member> owners = new ArrayList<>(seating.nodeOfTask());
    switch (random.nextInt(3)) {
      case 0 -> owners.set(random.nextInt(owners.size()), any(fit));
      case 1 -> Collections.replaceAll(owners, any(seating.nodes()), any(fit));
      default -> owners.replaceAll(owner -> random.nextBoolean() ? owner : any(fit));
    }
    List<Member> nodes = owners.stream().distinct().toList();
    return new Seating(nodes, owners.stream().map(nodes::indexOf).toList());
  }

  private Member any(List<Member> nodes) {
    return nodes.get(random.nextInt(nodes.size()));
  }
}
