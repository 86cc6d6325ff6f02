package dev.reprise.history;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.incident.Recording;
import dev.reprise.incident.audit.Auditor;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.EveryOperator;
import dev.reprise.replay.verify.Replay;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Tasks that move at every barrier change no tool's answer. {@code -Dseeds=N} tries more, and
 * {@code SameResultsTest} compares their output with that of tasks that stay.
 */
@Tag("slow")
class MovesModelTest {
  private static final Set<String> ALL =
      Stream.concat(Stream.of("in", "own", "limits"), EveryOperator.BY_ACCOUNT.stream())
          .collect(toSet());
  private static final int EPOCHS = 4;

  @TempDir Path dir;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("seeds", 1));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void everyOperatorReplaysAcrossMoves(int seed) throws Exception {
    try (var run = new Recording(dir, seed, EveryOperator.class).moving(seed).start(2, ALL)) {
      for (int epoch = 1; epoch <= EPOCHS; epoch++) {
        run.feed(300, 8).commit();
      }
      run.stop();

      assertThat(Auditor.audit(run.store, Recording.NAME, _ -> {}).identical())
          .isEqualTo(ALL.size() * 2L * EPOCHS);
      assertIdentical(run, new Selection.Key("timers", 1, EPOCHS, "a3"));
      assertIdentical(run, new Selection.Task("judge", 1, EPOCHS, 0));
      String id = run.find("\"by\":\"visits").getLast().id();
      assertIdentical(run, new Selection.Chain(id, EPOCHS, Selection.Chain.Width.LINE));
      assertThat(trial(run, new Answers())).startsWith("identical");
      // Other code goes by its own drivers, and not by the log's decisions.
      assertThat(trial(run, new Answers().set(Map.of("unused", "1")))).startsWith("identical");
    }
  }

  /** A lookup on the first node sets the zone that a constant there then holds. */
  @Test
  void aReplayGoesOnWithTheConstantsOfATasksNewNode() throws Exception {
    try (var run = new Recording(dir, 1, OwnClassesTest.Constant.class).moving(1)) {
      run.start(1, Set.of("in")).moves().choice = _ -> List.of(1);
      run.feed(List.of(new Payment(1, "ann", "Pacific/Chatham", 0, 10))).commit();
      run.feed(List.of(new Payment(2, "ann", "", 0, 10))).commit().stop();

      assertThat(run.output(1, "in", 0)).contains("ChathamPacific");
      assertThat(run.output(2, "in", 0)).doesNotContain("Chatham");
      assertIdentical(run, new Selection.Task("in", 1, 2, 0));
      assertThat(trial(run, new Answers())).startsWith("identical");
    }
  }

  private static void assertIdentical(Recording run, Selection selection) throws Exception {
    assertThat(Replay.run(run.fetch(selection), null, null).toString()).startsWith("identical");
  }

  private static String trial(Recording run, Answers answers) throws Exception {
    var subject = new Trial.Subject(null, answers);
    return Trial.run(
            run.store, Recording.NAME, subject, EpochRange.fromEpoch(1), null, Progress.NONE)
        .toString();
  }
}
