package dev.reprise.connect.sink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchIOException;

import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.Deliveries;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CommittedPartsTest {
  /** Epoch 100 is being given, the sink's last was 7, and only 99 to 101 have known times. */
  @ParameterizedTest
  @CsvSource({
    "7, 1, true",
    "7, , true",
    "8, 1, false",
    "8, , false",
    "99, 99, true",
    "99, 1, false",
    "99, , false",
    "101, 101, true",
    "101, 1, false",
    "102, 102, false"
  })
  void anEpochPassesOnlyIfThisHistoryCanHaveGivenIt(long found, Long millis, boolean passes) {
    var parts =
        new CommittedParts(
            new Destination("p", "out", "x://"),
            "p-1",
            100,
            Map.of(99L, 99L, 100L, 100L, 101L, 101L),
            new Deliveries(0, Map.of()),
            7,
            List.of(),
            null,
            false);
    var output =
        parts.forSink(
            new FetchedParts(new MemoryStore(), new KeptParts(() -> 0)),
            new Receipt(new MemoryStore(), parts),
            () -> {});
    Instant time = millis == null ? null : Instant.ofEpochMilli(millis);
    assertThat(catchIOException(() -> output.commits().check(found, time)) == null)
        .isEqualTo(passes);
  }
}
