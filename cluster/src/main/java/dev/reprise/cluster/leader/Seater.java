package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Chooses the owners and heirs of one pipeline's tasks, among the nodes that are fit for them. */
final class Seater {
  private final Context context;
  private final String pipeline;

  /** The last table that had a node which has since gone. */
  private Seats former = Seats.NONE;

  /** What the heirs were last found to suit. */
  private @Nullable Lineup settled;

  private record Lineup(Seats seats, List<Member> team) {}

  Seater(Context context, String pipeline) {
    this.context = context;
    this.pipeline = pipeline;
  }

  /** The best seating on up to {@code width} nodes, however much state they must fetch for it. */
  Seating best(History history, Plan plan, int width) {
    return dealing(history, plan, candidates(history, width)).even();
  }

  /** The seating that can start soonest: tasks stay with their owners, or go to their heirs. */
  Seating warmest(History history, Plan plan, int width) {
    Seats seats = history.seats();
    Set<Member> nodes = new LinkedHashSet<>();
    boolean orphans = false;
    for (Plan.Task task : plan.tasks()) {
      Member owner = fit(seats.owner(task));
      Member next = owner != null ? owner : fit(seats.heir(task));
      if (next == null) {
        orphans = true;
      } else {
        nodes.add(next);
      }
    }
    if (!seats.fits(plan) || nodes.size() > width) {
      return best(history, plan, width);
    }
    for (Member other : orphans ? candidates(history, width) : List.<Member>of()) {
      if (nodes.size() < width) {
        nodes.add(other);
      }
    }
    return dealing(history, plan, nodes).inherited();
  }

  /** The nodes that are to share a seating's tasks: its own, and others up to {@code width}. */
  List<Member> team(History history, Seating seating, int width) {
    List<Member> team = new ArrayList<>(seating.nodes().stream().filter(this::isFit).toList());
    if (seating.nodes().size() < width) {
      candidates(history, Integer.MAX_VALUE).stream()
          .filter(node -> !seating.nodes().contains(node))
          .filter(node -> !context.placement.isOnProbation(node, context.now()))
          .limit(width - seating.nodes().size())
          .forEach(team::add);
    }
    return team;
  }

  /** The table of a seating, with heirs. */
  Seats seats(History history, Plan plan, Seating seating, int width) {
    Seats before = history.seats();
    List<Member> team = team(history, seating, width);
    List<Member> spares =
        new ArrayList<>(candidates(history, 2 * team.size() + before.nodes().size()));
    spares.removeIf(node -> team.contains(node) || seating.nodes().contains(node));
    spares.removeIf(node -> context.placement.isOnProbation(node, context.now()));
    Seats seats = new Succession(plan, seating, team, before, former).with(spares, this::relief);
    if (!seats.nodes().containsAll(before.nodes())) {
      former = before;
    }
    return seats;
  }

  /** The table that the running attempt should have, if it needs other heirs than it has. */
  @Nullable Seats otherHeirs(History history, Seating seating, int width) {
    Seats seats = history.seats();
    var lineup = new Lineup(seats, team(history, seating, width));
    if (lineup.equals(settled)
        && seats.nodes().size() > 1
        && seats.heirs().values().stream().noneMatch(heirs -> heirs.contains(Seats.NOBODY))
        && seats.nodes().stream().allMatch(address -> fit(address) != null)) {
      return null;
    }
    Plan plan = history.version(history.attempt()).plan();
    Seats wanted = seats(history, plan, seating, width);
    for (Plan.Task task : plan.tasks()) {
      // A source has nothing to keep warm, so a better heir for it is not worth a write.
      if (!Objects.equals(seats.heir(task), wanted.heir(task))
          && (task.operator().kind() != Plan.Kind.SOURCE
              || fit(seats.heir(task)) == null
              || relief(seating.nodes().get(seating.places().get(task.id()))) != null)) {
        return wanted;
      }
    }
    settled = lineup;
    return null;
  }

  /** Nodes keep the order that they had, and new ones follow. */
  private Dealing dealing(History history, Plan plan, Collection<Member> nodes) {
    Map<String, Integer> order = new HashMap<>();
    history.nodes().forEach(address -> order.put(address, order.size()));
    List<Member> inOrder =
        nodes.stream()
            .sorted(Comparator.comparing(node -> order.getOrDefault(node.address(), order.size())))
            .toList();
    return new Dealing(plan, inOrder, history.seats());
  }

  private List<Member> candidates(History history, int most) {
    return context.placement.candidates(pipeline, most, history, context.now());
  }

  boolean anyFit(History history) {
    return !candidates(history, 1).isEmpty();
  }

  boolean allFit(List<Member> nodes) {
    return nodes.stream().allMatch(this::isFit);
  }

  private boolean isFit(Member node) {
    return node.equals(fit(node.address()));
  }

  private @Nullable Member fit(@Nullable String address) {
    return context.placement.fit(pipeline, address, context.now());
  }

  private @Nullable Member relief(Member node) {
    return context.placement.relief(pipeline, node, context.now());
  }
}
