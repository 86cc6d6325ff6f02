package dev.reprise.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.api.internal.Scripted;
import dev.reprise.incident.Recording;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.verify.Replay;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The clock by which state expires can stop in the middle of an epoch, and that replays. */
@Tag("slow")
class StandstillReplayTest {
  private static final long AWAY_MILLIS = 1_000;

  /** Its second step gives both clocks. */
  public static final class Clocks extends Bank implements Scripted {
    @Override
    public void define(Pipeline pipeline) {
      Flow<String> clocks =
          pipeline
              .read("in", Payment.class)
              .untimed()
              .keyBy(Payment::account)
              .process("first", Boolean.class, Payment.class, (it, _, out) -> out.emit(it))
              .keyBy(Payment::account)
              .keeping(StateField.clockTimers(EXPIRY_TIMERS, Boolean.class))
              .process(
                  "second",
                  Boolean.class,
                  String.class,
                  (_, state, out) ->
                      out.emit(System.currentTimeMillis() + " " + Scripted.stoppedMillis(state)),
                  (_, _, _) -> {});
      clocks.writeTo("large");
      List.of("posted", "running", "turnover").forEach(clocks.filter(_ -> false)::writeTo);
    }

    @Override
    public List<Part> parts() {
      return List.of();
    }
  }

  @Test
  void itStandsBehindATaskThatIsAwayOnAnotherNode(@TempDir Path dir) throws Exception {
    try (var run = new Recording(dir, 1, Clocks.class).moving(1)) {
      run.start(1, Set.of("in", "first", "second")).moves().choice = _ -> List.of(1, 0, 0);
      stoppedInNextEpoch(run);
      run.moves().choice = _ -> List.of(1, 1, 0);
      run.moves().beforeTakeOver =
          () -> {
            long until = System.nanoTime() + AWAY_MILLIS * 1_000_000;
            while (System.nanoTime() < until) {
              LockSupport.parkNanos(until - System.nanoTime());
            }
          };
      stoppedInNextEpoch(run);
      run.moves().beforeTakeOver = () -> {};
      long moved = run.history.lastEpoch() + 1;

      run.await().until("all of it", () -> stoppedInNextEpoch(run) >= AWAY_MILLIS);
      run.stop();

      long last = run.history.lastEpoch();
      assertThat(Auditor.audit(run.store, Recording.NAME, _ -> {}).identical()).isEqualTo(3 * last);
      Path key = run.fetch(new Selection.Key("second", moved, last, "ann"));
      assertThat(Replay.run(key, null, null).toString()).startsWith("identical");
      var other = new Trial.Subject(null, new Answers().set(Map.of("unused", "1")));
      assertThat(
              Trial.run(
                      run.store,
                      Recording.NAME,
                      other,
                      EpochRange.fromEpoch(1),
                      null,
                      Progress.NONE)
                  .toString())
          .startsWith("identical");
    }
  }

  private static long stoppedInNextEpoch(Recording run) throws Exception {
    run.feed(List.of(new Payment(1, "ann", "", 0, 10))).commitAfter(3);
    String line = run.output(run.history.lastEpoch(), "second", 0);
    return Long.parseLong(line.replace("\"", "").strip().split(" ", 2)[1]);
  }
}
