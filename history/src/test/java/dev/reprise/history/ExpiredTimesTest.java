package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.incident.Recording;
import dev.reprise.incident.search.StoredState;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.manifest.Entry;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A time whose epochs have left the manifest is not taken for that of an older one. */
class ExpiredTimesTest {
  @TempDir Path dir;
  private Instant time;

  private Recording record() throws Exception {
    var run = new Recording(dir, 1).start(1, Recording.ALL);
    for (int id = 1; id <= 4; id++) {
      run.feed(List.of(new Bank.Payment(id, "a", "b", id, 1))).commit();
    }
    time = Instant.ofEpochMilli(run.history.epoch(2).orElseThrow().commitMillis() - 1);
    run.stop().append(new Entry.Expired(2, 3, 0), new Entry.Collected(List.of(2L, 3L)));
    assertThat(run.history.epoch(2)).isEmpty();
    return run;
  }

  @Test
  void aRangeThatEndsThereCannotBeVerified() throws Exception {
    try (var run = record()) {
      Trial trial =
          Trial.run(
              run.store,
              Recording.NAME,
              Trial.Subject.of(null),
              new EpochRange(null, time, 1L, null, null),
              dir.resolve("corrections"),
              Progress.NONE);
      assertThat(trial.toString()).startsWith("cannot verify").contains("expired");
      assertThat(dir.resolve("corrections")).doesNotExist();
    }
  }

  @Test
  void itHasNoState() throws Exception {
    try (var run = record()) {
      assertThatThrownBy(() -> StoredState.open(run.store, Recording.NAME, null, time))
          .isInstanceOf(CannotVerify.class);
    }
  }
}
