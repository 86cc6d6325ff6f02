package dev.reprise.incident.keep;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.source.tree.LiteralTree;
import com.sun.source.util.JavacTask;
import com.sun.source.util.TreeScanner;
import dev.reprise.incident.Recording;
import dev.reprise.incident.search.Finder;
import dev.reprise.incident.trial.EventChange;
import dev.reprise.incident.trial.EventChanges;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.OutputId;
import dev.reprise.replay.Progress;
import dev.reprise.replay.Selection;
import dev.reprise.replay.describe.Trees;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.verify.Replay;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.tools.DiagnosticCollector;
import javax.tools.JavaFileObject;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeeperTest {
  private static final String AWKWARD = "*/ \"); System.exit(1); // \\u000a é %s $1";

  @TempDir static Path dir;
  @TempDir Path project;
  private static Recording run;
  private static Path fixed;

  @BeforeAll
  static void record() throws Exception {
    run = new Recording(dir, 1).start(2, Recording.ALL);
    run.feed(4000, 100)
        .feed(List.of(new Bank.Payment(7000, "a1", AWKWARD, 4000, 5)))
        .commit()
        .stop();
    fixed = Recording.jar(dir, Bank.Fixed.class);
  }

  @AfterAll
  static void close() throws Exception {
    run.close();
  }

  private static Path bundle(Keeper.Kept kept) {
    return Path.of(kept.files().get(1));
  }

  private static void assertTellsApart(Keeper.Kept kept, Bank fix, boolean byState)
      throws Exception {
    List<String> approved = Files.readAllLines(Path.of(kept.files().get(2)));
    assertThat(Transcript.of(bundle(kept), () -> fix, kept.causes()).lines(byState))
        .isEqualTo(approved);
    Transcript before = Transcript.of(bundle(kept), Bank::new, kept.causes());
    assertThat(before.lines(byState)).isNotEqualTo(approved);
    assertThat(before.verdict().exitCode()).isZero();
    assertThat(kept.bytes()).isLessThan(50_000);
    assertThat(approved.getFirst()).as("an output is approved").contains("\"record\":");
  }

  @Test
  void aBusyKeysOutputBecomesASmallTestThatHasTheWrongLine() throws Exception {
    List<Finder.Match> lines = busyLines();
    // The bug first spoils the total at the key's first seventh entry, 20 events before this line.
    int cause =
        IntStream.range(0, lines.size())
            .filter(it -> isSeventh(lines.get(it)))
            .findFirst()
            .orElseThrow();
    Finder.Match wrong = lines.get(cause + 20);
    Path fetched = run.fetch(new Selection.Output(wrong.id()));
    Keeper.Kept kept = Keeper.keep(fetched, fixed, project, "busy-total");

    assertTellsApart(kept, new Bank.Fixed(), false);
    assertThat(Transcript.of(bundle(kept), Bank::new).outputs().getLast().json())
        .isEqualTo(wrong.line());
    EventChange whole =
        EventChanges.list(fetched, fixed, new Answers(), _ -> {}, Progress.NONE).focus();
    assertThat(Path.of(kept.files().get(2))).content().contains(whole.items().getFirst().replay());
    assertThat(Replay.run(bundle(kept), null, null).detail()).contains("without production's code");
    assertThat(kept.files().getFirst())
        .endsWith("src/test/java/dev/reprise/replay/sample/BusyTotalTest.java");
    assertThat(kept.toString())
        .contains("key \"busy\"", "id, account, branch, entry, total", "reprise-junit");
  }

  private static List<Finder.Match> busyLines() throws CannotVerify {
    return run.find("\"branch\":\"busy\",\"total\"").stream()
        .filter(it -> it.output().equals("running"))
        .toList();
  }

  /** Whether the fix leaves the line's entry out. */
  private static boolean isSeventh(Finder.Match line) {
    return Trees.of(line.line()).get("id").asLong() % 7 == 0;
  }

  @Test
  void eventsBetweenACauseAndADistantEffectAreDropped() throws Exception {
    List<Finder.Match> lines = busyLines();
    int far =
        IntStream.range(1000, lines.size())
            .filter(it -> lines.subList(it - 40, it + 1).stream().noneMatch(KeeperTest::isSeventh))
            .findFirst()
            .orElseThrow();
    Path fetched = run.fetch(new Selection.Output(lines.get(far).id()));
    Keeper.Kept kept = Keeper.keep(fetched, fixed, project, null);

    assertTellsApart(kept, new Bank.Fixed(), false);
    assertThat(kept.scope()).startsWith("2 events").endsWith("(thinned)");
    EventChange whole =
        EventChanges.list(fetched, fixed, new Answers(), _ -> {}, Progress.NONE).focus();
    assertThat(Path.of(kept.files().get(4))).content().contains(whole.items().getFirst().replay());
    assertThat(kept.toString()).contains("for a second step");
    String last = Transcript.of(bundle(kept), Bank::new).outputs().getLast().json();
    assertThat(Trees.of(last).get("id")).isEqualTo(Trees.of(lines.get(far).line()).get("id"));
  }

  @Test
  void aFixThatMovesTimersShrinksToOneKeyToo() throws Exception {
    Path task = run.fetch(new Selection.Task("ledger", 1, 1, 0));
    Keeper.Kept kept = Keeper.keep(task, Recording.jar(dir, Bank.Patient.class), project, null);
    assertThat(kept.scope()).contains("of key");
    assertThat(kept.failure()).contains("closed");
  }

  @Test
  void aWholeTaskShrinksToOneKey() throws Exception {
    Path task = run.fetch(new Selection.Task("branches", 1, 1, 1));
    Keeper.Kept kept = Keeper.keep(task, fixed, project, null);
    assertTellsApart(kept, new Bank.Fixed(), false);
    assertThat(kept.scope()).contains("of key");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Keeper.keep(task, fixed, project, null))
        .withMessageContaining("exists");
  }

  @Test
  void aFixOfASourceOrOfATimerIsKept() throws Exception {
    Path stricter = Recording.jar(dir, Bank.Stricter.class);
    Keeper.Kept source =
        Keeper.keep(run.fetch(new Selection.Task("in", 1, 1, 0)), stricter, project, "source");
    assertTellsApart(source, new Bank.Stricter(), false);
    assertThat(source.scope()).startsWith("1 event of in[0]");
    Path ledger = run.fetch(new Selection.Task("ledger", 1, 1, 0));
    assertTellsApart(Keeper.keep(ledger, stricter, project, "timer"), new Bank.Stricter(), false);
  }

  @Test
  void aFixOfStateAloneIsKeptWithTheState() throws Exception {
    int index = OutputId.parse(run.find("{\"id\":500,\"account\"").getFirst().id()).task();
    Path task = run.fetch(new Selection.Task("ledger", 1, 1, index));
    Keeper.Kept kept = Keeper.keep(task, Recording.jar(dir, Bank.Recounted.class), project, null);
    assertTellsApart(kept, new Bank.Recounted(), true);
    assertThat(Path.of(kept.files().getFirst()))
        .content()
        .contains("assertMatchesApprovedWithState");
  }

  @Test
  void aTestThatCouldNotFailOrWouldFailAtRandomIsNotWritten() throws Exception {
    Path untouched = run.fetch(new Selection.Task("turnover", 1, 1, 0));
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(() -> Keeper.keep(untouched, fixed, project, null))
        .withMessageContaining("would pass without the fix");
    Path key = run.fetch(new Selection.Key("branches", 1, 1, "b1"));
    assertThatExceptionOfType(CannotVerify.class)
        .isThrownBy(
            () -> Keeper.keep(key, Recording.jar(dir, Bank.Unrepeatable.class), project, null))
        .withMessageContaining("at random");
    assertThatIllegalArgumentException().isThrownBy(() -> Keeper.keep(key, fixed, project, "../x"));
    assertThat(project).isEmptyDirectory();
  }

  @Test
  void aKeyStaysTextInTheGeneratedCode() throws Exception {
    Keeper.Kept kept =
        Keeper.keep(run.fetch(new Selection.Key("branches", 1, 1, AWKWARD)), fixed, project, null);
    var compiler = ToolProvider.getSystemJavaCompiler();
    var problems = new DiagnosticCollector<JavaFileObject>();
    List<Object> literals = new ArrayList<>();
    try (var files = compiler.getStandardFileManager(null, null, null)) {
      var source = files.getJavaFileObjects(kept.files().getFirst());
      var task = (JavacTask) compiler.getTask(null, files, problems, null, null, source);
      new TreeScanner<Void, Void>() {
        @Override
        public Void visitLiteral(LiteralTree literal, Void unused) {
          literals.add(literal.getValue());
          return null;
        }
      }.scan(task.parse(), null);
    }
    assertThat(problems.getDiagnostics()).isEmpty();
    assertThat(kept.scope()).contains("System.exit");
    assertThat(literals).hasSize(3 + kept.causes().size()).startsWith(kept.scope());
  }
}
