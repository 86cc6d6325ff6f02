package dev.reprise.protocol;

import dev.reprise.protocol.ControlMessage.Advice;
import dev.reprise.protocol.ControlMessage.Move;
import dev.reprise.protocol.ControlMessage.SlowNode;
import dev.reprise.store.manifest.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Says which nodes the attempts that this node leads may use, and which to prefer.
 *
 * <p>A node that has let an attempt down is left out for a time that doubles with each offence,
 * even if the controller still hears it: that is how an attempt gets round a link that is broken
 * only between two of its nodes. If this node must leave and has left out all the others, it uses
 * them again.
 */
public final class Placement {
  private static final long FIRST_BAN_MILLIS = 30_000;

  /**
   * How long a node must have been up before a pipeline restarts to use it. Moves that need no
   * restart wait for that only if the last process at its address ended sooner.
   */
  public static final long PROBATION_MILLIS = 10_000;

  private static final int MOST_EXCUSES = 3;

  private record GivenUp(Member process, long at) {}

  private record Share(String pipeline, Member node) {}

  private record LeftOut(@Nullable Member spare, Ban ban) {}

  private final Member self;
  private final Map<Share, LeftOut> leftOut = new LinkedHashMap<>();
  private final Map<Member, Ban> bans = new LinkedHashMap<>();
  private Map<Member, Long> joinedAt = new LinkedHashMap<>();
  private final Map<String, Member> byAddress = new HashMap<>();
  private final Map<Member, Ban> excuses = new HashMap<>();

  /** By address, the last process that was given up there, and when that first happened. */
  private final Map<String, GivenUp> givenUp = new HashMap<>();

  private final Set<String> shortLived = new HashSet<>();
  private Roster roster = Roster.NONE;
  private Advice advice = Advice.NONE;

  Placement(Member self) {
    this.self = self;
    byAddress.put(self.address(), self);
  }

  void roster(Roster newest, long now) {
    roster = newest;
    Map<Member, Long> before = joinedAt;
    joinedAt = new LinkedHashMap<>();
    newest.members().forEach(member -> joinedAt.put(member, before.getOrDefault(member, now)));
    before.forEach((member, since) -> {
      if (now - since >= PROBATION_MILLIS) {
        shortLived.remove(member.address());
      } else if (!joinedAt.containsKey(member)) {
        shortLived.add(member.address());
      }
    });
    // A process that died in silence stays on the roster for a while, before its replacement.
    byAddress.clear();
    newest.members().forEach(member -> byAddress.put(member.address(), member));
    byAddress.put(self.address(), self);
  }

  public void advise(Advice newest) {
    advice = newest;
  }

  public boolean crowded() {
    return advice.crowded();
  }

  /** Why the pipeline should leave the node, or null. */
  public @Nullable String reasonToLeave(String pipeline, Member node, long now) {
    if (roster.drains(node)) {
      return node + " was drained";
    }
    Roster.Sickness sickness = roster.sickness(node);
    if (sickness != null) {
      return node + " was sick: " + sickness.why();
    }
    if (isTooSlow(pipeline, node, now)) {
      return node + " was too slow";
    }
    return relief(pipeline, node, now) == null ? null : node + " had more than its share";
  }

  public void noteGivenUp(Member member, long now) {
    if (!wasGivenUpBefore(member, Long.MAX_VALUE)) {
      givenUp.put(member.address(), new GivenUp(member, now));
    }
  }

  /** Whether any role on this node had given this process up before that time. */
  boolean wasGivenUpBefore(Member member, long time) {
    GivenUp last = givenUp.get(member.address());
    return last != null && last.process.equals(member) && last.at < time;
  }

