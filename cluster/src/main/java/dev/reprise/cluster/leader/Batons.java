package dev.reprise.cluster.leader;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.Baton;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.RunningClock;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The two ways in which a leader comes by an attempt: it starts one, or is left one. */
final class Batons {
  private Batons() {}

  /** For the newest attempt of a history, which is about to be deployed. */
  static Baton first(Context context, History history, Seating seating, boolean cautious) {
    int level = context.level.get();
    long wall = context.env.wallMillis();
    long stopped = RunningClock.resumed(history.snapshots(), wall, level).stoppedMillis();
    Map<String, Integer> seats = new TreeMap<>();
    seating.nodes().forEach(node -> seats.put(node.id(), seats.size()));
    var terms = new Baton.Terms(history.lastEpoch() + 1, level, stopped, cautious);
    return new Baton(terms, 0, wall, wall, seats, seats.size(), 0);
  }

  /** Where an attempt that has been handed over runs. Null if none has, or it has lost a node. */
  static @Nullable Seating seatingLeft(Context context, History history) {
    Baton baton = history.baton();
    if (baton == null) {
      return null;
    }
    List<Member> nodes =
        context.roster().members().stream()
            .filter(node -> baton.seats().containsKey(node.id()))
            .sorted(Comparator.comparingInt(node -> history.nodes().indexOf(node.address())))
            .toList();
    List<Integer> places =
        history.version(history.attempt()).plan().tasks().stream()
            .map(history.seats()::place)
            .toList();
    return nodes.size() == baton.seats().size() ? new Seating(nodes, places) : null;
  }
}
