package dev.reprise.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.protocol.Member;
import dev.reprise.protocol.Term;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.VersionedJson;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class PurgeRangeTest {
  private final MemoryStore store = new MemoryStore();
  private final Instant now = Instant.now();

  @Test
  void aRangeThatEndsInTheFutureIsCutAtThePresent() throws IOException {
    assertThat(end(now.plus(Duration.ofDays(1)))).isBetween(now.minusMillis(1), Instant.now());
    assertThat(end(Instant.EPOCH.plusSeconds(5))).isEqualTo(Instant.EPOCH.plusSeconds(5));
  }

  @Test
  void aSlowClockDoesNotCutTheRangeBeforeTheControllersPresent() throws IOException {
    Instant controllers = now.plus(Duration.ofHours(1));
    new Term(
            1,
            new Member("one", "localhost", 1, 1),
            controllers.toEpochMilli(),
            VersionedJson.VERSION)
        .claim(store);
    assertThat(end(now.plus(Duration.ofDays(1))))
        .isBetween(controllers, controllers.plusSeconds(5));
  }

  private Instant end(Instant to) throws IOException {
    return Instant.ofEpochMilli(ClusterClient.purging(store, "p", Instant.EPOCH, to).toMillis());
  }
}
