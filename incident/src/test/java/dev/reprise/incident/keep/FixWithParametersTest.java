package dev.reprise.incident.keep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Pipeline;
import dev.reprise.incident.Recording;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kept test gives the fix's parameters to whatever code it runs. */
class FixWithParametersTest {
  public static class Screen extends Bank {
    boolean isLarge(long amount, long limit) {
      return amount > limit;
    }

    @Override
    public void define(Pipeline pipeline) {
      long limit = Long.parseLong(pipeline.parameter("limit", "1000"));
      var payments = pipeline.read("in", Bank.Payment.class).untimed();
      payments.map(Boolean.class, it -> isLarge(it.amount(), limit)).writeTo("large");
      List.of("posted", "running", "turnover").forEach(payments.filter(_ -> false)::writeTo);
    }
  }

  public static final class Inclusive extends Screen {
    @Override
    boolean isLarge(long amount, long limit) {
      return amount >= limit;
    }
  }

  @TempDir Path dir;
  @TempDir Path project;

  private Keeper.Kept keep(Map<String, String> parameters) throws Exception {
    try (var run = new Recording(dir, 1, Screen.class).start(1, Set.of("in"))) {
      run.feed(List.of(new Bank.Payment(1, "a", "b", 1, 1000))).commitAfter(1).stop();
      return Keeper.keep(
          run.fetch(new Selection.Task("in", 1, 1, 0)),
          Recording.jar(dir, Inclusive.class),
          project,
          new Keeper.Options(null, List.of(), null, parameters),
          Progress.NONE);
    }
  }

  @Test
  void aTestThatTheParametersAloneWouldPassIsRefused() {
    assertThatThrownBy(() -> keep(Map.of("limit", "900")))
        .isInstanceOf(CannotVerify.class)
        .hasMessageContaining("would pass on production's code");
    assertThat(project).isEmptyDirectory();
  }

  @Test
  void aTestThatStillNeedsTheCodeIsKept() throws Exception {
    assertThat(keep(Map.of("limit", "1000")).failure()).contains("false");
  }
}
