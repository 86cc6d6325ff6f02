package dev.reprise.cluster.control;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.Roster;
import dev.reprise.protocol.Roster.Sickness;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The controller's latest rosters, from which it tells each node only what that one lacks. */
final class Rosters {
  private static final int KEPT = 16;

  private final long term;
  private final Deque<Roster> recent = new ArrayDeque<>();
  private final Map<Long, Roster.Change> changes = new HashMap<>();
  private int issued;

  /** Most nodes have the roster that the new controller {@code inherited} from the last. */
  Rosters(long term, Roster inherited) {
    this.term = term;
    recent.add(inherited);
  }

  boolean anyIssued() {
    return issued > 0;
  }

  Roster newest() {
    return recent.getLast();
  }

  void issue(Collection<Member> live, List<String> draining, Map<String, Sickness> sick) {
    Set<Member> inOrder = new LinkedHashSet<>(newest().members());
    inOrder.retainAll(live);
    inOrder.addAll(live);
    recent.add(new Roster(term, (term << 32) + ++issued, List.copyOf(inOrder), draining, sick));
    if (recent.size() > KEPT) {
      recent.removeFirst();
    }
    changes.clear();
  }

  Roster.Change since(long version) {
    return changes.computeIfAbsent(
        version,
        _ ->
            newest()
                .since(
                    recent.stream()
                        .filter(roster -> roster.version() == version)
                        .findAny()
                        .orElse(Roster.NONE)));
  }
}
