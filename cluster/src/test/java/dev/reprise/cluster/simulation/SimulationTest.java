package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Runs the real control plane through seeded faults. {@link Ledger} has the invariants. */
@Tag("slow")
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 1);

  @Test
  void invariantsHoldUnderFaultsAndPipelinesEndOnceTheyStop() {
    runSeeds(2_000, Scenario::run);
  }

  @Test
  void soTheyDoIfRequestsRaceAndEndpointsFail() {
    runSeeds(1_000, Scenario::runHarsh);
  }

  @Test
  void soTheyDoWhileAReleaseRollsForwardAndBack() {
    runSeeds(500, Scenario::runRolling);
  }

  @Test
  void aRestoredStoreLosesNothingAndRepeatsNothingUnasked() {
    runSeeds(1_000, RestoreScenario::run);
  }

  @Test
  void aTableHoldsWhatTheSurvivingHistoryWroteOrItsOutputHasStopped() {
    runSeeds(150, GoingBackScenario::run);
  }

  private static void runSeeds(long byDefault, LongConsumer scenario) {
    long seeds = Long.getLong("seeds", byDefault);
    List<AssertionError> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + seeds)
            .parallel()
            .mapToObj(seed -> failure(scenario, seed))
            .filter(Objects::nonNull)
            .toList();
    if (!failures.isEmpty()) {
      List<String> headlines =
          failures.stream()
              .limit(20)
              .map(e -> e.getMessage().lines().findFirst().orElseThrow())
              .toList();
      throw new AssertionError(
          "%d of %d seeds failed:%n%s"
              .formatted(failures.size(), seeds, String.join("\n", headlines)),
          failures.getFirst());
    }
  }

  @Test
  void aSeedAlwaysRunsTheSame() {
    for (var scenario :
        List.<LongFunction<World>>of(
            Scenario::run, Scenario::runHarsh, RestoreScenario::run, GoingBackScenario::run)) {
      for (long seed = 1; seed <= 20; seed++) {
        assertThat(scenario.apply(seed).time.fingerprint())
            .isEqualTo(scenario.apply(seed).time.fingerprint())
            .isNotEqualTo(scenario.apply(seed + 1).time.fingerprint());
      }
    }
  }

  private static AssertionError failure(LongConsumer scenario, long seed) {
    try {
      scenario.accept(seed);
      return null;
    } catch (AssertionError e) {
      return e;
    }
  }
}
