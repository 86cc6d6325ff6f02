package dev.reprise.history;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Stage;
import dev.reprise.incident.Recording;
import dev.reprise.incident.keep.Keeper;
import dev.reprise.incident.trace.Lineage;
import dev.reprise.incident.trial.EventChange;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.NoChangeHint;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.EveryOperator;
import dev.reprise.replay.sample.Fixes;
import dev.reprise.replay.verify.Replay;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A chain that crosses rescales, upgrades and gaps gives the line that the whole pipeline would.
 */
@Tag("slow")
class LongChainTest {
  private static final Set<String> PURSE = Set.of("in", "purse");

  @TempDir Path dir;

  private Path jar(Class<? extends Bank> code) throws IOException {
    return Recording.jar(Files.createTempDirectory(dir, "code"), code);
  }

  private static Path chain(Recording run, String line, Selection.Chain.Width width)
      throws Exception {
    Path chain = run.fetch(new Selection.Chain(run.find(line).getFirst().id(), null, width));
    assertThat(Replay.run(chain, null, null).toString()).startsWith("identical");
    return chain;
  }

  private static Path chain(Recording run, String line) throws Exception {
    return chain(run, line, Selection.Chain.Width.CHEAP);
  }

  /** What a fix makes of the chain's line, or null if it leaves that as it is. */
  private static String corrected(Path chain, Path fix) throws CannotVerify {
    EventChange change =
        EventChanges.list(chain, fix, new Answers(), _ -> {}, Progress.NONE).focus();
    return change == null
        ? null
        : change.items().stream()
            .filter(it -> !it.of().startsWith("("))
            .map(EventChange.Item::replay)
            .findFirst()
            .orElse(null);
  }

  private List<String> tried(Recording run, Path fix, String output) throws Exception {
    Path file = Files.createTempDirectory(dir, "try").resolve("corrections");
    Trial.run(
        run.store, Recording.NAME, Trial.Subject.of(fix), EpochRange.USUAL, file, Progress.NONE);
    return new Published(run).corrected(file).lines(output);
  }

  private Keeper.Kept keep(Path chain, Path fix) throws Exception {
    return Keeper.keep(chain, fix, Files.createTempDirectory(dir, "project"), "test");
  }

  /** One payment for each of twelve accounts, whose ids start at {@code first}. */
  private static List<Payment> each(int first, int amount) {
    return IntStream.range(0, 12)
        .mapToObj(it -> new Payment(first + it, "a" + it, "b" + it % 2, 1, amount))
        .toList();
  }

  @Test
  void keysOfSeveralOperatorsChangeTasksTwice() throws Exception {
    try (var run = new Recording(dir, 1).start(2, Recording.ALL)) {
      run.feed(each(100, Fixes.FEE)).commit().start(3, Recording.ALL).feed(each(200, 1)).commit();
      run.start(1, Recording.ALL).feed(each(300, 2)).commit().stop();
      Path fix = jar(Fixes.Waived.class);
      String line = "{\"id\":311,\"branch\"";

      assertThat(corrected(chain(run, line), fix)).isNull();
      assertThat(corrected(chain(run, line, Selection.Chain.Width.ALL), fix))
          .isIn(tried(run, fix, "running"));
      assertThat(keep(chain(run, line), fix).causes())
          .anyMatch(it -> it.matches("ledger.*a1.e1.*"));
    }
  }

  @Test
  void everyPartThatReadsATableGetsItsChanges() throws Exception {
    Set<String> all =
        Dataflow.of(new EveryOperator(), Map.of()).stages().stream()
            .map(Stage::name)
            .collect(toSet());
    try (var run = new Recording(dir, 1, EveryOperator.class).start(3, all)) {
      run.feed(each(100, 1)).commit().start(2, all).feed(each(200, 2)).commit();
      run.feed(each(300, 50)).commit().stop();
      Path fix = jar(EveryOperator.Generous.class);

      assertThat(corrected(chain(run, "{\"id\":305,\"account\":\"a5\",\"limit\""), fix))
          .isIn(tried(run, fix, "posted"));
    }
  }

  @Test
  void anUpgradeChangesTheCodeAndTheTypeOfTheState() throws Exception {
    try (var run = new Recording(dir, 1, Purse.class).start(1, PURSE)) {
      run.feed(each(100, 5)).commit().feed(each(200, Fixes.FEE)).commit();
      run.use(Purse.Second.class, Map.of()).start(2, PURSE).feed(each(300, 1)).commit();
      run.feed(each(400, 0)).commit().stop();
      Path fix = jar(Purse.Fixed.class);
      Path chain = chain(run, "{\"id\":403,");

      assertThat(corrected(chain, fix)).endsWith("\"total\":6}").isIn(tried(run, fix, "posted"));
      assertThat(keep(chain, fix).failure()).contains("783");
      assertThat(Lineage.of(chain).toString()).contains("total 782 -> 783");
      assertThat(NoChangeHint.of(chain))
          .contains("Epoch 2 and those before it ran other code", "--epochs 1");
    }
  }

  @Test
  void noKeysStateCrossesAGap() throws Exception {
    try (var run = new Recording(dir, 1, Purse.Second.class).start(2, PURSE)) {
      run.feed(each(100, 0)).commit().feed(each(200, Fixes.FEE)).commit();
      run.start(2, Set.of()).feed(List.of(new Payment(300, "a1", "b1", 1, 10))).commit();
      run.start(3, PURSE).feed(each(400, 0)).commit().stop();
      Path fix = jar(Purse.Fixed.class);

      Path untouched = chain(run, "{\"id\":402,");
      assertThat(corrected(untouched, fix)).isNull();
      assertThat(keep(untouched, fix).toString())
          .contains("gap from epoch 3 to 3", "starts again there", "The test does not have");

      Path touched = chain(run, "{\"id\":401,");
      assertThat(corrected(touched, fix)).isNull();
      Keeper.Kept kept = keep(touched, fix);
      assertThat(kept.causes()).singleElement().asString().contains(".e2.");
      assertThat(kept.toString())
          .contains("The test does not have", "does not reach its later lines");
    }
  }
}
