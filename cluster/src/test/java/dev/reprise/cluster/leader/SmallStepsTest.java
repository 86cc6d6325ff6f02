package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The policy that moves tasks, on a {@link FluidCluster}. */
class SmallStepsTest {
  private static FluidCluster cluster(long seed, int nodes, int parallelism, double load) {
    var cluster = new FluidCluster(seed, Teams.nodes(nodes, 2), parallelism);
    cluster.arriving = load;
    return cluster;
  }

  @ParameterizedTest
  @CsvSource({
    "hosts,600,0.7",
    "spells,0,0.7",
    "drift,0,0.8",
    "lasting,0,0.8",
    "racks,0,0.7",
    "waves,0,0.7"
  })
  void itKeepsUpInWeatherThatFixedSharesCannot(String record, int from, double load) {
    double[] backlogs = new double[2];
    for (int run = 0; run < 2; run++) {
      FluidCluster cluster = cluster(1, 8, 32, 0.5);
      cluster.balances = run == 0;
      cluster.run(10);
      cluster.arriving = load * cluster.weather(record, from, 180);
      cluster.run(180);
      backlogs[run] = cluster.backlogAtP99();
    }

    assertThat(backlogs[0]).isLessThan(7).isLessThan(backlogs[1] / 2);
  }

  @Test
  void weatherThatIsTooQuickToFollowIsMadeLittleWorse() {
    double[] handled = new double[2];
    for (int run = 0; run < 2; run++) {
      FluidCluster cluster = cluster(1, 8, 32, 2);
      cluster.balances = run == 0;
      cluster.weather("flicker", 0, 360);
      cluster.run(360);
      handled[run] = cluster.handled;
    }

    assertThat(handled[0]).isGreaterThan(0.975 * handled[1]);
  }

  @ParameterizedTest
  @CsvSource({"8,32,0", "8,32,0.05", "8,32,0.7", "3,8,0.7", "32,128,0.7"})
  void movesDieDownOnEvenMachines(int nodes, int parallelism, double load) {
    FluidCluster cluster = cluster(2, nodes, parallelism, load);
    cluster.run(30);
    cluster.startCounting();

    cluster.run(300);

    assertThat(cluster.moves).isLessThanOrEqualTo(nodes / 3);
  }

  /** At the peak some node is always the limit, so a few moves follow its changes. */
  @ParameterizedTest
  @CsvSource({"8,32", "5,8", "3,12"})
  void movesCostEvenMachinesLittleOfTheirPeak(int nodes, int parallelism) {
    FluidCluster balanced = cluster(2, nodes, parallelism, 2);
    FluidCluster fixed = cluster(2, nodes, parallelism, 2);
    fixed.balances = false;

    balanced.run(300);
    fixed.run(300);

    assertThat(balanced.handled).isGreaterThan(0.97 * fixed.handled);
    assertThat(balanced.moves).isLessThan(20);
  }

  @ParameterizedTest
  @CsvSource({"hosts,300,1.05", "lasting,0,1.25", "drift,0,1.05"})
  void whereCommitsAreSlowKeyedTasksSeldomMoveAndMovesStillPay(
      String record, int from, double leastGain) {
    double[] handled = new double[2];
    for (int run = 0; run < 2; run++) {
      FluidCluster cluster = cluster(1, 28, 64, 2);
      cluster.commitMillis = 3_000;
      cluster.balances = run == 0;
      cluster.weather(record, from, 300);
      cluster.run(300);
      handled[run] = cluster.handled;
      assertThat(cluster.keyedMoves).isLessThan(8);
    }

    assertThat(handled[0]).isGreaterThan(leastGain * handled[1]);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 32})
  void aSlowNodeIsLeftHoweverManyCoresItHasIdle(int cores) {
    var cluster = new FluidCluster(7, Teams.nodes(4, cores), 4);
    cluster.arriving = 2;
    cluster.run(10);
    Member slow = cluster.team.getLast();

    cluster.slow(slow, 0.05);
    cluster.run(15);

    assertThat(cluster.seating.nodes()).doesNotContain(slow);
  }

  @Test
  void amongManyNodesWithSlowCommitsOneOfAQuarterOfTheSpeedIsLeftInOneMove() {
    FluidCluster cluster = cluster(8, 32, 64, 2);
    cluster.commitMillis = 3_000;
    Member slow = cluster.team.getLast();
    cluster.slow(slow, 0.25);

    cluster.run(25);

    assertThat(cluster.moves).isOne();
    assertThat(cluster.seating.nodes()).doesNotContain(slow);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void heirsThatAreSlowTooHandTasksOnInTheSameMove(long seed) {
    FluidCluster cluster = cluster(seed, 32, 64, 2);
    cluster.commitMillis = 4_000;
    Member slow = cluster.team.getLast();
    cluster.slow(slow, 0.25);
    cluster.plan.tasks("accounts").stream()
        .filter(task -> slow.address().equals(cluster.seats.owner(task)))
        .forEach(task -> cluster.slow(cluster.heir(task), 0.8));

    cluster.run(60);

    assertThat(cluster.moves).isOne();
    assertThat(cluster.handled / 60).isGreaterThan(0.52);
  }

  /** The task has a hot key, or else a key whose few events are dear. */
  @ParameterizedTest
  @CsvSource({"8,32,true", "8,32,false", "4,4,true", "4,4,false", "3,6,false", "2,2,false"})
  void aTaskThatFillsACoreIsNotChased(int nodes, int parallelism, boolean manyEvents) {
    var cluster = new FluidCluster(3, Teams.nodes(nodes, 1), parallelism);
    int hot = cluster.plan.tasks("accounts").getFirst().id();
    cluster.arriving = 0.5;
    cluster.run(10);
    cluster.events[hot] *= manyEvents ? 3 / cluster.costs[hot] : 1;
    cluster.costs[hot] = 3;
    cluster.run(60);
    cluster.startCounting();

    cluster.run(300);

    assertThat(cluster.moves).isLessThanOrEqualTo(2);
    assertThat(cluster.handled / 300).isGreaterThan(0.29);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0, 0.1, 0.7, 2})
  void aNewNodeHasWorkAtOnceAndSoonItsShareOfTheState(double load) {
    FluidCluster cluster = cluster(4, 3, 16, load);
    cluster.run(20);
    Member joiner = Teams.node(3, 2);

    cluster.join(joiner);
    cluster.run(3);
    assertThat(cluster.seating.nodes()).contains(joiner);

    cluster.run(30);
    assertThat(cluster.tasksOf("accounts", joiner)).isBetween(2L, 5L);
    assertThat(cluster.seating.tasksOf(joiner).size()).isBetween(6, 14);
  }

  @Test
  void theSurvivorsOfALossShareItsWorkByTheirSpeeds() {
    FluidCluster cluster = cluster(5, 8, 32, 0.7);
    cluster.run(10);
    cluster.arriving *= cluster.weather("hosts", 0, 180);
    cluster.run(40);

    cluster.lose(cluster.team.get(1), 3);
    cluster.run(140);

    assertThat(cluster.backlogAtP99()).isLessThan(11);
  }

  @Test
  void nodesOfUnlikeSizesKeepTheirShares() {
    List<Member> nodes = List.of(Teams.node(0, 1), Teams.node(1, 2), Teams.node(2, 4));
    var cluster = new FluidCluster(6, nodes, 28);
    cluster.arriving = 2;

    cluster.run(200);

    assertThat(cluster.moves).isLessThan(5);
    assertThat(cluster.handled / 200).isGreaterThan(0.92);
  }
}
