package dev.reprise.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Runs the real control plane through seeded faults. {@link Ledger} has the invariants. */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("firstSeed", 1);
  private static final long SEEDS = Long.getLong("seeds", 2_000);

  @Test
  void invariantsHoldUnderFaultsAndPipelinesEndOnceTheyStop() {
    List<AssertionError> failures =
        LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
            .parallel()
            .mapToObj(SimulationTest::failure)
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
              .formatted(failures.size(), SEEDS, String.join("\n", headlines)),
          failures.getFirst());
    }
  }

  @Test
  void aSeedAlwaysRunsTheSame() {
    for (long seed = 1; seed <= 20; seed++) {
      assertThat(Scenario.run(seed).time.fingerprint())
          .isEqualTo(Scenario.run(seed).time.fingerprint())
          .isNotEqualTo(Scenario.run(seed + 1).time.fingerprint());
    }
  }

  private static AssertionError failure(long seed) {
    try {
      Scenario.run(seed);
      return null;
    } catch (AssertionError e) {
      return e;
    }
  }
}
