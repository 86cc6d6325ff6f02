package dev.reprise.history;

import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.incident.Recording;
import dev.reprise.replay.Answers;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.Progress;
import dev.reprise.replay.sample.Bank;
import dev.reprise.replay.sample.Bank.Payment;
import dev.reprise.replay.sample.Fixes;
import dev.reprise.replay.sample.Reworks;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.GivenUrls;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.RepairedState;
import dev.reprise.store.manifest.TaskSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairTest {
  @TempDir Path dir;

  private Repair repair(
      Recording run, Class<? extends Bank> code, long from, Repair.Stopper stopper)
      throws Exception {
    return Repair.run(
        run.store,
        Recording.NAME,
        Trial.Subject.of(Recording.jar(Files.createTempDirectory(dir, "code"), code)),
        EpochRange.fromEpoch(from),
        Files.createTempDirectory(dir, "repair"),
        stopper,
        Progress.NONE);
  }

  @Test
  void itTakesInTheEpochsThatCommitUntilThePipelineStops() throws Exception {
    try (var run = new Recording(dir, 1).start(2, Recording.ALL)) {
      run.feed(List.of(new Payment(1, "a", "b", 1, Fixes.FEE))).commit();
      assertThatThrownBy(() -> repair(run, Fixes.Waived.class, 1, null))
          .hasMessageContaining("--stop");

      Repair repair =
          repair(
              run,
              Fixes.Waived.class,
              1,
              () -> {
                assertThatCode(() -> run.feed(List.of(new Payment(2, "a", "b", 2, 5))).commit())
                    .doesNotThrowAnyException();
                run.stop().append(new Entry.Stopped());
              });

      Path folder = Path.of(repair.folder());
      assertThat(
              new Published(run)
                  .corrected(folder.resolve(RepairedState.CORRECTIONS))
                  .records("posted", Bank.Posted.class))
          .extracting(Bank.Posted::total)
          .containsExactlyInAnyOrder(0L, 777L, 0L, 5L);
      RepairedState state = RepairedState.read(new DirectoryStore(folder));
      assertThat(state.lastEpoch()).isEqualTo(2);
      assertThat(positions(state.snapshots())).isEqualTo(positions(run.history.snapshots()));
    }
  }

  @Test
  void aPipelineThatEndsJustBeforeItIsStoppedIsStillRepaired() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(
              List.of(
                  new Payment(1, "a", "b", 1, Fixes.FEE), new Payment(2, "a", "b", 2, Fixes.FEE)))
          .commit();
      Repair.Stopper tooLate =
          () -> {
            run.stop().append(new Entry.Cancelled());
            throw new IllegalArgumentException("bank has ended");
          };

      Repair repair = repair(run, Fixes.Waived.class, 1, tooLate);

      assertThat(repair.ended()).isTrue();
      assertThat(Path.of(repair.folder()).resolve(RepairedState.CORRECTIONS)).isNotEmptyFile();
    }
  }

  @Test
  void theFolderNamesTheScriptThatTheFixCameFrom() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(List.of(new Payment(1, "a", "b", 1, Fixes.FEE))).commit();
      run.stop().append(new Entry.Stopped());
      var script = new CodeFile("fixed.sql", "digest");
      Path jar = Recording.jar(Files.createTempDirectory(dir, "code"), Fixes.Waived.class);
      Path folder = Files.createTempDirectory(dir, "repair");

      Repair.run(
          run.store,
          Recording.NAME,
          new Trial.Subject(jar, new Answers(), script, GivenUrls.NONE),
          EpochRange.fromEpoch(1),
          folder,
          null,
          Progress.NONE);

      assertThat(RepairedState.read(new DirectoryStore(folder)).file()).isEqualTo(script);
    }
  }

  @Test
  void itDoesNotGuessTheJarAfterAnUpgradeThatHasYetToCommit() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(List.of(new Payment(1, "a", "b", 1, Fixes.FEE))).commit();
      run.use(Fixes.Waived.class, Map.of()).start(1, Recording.ALL);
      run.stop().append(new Entry.Stopped());

      assertThatThrownBy(() ->
              Repair.run(
                  run.store,
                  Recording.NAME,
                  new Trial.Subject(null, new Answers()),
                  EpochRange.fromEpoch(1),
                  Files.createTempDirectory(dir, "repair"),
                  null,
                  Progress.NONE))
          .isInstanceOf(CannotVerify.class)
          .hasMessageContaining("--code");
      assertThat(repair(run, Fixes.Waived.class, 1, null).folder()).isNotNull();
    }
  }

  private static Set<Position> positions(List<TaskSnapshot> tasks) {
    return tasks.stream().flatMap(it -> it.positions().stream()).collect(toSet());
  }

  @Test
  void aGapANewInputOrAnExceptionRepairsNothingAndStopsNothing() throws Exception {
    Repair.Stopper never =
        () -> {
          throw new AssertionError("it was stopped");
        };
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(List.of(new Payment(1, "a", "b", 1, 1))).commit();
      run.start(1, Set.of("in", "ledger")).feed(List.of(new Payment(2, "a", "b", 2, 1))).commit();
      run.start(1, Recording.ALL).feed(List.of(new Payment(10, "a", "b", 3, 1))).commit().stop();

      assertThatThrownBy(() -> repair(run, Bank.class, 1, never))
          .isInstanceOf(CannotVerify.class)
          .hasMessageContainingAll("epoch 2 of bank is a gap for branches", "from epoch 3");
      assertThatThrownBy(() -> repair(run, Reworks.WithAnotherSource.class, 3, never))
          .hasMessageContaining("no recorded input reaches refunds");
      assertThat(repair(run, Reworks.Throwing.class, 3, never).toString())
          .contains("can't post 10", "Nothing was repaired");
    }
  }

  @Test
  void theFolderHasTheJarThatWasRunThoughAnotherIsBuiltMeanwhile() throws Exception {
    try (var run = new Recording(dir, 1).start(1, Recording.ALL)) {
      run.feed(List.of(new Payment(1, "a", "b", 1, Fixes.FEE))).commit();
      Path jar = Recording.jar(dir, Fixes.Waived.class);
      byte[] ran = Files.readAllBytes(jar);
      Path folder = Files.createTempDirectory(dir, "repair");
      Repair.Stopper rebuilding =
          () -> {
            Files.write(jar, Files.readAllBytes(Recording.jar(dir, Reworks.Throwing.class)));
            run.stop().append(new Entry.Stopped());
          };

      Repair.run(
          run.store,
          Recording.NAME,
          Trial.Subject.of(jar),
          EpochRange.fromEpoch(1),
          folder,
          rebuilding,
          Progress.NONE);
      assertThat(folder.resolve(RepairedState.CODE)).hasBinaryContent(ran);
    }
  }
}
