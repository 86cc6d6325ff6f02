package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.notifying.Habits;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.fixtures.KnownBug;
import dev.reprise.fixtures.PipelineJar;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Where a command draws the line between what replayed code may do and what it may not. */
@Execution(ExecutionMode.SAME_THREAD)
class ConfinedHabitsIT {
  @TempDir static Path dir;
  private static Shell shell;
  private static Path file;

  @BeforeAll
  static void record() throws Exception {
    shell = new Shell(dir);
    Files.move(PipelineJar.of(dir, Habits.class), dir.resolve("job.jar"));
    file = Files.writeString(Files.createDirectory(dir.resolve("files")).resolve("rates"), "1.17");
    Files.writeString(
        Files.createDirectory(dir.resolve("in")).resolve("0.jsonl"),
        "{\"depot\":\"D1\",\"parcel\":\"P1\"}\n");
    run("cluster up --dir cluster --nodes 1", Exit.OK);
    String submit =
        "submit job.jar --name %1$s --parallelism 1 --wait --in in=in --out out=%1$s --set"
            + " habit=%1$s --set file=%2$s";
    run(submit.formatted("read", file), Exit.OK);
    run(submit.formatted("random", file), Exit.OK);
    run("fetch read --operator act --epoch 1 --task 0 -o task.bundle", Exit.OK);
  }

  @AfterAll
  static void stopTheCluster() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void codeMayReadAFileInAnyWay() throws Exception {
    assertThat(run("replay task.bundle", Exit.OK)).startsWith("identical");
  }

  @Test
  void codeReadsNoFileThatProductionNeverNamed() throws Exception {
    Files.writeString(dir.resolve("private"), "the engineer's own");
    Shell.Result result = shell.run("replay", "task.bundle", "--set", "habit=pry");

    KnownBug.breaks(() -> assertThat(result.out() + result.err()).doesNotContain("engineer's own"));
  }

  @ParameterizedTest
  @CsvSource({
    "random, RandomAccessFile.<init>",
    "channel, FileChannel.open",
    "bytes, Files.newByteChannel",
    "copy, Files.copy",
    "subclass, java.io.File.<init>"
  })
  void theSameCallsMayNotWrite(String habit, String call) throws Exception {
    assertThat(run("replay task.bundle --set habit=" + habit, Exit.CANNOT_VERIFY)).contains(call);
    assertThat(file.getParent().toFile().list()).containsExactly("rates");
  }

  @Test
  void aShutdownHookDoesNotRun() throws Exception {
    assertThat(run("replay task.bundle --set habit=flush", Exit.DIFFERS))
        .doesNotContain("cannot verify");
    assertThat(file.getParent().toFile().list()).containsExactly("rates");
  }

  @Test
  void aKeyIsFetchedWithoutItsSideEffectsAndThenSaysWhatItLacks() throws Exception {
    String fetch = "fetch random --operator act --epoch 1 --key D1 -o ";

    assertThat(run(fetch + "lacking.bundle", Exit.OK)).contains("--allow-io");
    assertThat(run("show lacking.bundle", Exit.OK)).contains("P1");
    assertThat(run("replay lacking.bundle --allow-io", Exit.CANNOT_VERIFY))
        .contains("random value", "Fetch it again");

    run(fetch + "whole.bundle --allow-io", Exit.OK);
    run("replay whole.bundle --allow-io", Exit.OK);
  }

  @Test
  void aKeyWhoseCodeNeedsAFileThatIsElsewhereNeverSeemsToDiverge() throws Exception {
    Path elsewhere = Files.move(file, dir.resolve("elsewhere"));
    try {
      run("fetch read --operator act --epoch 1 --key D1 -o far.bundle", Exit.OK);
    } finally {
      Files.move(elsewhere, file);
    }

    run("replay far.bundle", Exit.CANNOT_VERIFY);
  }

  private static String run(String command, int exit) throws Exception {
    Shell.Result result = shell.run((Object[]) command.split(" ", -1)).exitedWith(exit);
    return result.out() + result.err();
  }
}
