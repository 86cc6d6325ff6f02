package dev.reprise.incident;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Flow;
import dev.reprise.api.Pipeline;
import dev.reprise.api.internal.StateSettings;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Bank.Running;
import dev.reprise.replay.verify.Replay;
import dev.reprise.store.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A library's windows lie in a process's state, and yet a fix may not read them as other ones. */
class HostedWindowChainTest {
  /** Describes its operator as reprise-flink describes a window. */
  public static class Described extends Bank {
    @Override
    public void define(Pipeline pipeline) {
      var in = pipeline.read("in", Payment.class).untimed();
      List.of("large", "running", "turnover").forEach(in.filter(_ -> false)::writeTo);
      long step = Long.parseLong(pipeline.parameter("step", "1"));
      Flow<Running> counts =
          in.keyBy(Payment::account)
              .process(
                  "count",
                  Long.class,
                  Running.class,
                  (it, n, out) ->
                      out.emit(new Running(0, "line" + it.id(), n.set(n.orElse(0L) + step))));
      StateSettings.of(counts).setting("window", pipeline.parameter("size", "a minute"));
      counts.writeTo("posted");
    }
  }

  @Test
  void anotherSizeIsNotJudgedOnProductionsOpenWindows(@TempDir Path dir) throws Exception {
    try (var run = new Recording(dir, 1, Described.class).start(1, Set.of("in", "count"))) {
      for (long id = 1; id <= 2; id++) {
        run.feedLine(new String(Json.bytes(new Payment(id, "ann", "", 1, 1)), UTF_8)).commit();
      }
      run.stop();
      Path bundle = run.fetch(new Selection.Output(run.find("line2").getFirst().id()));

      assertThat(replay(bundle, Map.of("step", "2"))).startsWith("diverged");
      assertThat(replay(bundle, Map.of("step", "2", "size", "an hour")))
          .startsWith("cannot verify")
          .contains("its window was a minute, and is now an hour");
    }
  }

  private static String replay(Path bundle, Map<String, String> fix) {
    return Replay.run(bundle, null, new Answers().set(fix), null).toString();
  }
}
