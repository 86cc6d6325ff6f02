package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.incident.SmallHeap;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.store.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The states that lead to a line may together be larger than the heap. */
class KeepHeapTest {
  private static final int EVENTS = 2000;

  /** Keeps a total in a state of 50 kB. The parameter {@code start} changes every total. */
  public static final class Padded extends Bank {
    public record Balance(long total, String padding) {}

    @Override
    public void define(Pipeline pipeline) {
      var first = new Balance(Long.parseLong(pipeline.parameter("start", "0")), "x".repeat(50_000));
      var payments = pipeline.read("in", Payment.class).untimed();
      List.of("large", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
      payments
          .keyBy(Payment::account)
          .process(
              "ledger",
              Balance.class,
              Running.class,
              (it, state, out) -> {
                long total = state.orElse(first).total() + it.amount();
                state.set(new Balance(total, first.padding()));
                out.emit(new Running(it.id(), "", total));
              })
          .writeTo("posted");
    }
  }

  public static void main(String[] args) throws Exception {
    var options = new Keeper.Options(null, List.of(), null, Map.of("start", "1"));
    Path project = Files.createDirectory(Path.of(args[0], "project"));
    try {
      System.out.println(Keeper.keep(Path.of(args[1]), null, project, options, Progress.NONE));
    } catch (CannotVerify e) {
      System.out.println(e.getMessage());
    }
  }

  @Test
  void theyAreRefusedBeforeTheyFillIt(@TempDir Path dir) throws Exception {
    Path fetched;
    try (var run = new Recording(dir, 1, Padded.class).start(1, Set.of("in", "ledger"))) {
      for (int id = 0; id < EVENTS; id++) {
        run.feedLine(new String(Json.bytes(new Bank.Payment(id, "ann", "b", 0, 1)), UTF_8));
      }
      run.commitAfter(2 * EVENTS).stop();
      String line = run.find("{\"id\":" + (EVENTS - 1) + ",").getFirst().id();
      fetched = run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.CHEAP));
    }

    assertThat(SmallHeap.run(KeepHeapTest.class, dir, fetched.toString()))
        .contains("too large to hold");
  }
}
