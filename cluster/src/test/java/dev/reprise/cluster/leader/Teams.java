package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Nodes, and a plan of a source and two keyed operators to seat on them. */
final class Teams {
  private Teams() {}

  static Member node(int number, int cores) {
    return new Member("process" + number, "host" + number, 1, cores);
  }

  static List<Member> nodes(int count, int cores) {
    return new ArrayList<>(IntStream.range(0, count).mapToObj(it -> node(it, cores)).toList());
  }

  static Plan plan(int parallelism) {
    return new Plan(
        1_024,
        List.of(
            operator("read", Plan.Kind.SOURCE, parallelism),
            operator("accounts", Plan.Kind.PROCESS, parallelism),
            operator("branches", Plan.Kind.PROCESS, parallelism)));
  }

  private static Plan.Operator operator(String name, Plan.Kind kind, int parallelism) {
    return new Plan.Operator(name, kind, parallelism, "", null, null, List.of(), List.of());
  }

  static Seating even(Plan plan, List<Member> nodes) {
    return new Dealing(plan, nodes, Seats.NONE).even();
  }

  static Seats seats(Plan plan, Seating seating, List<Member> team, Seats before, Seats former) {
    return new Succession(plan, seating, team, before, former).with(List.of(), _ -> null);
  }
}
