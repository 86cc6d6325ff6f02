package dev.reprise.replay.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.replay.Recording;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A state that differs from run to run, and is gone again before any snapshot has it. */
class FleetingStateTest {

  /** Keeps a number from outside the recording between a key's two payments. */
  public static final class Fleeting extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      var payments = pipeline.read("in", Payment.class).untimed();
      List.of("large", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
      payments
          .keyBy(Payment::account)
          .process(
              "ledger",
              Long.class,
              Payment.class,
              (it, state, out) -> {
                var _ =
                    state.get() == null ? state.set(draw(Path.of(it.branch()))) : state.remove();
                out.emit(it);
              })
          .writeTo("posted");
    }

    /**
     * The same in production and in the next run, as luck has it once in 256 for the log's byte.
     */
    private static long draw(Path runs) {
      try {
        return Math.max(
            2,
            Files.size(
                Files.writeString(
                    runs, "x", StandardOpenOption.CREATE, StandardOpenOption.APPEND)));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  @Test
  void noReplayOfAKeyIsIdenticalByLuck(@TempDir Path dir) throws Exception {
    try (var run = new Recording(dir, 1, Fleeting.class).start(1, Set.of("in", "ledger"))) {
      run.feed(
              Collections.nCopies(
                  2, new Bank.Payment(1, "ann", dir.resolve("runs").toString(), 0, 0)))
          .commit()
          .stop();
      Path key = run.fetch(new Selection.Key("ledger", 1, 1, "ann"));
      assertThat(Replay.run(key, null, null).toString()).contains("diverged", "state");
    }
  }
}
