package dev.reprise.incident;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.audit.Auditor;
import dev.reprise.replay.sample.Meddled;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call that starts again reads the same of the outside, and leaves a log that replays. */
class RemadeRecordsTest {
  private static final int PAYMENTS = 3000;

  @Test
  void bothBranchesWriteTheSameAndEveryTaskReplays(@TempDir Path dir) throws Exception {
    Set<String> operators = Set.of("in", "ledger");
    try (var recording = new Recording(dir, 1, Meddled.class).start(1, operators)) {
      recording.feed(PAYMENTS, 500).awaitLines(PAYMENTS).commit();
      recording.feed(PAYMENTS, 500).awaitLines(2 * PAYMENTS).commit().stop();

      for (String operator : operators) {
        List<String> lines = recording.output(2, operator, 0).lines().toList();
        assertThat(lines.stream().collect(groupingBy(it -> it, counting())).values())
            .hasSize(PAYMENTS)
            .containsOnly(2L);
      }
      assertThat(Auditor.audit(recording.store, Recording.NAME, _ -> {}).identical()).isEqualTo(4);
    }
  }

  /** In this capture, a branch's copy of an order had lost the tie between a view and its list. */
  @ParameterizedTest
  @ValueSource(strings = {"0.4.0.bundle", "0.4.0-chain.bundle"})
  void aCaptureThatRestsOnAnEarlierReleasesCopyCannotBeVerified(String name) {
    Verdict verdict = Replay.run(Path.of("src/test/resources/copies", name), null, null);
    assertThat(verdict.verdict()).isEqualTo(Verdict.Outcome.CANNOT_VERIFY);
    assertThat(verdict.detail()).contains("0.4.0's copies", "production 100, replay 105");
  }
}