  /**
   * As {@link #suspect}, for a node that failed among overloaded ones. Leaving it out would only
   * load the rest more, so that waits until it has failed several times.
   */
  public void excuse(Member member, long now) {
    excuses.values().removeIf(excuse -> !excuse.holds(now));
    int count = excuses.getOrDefault(member, Ban.NONE).offences() + 1;
    excuses.put(member, new Ban(now + FIRST_BAN_MILLIS, count));
    if (count > MOST_EXCUSES) {
      suspect(member, now);
    }
  }

  /**
   * As {@link #suspect}, for a node that was given up early. If the controller still hears it after
   * the full wait, it was only paused, and may have its work back.
   */
  public void setAside(Member member, long now) {
    noteGivenUp(member, now);
    bans.put(member, ban(member).endingAt(now + Context.SILENCE_MILLIS));
  }

  public void suspect(Member member, long now) {
    noteGivenUp(member, now);
    bans.values().removeIf(ban -> ban.isForgiven(now));
    if (!ban(member).holds(now)) {
      bans.put(member, ban(member).next(FIRST_BAN_MILLIS, now));
    }
  }

  private Ban ban(Member member) {
    return bans.getOrDefault(member, Ban.NONE);
  }

  /**
   * Has a slow node leave its share of a pipeline, to a spare or else to the rest of its {@code
   * nodes}, and keeps it out of that for a time that doubles. A spare that has more than its share
   * of other work is no relief.
   */
  public void leaveOut(String pipeline, Member slow, @Nullable Member spare, int nodes, long now) {
    leftOut.values().removeIf(it -> it.ban.isForgiven(now));
    LeftOut last = leftOut.get(new Share(pipeline, slow));
    long millis = Math.max(FIRST_BAN_MILLIS, spare == null ? Ban.untilTrialMillis(nodes) : 0);
    if (spare == null || !crowded() || !advice.busy().contains(spare.address())) {
      Ban ban = (last == null ? Ban.NONE : last.ban).next(millis, now);
      leftOut.put(new Share(pipeline, slow), new LeftOut(spare, ban));
    }
  }

  /** The nodes that a pipeline has left out and not yet forgiven, for its next leader. */
  public List<SlowNode> slowNodes(String pipeline, long now) {
    List<SlowNode> slow = new ArrayList<>();
    leftOut.forEach((share, it) -> {
      if (share.pipeline.equals(pipeline) && !it.ban.isForgiven(now)) {
        slow.add(new SlowNode(share.node, it.spare, it.ban.endingAt(it.ban.until() - now)));
      }
    });
    return slow;
  }

  /** Takes over the {@link #slowNodes} of a pipeline's last leader. */
  public void inherit(String pipeline, long now) {
    List<SlowNode> slow = advice.slow() == null ? null : advice.slow().get(pipeline);
    for (SlowNode it : slow == null ? List.<SlowNode>of() : slow) {
      Ban ban = it.ban().endingAt(now + it.ban().until());
      leftOut.put(new Share(pipeline, it.node()), new LeftOut(it.spare(), ban));
    }
  }

  public boolean isLeftOut(String pipeline, Member node, long now) {
    return leftOut(pipeline, node, now) != null;
  }

  /**
   * Whether another node should lead the pipeline. Leading takes time from this node's tasks, so if
   * those are slow, it gives up only them. The next leader's would be as slow.
   */
  public boolean leaderLeaves(String pipeline, long now) {
    return roster.drains(self)
        || roster.sickness(self) != null
        || advisedRelief(pipeline, self, now) != null;
  }

  private @Nullable LeftOut leftOut(String pipeline, Member node, long now) {
    LeftOut it = leftOut.get(new Share(pipeline, node));
    return it != null && it.ban.holds(now) ? it : null;
  }

  /** A slow node is better than none. */
  private boolean isTooSlow(String pipeline, Member node, long now) {
    LeftOut own = leftOut(pipeline, node, now);
    return own != null
        && own.spare == null
        && joinedAt.keySet().stream()
            .anyMatch(it ->
                usable(it, now)
                    && leftOut(pipeline, it, now) == null
                    && relief(pipeline, it, now) == null);
  }

