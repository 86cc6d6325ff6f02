package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Format;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A trial refuses the text that a folder would. */
class LineFeedTest {
  @TempDir Path dir;

  public static final class TwoLines extends Bank {
    @Override
    protected void writeLarge(Flow<Payment> large) {
      large.map(String.class, it -> it.id() + "\n" + it.account()).writeTo("large", Format.text());
    }
  }

  @Test
  void aFixThatTurnsJsonIntoTextCannotWriteALineFeed() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(List.of(new Bank.Payment(1, "a", "b", 1, 100))).commit().stop();

      Trial trial =
          Trial.run(
              run.store,
              Recording.NAME,
              new Trial.Subject(Recording.jar(dir, TwoLines.class), new Answers()),
              EpochRange.USUAL,
              dir.resolve("corrections"),
              Progress.NONE);

      assertThat(trial.toString()).contains("has a line feed");
      assertThat(dir.resolve("corrections")).doesNotExist();
    }
  }
}
