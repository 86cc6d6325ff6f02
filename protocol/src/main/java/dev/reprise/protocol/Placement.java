package dev.reprise.protocol;

import dev.reprise.protocol.ControlMessage.Advice;
import dev.reprise.protocol.ControlMessage.Move;
import dev.reprise.store.manifest.History;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the nodes for the attempts that this node leads.
 *
 * <p>An attempt uses no more nodes than its widest operator has tasks, and always the leader's own,
 * so that a node's failure touches only pipelines with a task there. A node that has let an attempt
 * down is left out for a time that doubles with each offence, even if the controller still hears
 * it: that is how an attempt gets round a link that is broken only between two of its nodes.
 */
public final class Placement {
  private static final long FIRST_BAN_MILLIS = 30_000;
  private static final long LONGEST_BAN_MILLIS = 600_000;

  /** How long a node must have been up before running pipelines move to it. */
  public static final long PROBATION_MILLIS = 10_000;

  private record Ban(long until, int offences) {}

  private final Member self;
  private final Map<Member, Ban> bans = new LinkedHashMap<>();
  private Map<Member, Long> joinedAt = new LinkedHashMap<>();
  private Roster roster = Roster.NONE;
  private Advice advice = Advice.NONE;

  Placement(Member self) {
    this.self = self;
  }

  void roster(Roster newest, long now) {
    roster = newest;
    Map<Member, Long> before = joinedAt;
    joinedAt = new LinkedHashMap<>();
    newest.members().forEach(member -> joinedAt.put(member, before.getOrDefault(member, now)));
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
    if (roster.sickness(node) != null) {
      return node + " was sick: " + roster.sickness(node);
    }
    Move move = advice.moves().get(pipeline);
    return move != null && move.from().equals(node.address()) && usable(move.to(), now)
        ? node + " had more than its share"
        : null;
  }

  public void suspect(Member member, long now) {
    bans.values().removeIf(ban -> now > ban.until + LONGEST_BAN_MILLIS);
    Ban last = bans.getOrDefault(member, new Ban(0, 0));
    if (now >= last.until) {
      long millis = Context.backOff(FIRST_BAN_MILLIS, last.offences, LONGEST_BAN_MILLIS);
      bans.put(member, new Ban(now + millis, last.offences + 1));
    }
  }

  /**
   * Picks up to {@code width} nodes. Those of the last attempt keep their seats, and so their tasks
   * and the state that they have cached. Of the others, busy ones come last.
   */
  public Seating choose(String pipeline, int width, History last, long now) {
    List<String> before = last.nodes();
    List<Member> chosen = new ArrayList<>(List.of(self));
    Set<String> had = new HashSet<>(before);
    Set<String> roomy = new HashSet<>(advice.roomy().getOrDefault(pipeline, List.of()));
    Move move = advice.moves().get(pipeline);
    others(now)
        .filter(member -> reasonToLeave(pipeline, member, now) == null)
        .sorted(
            Comparator.comparing((Member member) -> !had.contains(member.address()))
                .thenComparing(member -> move == null || !member.equals(move.to()))
                .thenComparing(member -> !roomy.contains(member.address()))
                .thenComparing(member -> advice.busy().contains(member.address()))
                .thenComparingLong(member -> draw(pipeline, member)))
        .limit(width - 1L)
        .forEach(chosen::add);
    return Seating.of(chosen, width, before, last.vacancies());
  }

  /** Whether an attempt on {@code nodes} nodes should move, because more have come. */
  public boolean couldSpread(int width, int nodes, long now) {
    return nodes < width
        && others(now)
                .filter(member -> now - joinedAt.getOrDefault(member, now) >= PROBATION_MILLIS)
                .count()
            >= nodes;
  }

  private Stream<Member> others(long now) {
    return joinedAt.keySet().stream().filter(node -> !node.equals(self) && usable(node, now));
  }

  private boolean usable(Member node, long now) {
    return joinedAt.containsKey(node)
        && roster.takesWork(node)
        && now >= bans.getOrDefault(node, new Ban(0, 0)).until;
  }

  /** Gives each pipeline its own order of the nodes, so that together they spread evenly. */
  private static long draw(String pipeline, Member member) {
    return new SplittableRandom(((long) pipeline.hashCode() << 32) + member.address().hashCode())
        .nextLong();
  }
}
