package dev.reprise.cluster.leader;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Epoch;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Short epochs can't make a manifest grow without bound. */
class EpochBudgetTest {
  private static final long THREE_DAYS = Duration.ofDays(3).toMillis();

  private final List<Epoch> epochs = new ArrayList<>();
  private long now = Duration.ofDays(20_000).toMillis();

  private void commit(Duration time, long everyMillis) {
    for (long end = now + time.toMillis(); now < end; now += everyMillis) {
      epochs.add(
          new Epoch(
              epochs.size() + 1,
              1,
              now,
              now,
              Epoch.Status.LISTED,
              List.of(),
              Map.of(),
              new Epoch.Sizes(0, 0, 0, 0, 0),
              1,
              1,
              0));
    }
  }

  @Test
  void hoursOfShortEpochsAreSpentAndSavedUpAgain() {
    commit(Duration.ofHours(5), 2_000);
    assertThat(EpochLength.shortest(epochs, THREE_DAYS)).isZero();
    commit(Duration.ofMinutes(61), 2_000);
    assertThat(EpochLength.shortest(epochs, THREE_DAYS)).isEqualTo(10_000);
    commit(Duration.ofHours(18), 30_000);
    commit(Duration.ofHours(2), 2_000);
    assertThat(EpochLength.shortest(epochs, THREE_DAYS)).isZero();
  }

  @Test
  void aShorterRetentionCanAlwaysAffordThem() {
    commit(Duration.ofHours(14), 2_000);
    assertThat(EpochLength.shortest(epochs, Duration.ofHours(14).toMillis())).isZero();
  }
}
