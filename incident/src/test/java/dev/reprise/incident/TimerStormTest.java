package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import dev.reprise.replay.verify.Verdict;
import dev.reprise.replay.verify.Verdict.Outcome;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TimerStormTest {
  private static final int ACCOUNTS = 100_000;

  @TempDir Path dir;

  private static List<Bank.Payment> payments(int count, long time) {
    return IntStream.range(0, count)
        .mapToObj(id -> new Bank.Payment(id, "a" + id, "b", time, 1))
        .toList();
  }

  /** The timers that are left hold the watermark back, though no event shows their keys. */
  @Test
  void aTaskWhoseEpochEndsAmongItsTimersIsIdentical() throws Exception {
    try (var run = new Recording(dir, 1, Bank.Sluggish.class).start(1, Recording.ALL)) {
      run.feed(payments(ACCOUNTS, 0)).commit();
      run.feed(payments(3, 10_000_000)).commitAfter(100).commitAfter(100).stop();
      String closed = run.output(2, "ledger", 0) + run.output(3, "ledger", 0);
      assertThat(closed.lines().count()).isBetween(100L, ACCOUNTS / 2L);
      for (var task :
          List.of(
              new Selection.Task("ledger", 2, 2, 0),
              new Selection.Task("ledger", 3, 3, 0),
              new Selection.Task("ledger", 2, 3, 0))) {
        Verdict verdict = Replay.run(run.fetch(task), null, null);
        assertThat(verdict.verdict()).as("%s", verdict).isEqualTo(Outcome.IDENTICAL);
      }
    }
  }
}
