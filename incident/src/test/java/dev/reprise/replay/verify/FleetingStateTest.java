package dev.reprise.replay.verify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.capture.log.Trace;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Selection;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.store.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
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

  /** Keeps a payment's amount until the next, or else the length of the file that it names. */
  public static final class ByMachine extends Bank {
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
                long kept = it.id() + Path.of(it.branch()).toFile().length();
                var _ = kept > 0 ? state.set(kept) : state.remove();
                out.emit(it);
              })
          .writeTo("posted");
    }
  }

  @Test
  void aStateThatDiffersOnlyFromProductionsIsFoundThoughItsHashStartsAlike(@TempDir Path dir)
      throws Exception {
    Path setting = dir.resolve("setting");
    String none = dir.resolve("none").toString();
    try (var run = new Recording(dir, 1, ByMachine.class).start(1, Set.of("in", "ledger"))) {
      for (int id = 1; id <= 257; id++) {
        run.feedLine(line(id, none));
      }
      List<Long> starts =
          firstBytesOfHashes(run.commit().fetch(new Selection.Key("ledger", 1, 1, "ann")));
      long twice =
          starts.stream()
              .filter(it -> Collections.frequency(starts, it) > 1)
              .findAny()
              .orElseThrow();

      Files.write(setting, new byte[starts.indexOf(twice) + 1]);
      run.feedLine(line(0, setting.toString()) + "\n" + line(0, none)).commit().stop();
      Path key = run.fetch(new Selection.Key("ledger", 2, 2, "ann"));
      assertThat(Replay.run(key, null, null).toString()).startsWith("identical");

      Files.write(setting, new byte[starts.lastIndexOf(twice) + 1]);
      assertThat(Replay.run(key, null, null).toString()).startsWith("diverged").contains("state");
    }
  }

  private static String line(long id, String file) {
    return new String(Json.bytes(new Bank.Payment(id, "ann", file, 0, 0)), UTF_8);
  }

  private static List<Long> firstBytesOfHashes(Path file) throws Exception {
    List<Long> starts = new ArrayList<>();
    try (Bundle bundle = Bundle.open(file);
        Tape tape = bundle.tape()) {
      for (Frame frame; (frame = tape.next()) != null; ) {
        if (frame instanceof Step step) {
          Trace.Cursor events = step.result().trace().cursor();
          for (int left = step.events(); left > 0; ) {
            if (events.nextRoute() == Trace.END_OF_EVENT) {
              starts.add(events.fingerprint().hash() >>> 56);
              left--;
            }
          }
        }
      }
    }
    return starts;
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
