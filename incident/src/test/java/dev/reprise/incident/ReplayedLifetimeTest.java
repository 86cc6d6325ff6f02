package dev.reprise.incident;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.KeyedFlow;
import dev.reprise.api.ListState;
import dev.reprise.api.Pipeline;
import dev.reprise.api.StateField;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplayedLifetimeTest {
  public static class Listing extends Bank {
    KeyedFlow<String, Payment> with(KeyedFlow<String, Payment> keyed) {
      return keyed;
    }

    @Override
    public void define(Pipeline pipeline) {
      StateField<ListState<Long>> ids = StateField.list("ids", Long.class);
      var keyed =
          pipeline
              .read("in", Payment.class)
              .eventTime(Payment::ts, Duration.ZERO)
              .keyBy(Payment::account);
      var sizes =
          with(keyed.keeping(ids))
              .process(
                  "op",
                  Long.class,
                  Long.class,
                  (payment, state, out) -> {
                    if (payment.amount() > state.get(ids).size()) {
                      throw new IllegalStateException("the list was erased");
                    }
                    state.get(ids).add(payment.id());
                  });
      List.of("large", "posted", "running", "turnover").forEach(sizes::writeTo);
    }
  }

  public static final class Expiring extends Listing {
    @Override
    KeyedFlow<String, Payment> with(KeyedFlow<String, Payment> keyed) {
      return keyed.expireAfter(Duration.ofSeconds(1));
    }
  }

  private static List<Bank.Payment> three(String account, long time, int expected) {
    return Collections.nCopies(3, new Bank.Payment(1, account, "b", time, expected));
  }

  @Test
  void codeThatAddsExpiryFindsTheStateThatAnUpgradeWouldKeep(@TempDir Path dir) throws Exception {
    try (var run = new Recording(dir, 1, Listing.class).start(1, Set.of("in", "op"))) {
      run.feed(three("a", 1, 0)).feed(three("b", 9000, 0)).commit();
      run.feed(three("a", 9001, 3)).commit().stop();
      var rerun =
          Replay.run(
              run.fetch(new Selection.Task("op", 2, 2, 0)),
              Recording.jar(dir, Expiring.class),
              null);
      assertThat(rerun.toString()).startsWith("diverged").doesNotContain("erased");
    }
  }
}
