package dev.reprise.incident.keep;

import static dev.reprise.api.Aggregate.count;
import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Pipeline;
import dev.reprise.api.Windows;
import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Bundles and kept tests outlive the coming and going of {@code spreading}. */
class ChangedSpreadingTest {
  /** Counts one too many unless {@code extra} is 0, and spreads the key {@code hot}, if given. */
  public static final class Counts extends Bank {
    public record Count(String account, long payments) {}

    @Override
    public void define(Pipeline pipeline) {
      String hot = pipeline.parameter("hot", "");
      long extra = Long.parseLong(pipeline.parameter("extra", "1"));
      var windows =
          pipeline
              .read("in", Payment.class)
              .eventTime(Payment::ts, ZERO)
              .keyBy(Payment::account)
              .window(Windows.tumbling(ofMillis(100)));
      var counts =
          (hot.isEmpty() ? windows : windows.spreading(hot::equals))
              .aggregate("count", Count.class, count(), (key, _, n) -> new Count(key, n + extra));
      counts.writeTo("posted");
      List.of("large", "running", "turnover").forEach(counts.filter(_ -> false)::writeTo);
    }
  }

  @TempDir Path dir;

  /** The wide form of the last chain. */
  private Path wide;

  private Path chain(String hot) throws Exception {
    Set<String> all = hot.isEmpty() ? Set.of("in", "count") : Set.of("in", "count-hot", "count");
    try (var run = new Recording(dir, 1).set(Map.of("hot", hot)).use(Counts.class, Map.of())) {
      run.start(2, all).feed(Collections.nCopies(3, new Bank.Payment(1, "ann", "b", 1, 1)));
      run.feed(Collections.nCopies(3, new Bank.Payment(2, "end", "b", 1000, 1)));
      run.awaitLines(6).commit().stop();
      String line = run.find("\"account\":\"ann\",\"payments\":4").getFirst().id();
      wide = run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.ALL));
      return run.fetch(new Selection.Chain(line, null, Selection.Chain.Width.CHEAP));
    }
  }

  @ParameterizedTest
  @CsvSource({"'', ann", "'', bob", "bob, ''"})
  void theSameResultsMatch(String was, String is) throws Exception {
    Replay.Judged judged =
        Recording.judge(chain(was), new Answers().set(Map.of("hot", is)), null, (_, _, _) -> wide);

    assertThat(judged.changesNothingOfItsOwn()).as("%s", judged.verdict()).isTrue();
    assertThat(judged.verdict().toString()).doesNotContain("The chain lacks");
  }

  @ParameterizedTest
  @CsvSource({"bob, ann", "ann, ann", "ann, bob"})
  void aLineStaysWhicheverWayItsRecordsNowGo(String was, String is) throws Exception {
    Answers code = new Answers().set(Map.of("hot", is));

    assertThat(Transcript.of(chain(was), code.givenTo(Counts::new), List.of()).lines(false))
        .anyMatch(it -> it.contains("\"account\":\"ann\",\"payments\":4"));
  }

  @ParameterizedTest
  @CsvSource({"'', ann", "bob, ''", "ann, ''", "ann, bob"})
  void aFixThatChangesItTooIsKept(String was, String is, @TempDir Path project) throws Exception {
    var options = new Keeper.Options(null, List.of(), null, Map.of("hot", is, "extra", "0"));
    Keeper.Kept kept =
        Keeper.keep(chain(was), null, project, options, (_, _, _) -> wide, Progress.NONE);

    assertThat(Path.of(kept.files().get(2))).content().contains("\"payments\":3");
  }

  /** The line then comes of events of the adder that production never had. */
  @Test
  void aFixThatSpreadsTheLinesKeyInPlaceOfAnotherIsRefused(@TempDir Path project) throws Exception {
    var options = new Keeper.Options(null, List.of(), null, Map.of("hot", "ann", "extra", "0"));
    Path chain = chain("bob");

    assertThatThrownBy(
            () -> Keeper.keep(chain, null, project, options, (_, _, _) -> wide, Progress.NONE))
        .hasMessageContaining("no test could be cut");
  }

  @ParameterizedTest
  @CsvSource({"'', ann", "bob, ''", "ann, ''", "bob, ann"})
  void aTestThatWasKeptBeforeStillPasses(String was, String is, @TempDir Path project)
      throws Exception {
    var options = new Keeper.Options(null, List.of(), null, Map.of("extra", "0"));
    Keeper.Kept kept = Keeper.keep(chain(was), null, project, options, Progress.NONE);

    var later = new Answers().set(Map.of("hot", is, "extra", "0")).givenTo(Counts::new);
    assertThat(Transcript.of(Path.of(kept.files().get(1)), later, kept.causes()).lines(false))
        .isEqualTo(Files.readAllLines(Path.of(kept.files().get(2))));
  }
}
