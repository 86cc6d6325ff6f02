package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.Store;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Who moves an output's bytes, in a directory (even seeds) and on S3 (odd ones). */
class SharedPublishingTest {
  /** Notes each process that reads staged output, and each that writes or shows a file. */
  private static final class Traffic {
    final Set<Host> readers = new HashSet<>();
    final Set<Host> publishers = new HashSet<>();

    Traffic(World world) {
      world.ambush =
          (host, name) -> {
            if (name.contains("/OUTPUT-")) {
              readers.add(host);
            } else if (name.matches(".*\\d{10}-.*")) {
              publishers.add(host);
            }
            return false;
          };
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachNodePublishesItsOwnPartsAndNoneReadsThemBack(int seed) {
    var rig = new Rig(seed, 4);
    Ledger ledger = rig.start("p", 4);
    rig.time.run(Rig.EPOCH_MILLIS);
    long before = ledger.history().published();
    var traffic = new Traffic(rig.world);

    rig.time.run(5 * Rig.EPOCH_MILLIS);

    assertThat(ledger.history().published()).isGreaterThanOrEqualTo(before + 4);
    assertThat(traffic.publishers).containsExactlyInAnyOrderElementsOf(rig.world.nodes);
    assertThat(traffic.readers).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void noPartIsReadBackOnceHeirsHaveALostNodesTasks(int seed) {
    var rig = new Rig(seed, 4);
    Ledger ledger = rig.start("p", 8);
    rig.world.kill(rig.except(rig.leader("p")).getFirst(), false);
    rig.time.run(4 * Rig.EPOCH_MILLIS);
    long before = ledger.history().published();
    var traffic = new Traffic(rig.world);

    rig.time.run(5 * Rig.EPOCH_MILLIS);

    assertThat(ledger.history().nodes()).hasSize(3);
    assertThat(ledger.history().published()).isGreaterThanOrEqualTo(before + 4);
    assertThat(traffic.readers).isEmpty();
  }

  @Test
  void eachNodeSendsItsOwnSharesToAParallelSink() {
    var rig = new Rig(1, 4);
    Ledger ledger = rig.start(World.TO_A_SINK, 4);
    long before = ledger.history().published();
    var traffic = new Traffic(rig.world);

    rig.time.run(5 * Rig.EPOCH_MILLIS);

    assertThat(ledger.history().published()).isGreaterThanOrEqualTo(before + 4);
    assertThat(traffic.publishers).containsExactlyInAnyOrderElementsOf(rig.world.nodes);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void theShareOfANodeThatDiesComesFromTheStore(int seed, boolean silently) {
    var rig = new Rig(seed, 4);
    Ledger ledger = rig.start("p", 4);
    SimulatedNode leader = rig.leader("p");
    SimulatedNode victim = rig.except(leader).getLast();
    long epoch = ledger.history().lastEpoch() + 1;
    rig.timeUntil(() -> ledger.history().lastEpoch() == epoch);
    var traffic = new Traffic(rig.world);

    rig.world.kill(victim, silently);

    long millis = rig.timeUntil(() -> ledger.epochs().get((int) epoch - 1).unpublished.isEmpty());
    assertThat(millis).isLessThan(silently ? 5_500 : 500);
    assertThat(traffic.readers).containsExactly(leader);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void theCopiesOfAnEpochThatWasRolledBackAreClearedAway(int seed) {
    var rig = new Rig(seed, 3);
    Ledger ledger = rig.start("p", 3);
    SimulatedNode leader = rig.leader("p");
    SimulatedNode slow = rig.except(leader).getLast();
    long attempt = ledger.history().attempt();
    slow.barrierDelayMillis = 60_000;
    rig.time.run(2 * Rig.EPOCH_MILLIS);
    List<Store.Listed> orphans = hiddenCopies(rig.world);
    assertThat(orphans).isNotEmpty();

    rig.world.kill(slow, false);
    rig.time.run(4 * Rig.EPOCH_MILLIS);

    assertThat(ledger.history().attempt()).isGreaterThan(attempt);
    assertThat(hiddenCopies(rig.world)).doesNotContainAnyElementsOf(orphans);
  }

  private static List<Store.Listed> hiddenCopies(World world) {
    return world.output.list(".", "").stream()
        .filter(object -> object.name().matches(".*\\d{10}-.*"))
        .toList();
  }
}
