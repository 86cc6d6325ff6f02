package dev.reprise.history;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Verdict;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class RestartedTableTest {
  public static final class Ordered extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      // Each task defines the pipeline as it starts. This has the table be heard last.
      if (Thread.currentThread().getName().contains("/rows[")) {
        LockSupport.parkNanos(100_000_000);
      }
      var table = pipeline.read("rows", Long.class).untimed().keyBy(_ -> "").broadcast("table");
      var posted =
          pipeline
              .read("in", Payment.class)
              .eventTime(Payment::ts, ofMillis(50))
              .keyBy(Payment::account)
              .reading(table)
              .inTimeOrder("large")
              .process("op", Long.class, Long.class, (it, _, out) -> out.emit(it.id()));
      List.of("posted", "running", "turnover").forEach(posted::writeTo);
    }
  }

  @Test
  void unchangedCodeIsIdenticalAcrossARestart(@TempDir Path dir) throws Exception {
    Path rows = Files.createDirectory(dir.resolve("rows"));
    Files.writeString(rows.resolve("a"), "1\n");
    try (var run = new Recording(dir, 1).use(Ordered.class, Map.of("rows", rows.toString()))) {
      for (int attempt = 0; attempt < 3; attempt++) {
        run.feed(2000, 50).start(1, Set.of("in", "rows", "table", "op"));
        if (attempt == 0) {
          run.commit().commitAfter(0); // One epoch loads the table, and the next tells of that.
        }
        run.commit();
      }
      var subject = new Trial.Subject(null, new Answers());
      Trial trial =
          Trial.run(
              run.store,
              Recording.NAME,
              subject,
              EpochRange.USUAL,
              dir.resolve("c"),
              Progress.NONE);
      assertThat(trial.verdict()).as("%s", trial).isEqualTo(Verdict.Outcome.IDENTICAL);
    }
  }
}
