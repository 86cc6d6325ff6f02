package dev.reprise.replay.trial;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.replay.Progress;
import dev.reprise.replay.Recording;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrialTest {
  @Test
  void anOperatorThatWasNotCapturedIsNotAPass(@TempDir Path dir) throws Exception {
    Path same = Recording.jar(Files.createDirectory(dir.resolve("code")), Bank.class);
    try (var run = new Recording(dir, 1).start(2, Set.of("in", "branches"))) {
      run.feed(200, 20).commit().stop();
      Trial trial = Trial.run(run.store, Recording.NAME, same, null, Progress.NONE);
      assertThat(trial.verdict()).isEqualTo(Verdict.Outcome.CANNOT_VERIFY);
      assertThat(trial.toString()).contains("ledger has no capture in");
    }
  }
}
