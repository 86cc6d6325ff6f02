package dev.reprise.incident.keep;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.reprise.incident.Recording;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Selection;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Loans;
import dev.reprise.store.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The fix removes a wrong line, whose cause lies epochs before it. */
class RemovedLineTest {
  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;
  private static Path fixed;
  private static String wrong;
  private static int next;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1, Loans.class).start(1, Set.of("in", "ledger"));
    desk(Loans.LEND, Loans.REVIEW);
    desk(Loans.RETURN, Loans.VISIT, Loans.VISIT);
    desk(Loans.VISIT, Loans.REVIEW);
    run.stop();
    wrong = run.find("{\"id\":6,").getFirst().id();
    fixed = Recording.jar(dir, Loans.Fixed.class);
  }

  private static void desk(int... actions) throws Exception {
    for (int what : actions) {
      var payment =
          new Bank.Payment(next++, "ann", what == Loans.RETURN ? "EMMA" : "Emma", 0, what);
      run.feedLine(new String(Json.bytes(payment), UTF_8));
    }
    run.commit();
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  @Test
  void theTestHasTheCauseTheStateAfterItAndARightLine() throws Exception {
    Path chain = run.fetch(new Selection.Chain(wrong, null, Selection.Chain.Width.CHEAP));
    Keeper.Kept kept = Keeper.keep(chain, fixed, project, "returned");

    Path bundle = Path.of(kept.files().get(1));
    List<String> approved = Files.readAllLines(Path.of(kept.files().get(2)));
    assertThat(approved)
        .containsExactly(
            """
            {"epoch":1,"event":1,"to":"posted","record":{"id":1,"branch":"Emma","total":0}}\
            """,
            """
            {"after":"ledger.0.a1.e2.n0","key":"ann","holds":{"state":{"lent":[],"back":[]},"timer":null}}\
            """);
    assertThat(Path.of(kept.files().getFirst()))
        .content()
        .contains(".withStateAfter(\"ledger.0.a1.e2.n0\")");
    assertThat(Transcript.of(bundle, Loans::new).lines(false).getLast()).contains("{\"id\":6,");
    assertThat(Transcript.of(bundle, Loans.Fixed::new, kept.causes()).lines(false))
        .isEqualTo(approved);
    assertThat(Transcript.of(bundle, Loans.Silent::new, kept.causes()).lines(false))
        .isNotEqualTo(approved);
  }

  @Test
  void aBundleInWhichTheFixEmitsNothingIsRefused() throws Exception {
    Path alone = run.fetch(new Selection.Output(wrong));
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> Keeper.keep(alone, fixed, project, null))
        .withMessageContainingAll(
            "would pass on code that emits nothing",
            "reprise fetch bank",
            "--epoch N..M",
            "Incident.file");
    assertThat(project).isEmptyDirectory();
  }
}
