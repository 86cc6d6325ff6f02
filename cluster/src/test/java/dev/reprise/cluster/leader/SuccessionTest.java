package dev.reprise.cluster.leader;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.Seating;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A task's two homes are spread evenly, and change only as far as they must. */
class SuccessionTest {
  private Plan plan;
  private List<Member> team;
  private Seating seating;
  private Seats seats;

  private void seat(int nodes, int parallelism) {
    plan = Teams.plan(parallelism);
    team = Teams.nodes(nodes, 2);
    seating = Teams.even(plan, team);
    seats = Teams.seats(plan, seating, team, Seats.NONE, Seats.NONE);
  }

  private static Set<String> homes(Seats table, Plan.Task task) {
    return Set.of(table.owner(task), table.heir(task));
  }

  private List<Plan.Task> homedAt(Seats table, Member node, List<Plan.Task> tasks) {
    return tasks.stream().filter(task -> homes(table, task).contains(node.address())).toList();
  }

  private List<Plan.Task> rehomed(Seats before) {
    return plan.tasks().stream().filter(it -> !homes(before, it).equals(homes(seats, it))).toList();
  }

  private void assertEvenHomes() {
    for (Plan.Operator operator : plan.operators()) {
      List<Plan.Task> tasks = plan.tasks(operator.name());
      int fewest = team.stream().mapToInt(it -> homedAt(seats, it, tasks).size()).min().orElse(0);
      // A node that is home only to tasks that it owns must first give some up.
      assertThat(team)
          .filteredOn(node -> tasks.stream().anyMatch(it -> node.address().equals(seats.heir(it))))
          .allMatch(node -> homedAt(seats, node, tasks).size() <= fewest + 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"2,2", "3,4", "4,16", "5,32", "8,32", "8,8", "32,128"})
  void eachNodesHeirsAreSpreadOverTheOthers(int nodes, int parallelism) {
    seat(nodes, parallelism);

    assertEvenHomes();
    for (Member owner : team) {
      List<Plan.Task> owned =
          plan.tasks().stream().filter(it -> owner.address().equals(seats.owner(it))).toList();
      Map<String, Long> heirs = owned.stream().collect(groupingBy(seats::heir, counting()));
      assertThat(heirs.size()).isGreaterThanOrEqualTo(Math.min(nodes - 1, owned.size()) * 3 / 4);
      assertThat(heirs.values()).allMatch(it -> it <= Math.ceilDiv(owned.size(), nodes - 1) + 1);
    }
  }

  @ParameterizedTest
  @CsvSource({"3,4", "5,32", "8,32"})
  void swapsChangeNoHomes(int nodes, int parallelism) {
    seat(nodes, parallelism);
    Seats first = seats;
    var random = new Random(1);

    for (int swap = 0; swap < 200; swap++) {
      Plan.Task task = plan.tasks().get(random.nextInt(plan.tasks().size()));
      List<Integer> places = new ArrayList<>(seating.places());
      places.set(task.id(), seats.nodes().indexOf(seats.heir(task)));
      seating = new Seating(seating.nodes(), places);
      seats = Teams.seats(plan, seating, team, seats, Seats.NONE);

      assertThat(rehomed(first)).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"3,4", "4,16", "5,32", "8,32", "32,128"})
  void aLossChangesOnlyTheLostNodesHomesAndItGetsThemBackWhenItReturns(int nodes, int parallelism) {
    for (int which = 0; which < nodes; which++) {
      seat(nodes, parallelism);
      Seats whole = seats;
      Member lost = team.remove(which);
      List<Plan.Task> its = homedAt(whole, lost, plan.tasks());

      seating = new Dealing(plan, team, whole).inherited();
      seats = Teams.seats(plan, seating, team, whole, Seats.NONE);

      assertThat(rehomed(whole)).isEqualTo(its);
      assertEvenHomes();

      team.add(lost);
      seats = Teams.seats(plan, seating, team, seats, whole);

      assertThat(its).containsAll(homedAt(seats, lost, plan.tasks()));
      assertEvenHomes();
    }
  }

  @ParameterizedTest
  @CsvSource({"1,4", "3,4", "4,16", "7,32", "8,32", "31,128"})
  void aJoinChangesLittleButTheHomesThatTheNewNodeTakes(int nodes, int parallelism) {
    seat(nodes, parallelism);
    Seats before = seats;
    Member joiner = Teams.node(nodes, 2);
    team.add(joiner);

    seats = Teams.seats(plan, seating, team, before, Seats.NONE);

    assertEvenHomes();
    int taken = homedAt(seats, joiner, plan.tasks()).size();
    assertThat(plan.tasks())
        .filteredOn(task -> !seats.heir(task).equals(before.heir(task)))
        .hasSizeBetween(taken, taken * 3 / 2);
  }

  @Test
  void aLargerNodeIsHomeToMore() {
    seat(4, 20);
    Member large = Teams.node(4, 4);
    team.add(large);

    seats = Teams.seats(plan, seating, team, seats, Seats.NONE);

    assertThat(homedAt(seats, large, plan.tasks("accounts")).size()).isBetween(12, 14);
  }
}