  /** The node that is to have the pipeline's share of this one, if any. */
  public @Nullable Member relief(String pipeline, Member node, long now) {
    LeftOut own = leftOut(pipeline, node, now);
    if (own != null
        && own.spare != null
        && usable(own.spare, now)
        && leftOut(pipeline, own.spare, now) == null) {
      return own.spare;
    }
    return advisedRelief(pipeline, node, now);
  }

  private @Nullable Member advisedRelief(String pipeline, Member node, long now) {
    Move move = advice.moves().get(pipeline);
    return move != null && move.from().equals(node.address()) && usable(move.to(), now)
        ? move.to()
        : null;
  }

  /** The node at an address, if it may have work of the pipeline. */
  public @Nullable Member fit(String pipeline, @Nullable String address, long now) {
    Member node = address == null ? null : byAddress.get(address);
    return node != null
            && (node.equals(self) || usable(node, now))
            && reasonToLeave(pipeline, node, now) == null
        ? node
        : null;
  }

  /**
   * Up to {@code most} nodes that may have work of the pipeline, best first. This node leads, so
   * that a failure touches few pipelines with no task there. Owners and heirs follow, since they
   * have state cached. Of the others, busy ones come last.
   */
  public List<Member> candidates(String pipeline, int most, History last, long now) {
    Set<String> owners = new HashSet<>(last.nodes());
    Set<String> seated = new HashSet<>(last.seats().nodes());
    Set<String> roomy = new HashSet<>(advice.roomy().getOrDefault(pipeline, List.of()));
    return byAddress.entrySet().stream()
        .filter(node -> fit(pipeline, node.getKey(), now) != null)
        .sorted(
            Comparator.comparing((Map.Entry<String, Member> node) -> !node.getValue().equals(self))
                .thenComparing(node -> !owners.contains(node.getKey()))
                .thenComparing(node -> !seated.contains(node.getKey()))
                .thenComparing(node -> !roomy.contains(node.getKey()))
                .thenComparing(node -> advice.busy().contains(node.getKey()))
                .thenComparingLong(node -> draw(pipeline, node.getKey())))
        .limit(most)
        .map(Map.Entry::getValue)
        .toList();
  }

  /** All the nodes that take work. */
  public List<Member> usable(long now) {
    return Stream.concat(Stream.of(self), others(now)).toList();
  }

  /** Whether a node should get no work yet, since it may be crashing each time that it starts. */
  public boolean isOnProbation(Member node, long now) {
    return shortLived.contains(node.address())
        && now - joinedAt.getOrDefault(node, now) < PROBATION_MILLIS;
  }

  /** Whether an attempt on {@code nodes} nodes should restart, because more have come. */
  public boolean couldSpread(String pipeline, int width, int nodes, long now) {
    return nodes < width
        && others(now)
                .filter(member -> reasonToLeave(pipeline, member, now) == null)
                .filter(member -> now - joinedAt.getOrDefault(member, now) >= PROBATION_MILLIS)
                .count()
            >= nodes;
  }

  private Stream<Member> others(long now) {
    return joinedAt.keySet().stream().filter(node -> !node.equals(self) && usable(node, now));
  }

  private boolean usable(Member node, long now) {
    return takesWork(node)
        && (!ban(node).holds(now)
            || (!roster.takesWork(self)
                && joinedAt.keySet().stream()
                    .allMatch(other -> ban(other).holds(now) || !takesWork(other))));
  }

  private boolean takesWork(Member node) {
    return joinedAt.containsKey(node)
        && node.equals(byAddress.get(node.address()))
        && roster.takesWork(node);
  }

  /** Gives each pipeline its own order of the nodes, so that together they spread evenly. */
  private static long draw(String pipeline, String address) {
    return new SplittableRandom(((long) pipeline.hashCode() << 32) + address.hashCode()).nextLong();
  }
}
