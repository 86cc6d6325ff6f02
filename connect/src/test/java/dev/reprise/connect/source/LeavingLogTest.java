package dev.reprise.connect.source;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log gets lines, and leaves the folder before any task has looked. */
class LeavingLogTest {
  @TempDir Path in;
  @TempDir Path elsewhere;

  private Followers follow(String repeats) throws IOException {
    Files.writeString(in.resolve("app.log"), "1\n");
    return new Followers(in + "?follow=true&files=*.log&repeats=" + repeats)
        .start(1)
        .readAll()
        .commit();
  }

  private void appendAndRemove(String name, String lines, String how) throws IOException {
    Path log = Files.writeString(in.resolve(name), lines, APPEND);
    if (how.equals("moved")) {
      Files.move(log, elsewhere.resolve(name));
      return;
    } else if (how.equals("compressed")) {
      Path archive = in.resolve("app.log.2.gz");
      try (var out = new GZIPOutputStream(Files.newOutputStream(archive))) {
        Files.copy(log, out);
      }
      Files.setLastModifiedTime(archive, Files.getLastModifiedTime(log));
    }
    FileClock.deleteOnceOlder(log);
  }

  private static Followers settle(Followers run) throws IOException {
    return run.readAll().commit().readAll().commit().readAll().commit();
  }

  @ParameterizedTest
  @CsvSource({
    "ask, deleted",
    "ask, moved",
    "ask, compressed",
    "rotated, deleted",
    "rotated, moved",
    "rotated, compressed"
  })
  void itIsReadToItsEndAndTheNextOfItsNameIsNew(String repeats, String how) throws IOException {
    try (var run = follow(repeats)) {
      appendAndRemove("app.log", "2\n3\n", how);
      run.commit();
      Files.writeString(in.resolve("app.log"), "4\n");
      assertThat(settle(run).committed).containsExactly("1", "2", "3", "4");
      assertThat(settle(run.start(2)).committed).containsExactly("1", "2", "3", "4");
      assertThat(run.problem()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"deleted", "compressed"})
  void soIsOneThatWasRotatedAndReadToItsEnd(String how) throws IOException {
    try (var run = follow("rotated")) {
      Files.move(in.resolve("app.log"), in.resolve("app.log.1"));
      settle(run);
      appendAndRemove("app.log.1", "2\n", how);
      assertThat(settle(run).committed).containsExactly("1", "2");
      assertThat(settle(run.start(2)).problem()).isEmpty();
    }
  }

  @Test
  void oneThatComesBackIsReadOnFromThere() throws IOException {
    try (var run = follow("ask")) {
      appendAndRemove("app.log", "2\n", "moved");
      settle(run);
      Files.move(elsewhere.resolve("app.log"), in.resolve("app.log"));
      Files.writeString(in.resolve("app.log"), "3\n", APPEND);
      assertThat(settle(run).committed).containsExactly("1", "2", "3");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRestartBeforeThoseLinesAreCommittedStopsTheInput(boolean wereRead) throws IOException {
    try (var run = follow("rotated")) {
      appendAndRemove("app.log", "2\n", "deleted");
      var _ = wereRead ? run.readAll() : run.commit();
      assertThatThrownBy(run.start(2)::readAll).hasMessageContainingAll("was deleted", "lost=");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"unseen", "listed", "read", "read from the archive"})
  void afterARestartTheyAreReadFromItsArchive(String state) throws IOException {
    try (var run = follow("rotated")) {
      Files.writeString(in.resolve("app.log"), "2\n", APPEND);
      switch (state) {
        case "listed" -> run.commit();
        case "read" -> run.readAll();
        default -> run.close();
      }
      appendAndRemove("app.log", "3\n", "compressed");
      Files.writeString(in.resolve("app.log"), "4\n");
      if (state.endsWith("archive")) {
        run.start(1).readAll().readAll();
      }
      assertThat(settle(run.start(2)).committed).containsExactly("1", "2", "3", "4");
      assertThat(settle(run.start(1)).problem()).isEmpty();
    }
  }

  @Test
  void oneThatWentWhileNoTaskRanIsNamedUntilItIsGivenUp() throws IOException {
    try (var run = follow("rotated")) {
      run.close();
      appendAndRemove("app.log", "2\n", "deleted");
      assertThat(settle(run.start(1)).problem()).contains("app.log", "while no task ran");
      assertThat(settle(run.start(3)).problem()).contains("lost=app.log");
      String url = run.url;
      run.url += "&lost=app.log";
      assertThat(settle(run.start(2)).problem()).isEmpty();
      run.url = url;
      assertThat(settle(run.start(1)).problem()).isEmpty();
    }
  }

  @Test
  void anotherThatGoesWhileItWaitsForTheNameStopsTheInput() throws IOException {
    try (var run = follow("rotated")) {
      appendAndRemove("app.log", "2\n", "deleted");
      Files.writeString(in.resolve("app.log"), "3\n");
      run.commit();
      Files.delete(in.resolve("app.log"));
      assertThatThrownBy(run::commit).hasMessageContaining("was deleted again");
    }
  }

  /** The first log has a backlog and an archive, and a task has listed the next. */
  private Followers followOneThatWaits() throws IOException {
    var run = follow("rotated");
    appendAndRemove("app.log", "2\n", "compressed");
    Files.writeString(in.resolve("app.log"), "3\n");
    return run.commit().commit();
  }

  @ParameterizedTest
  @CsvSource({"deleted, true", "deleted, false", "truncated, true", "truncated, false"})
  void thatStopLastsUntilItsLinesAreGivenUp(String how, boolean whileTasksRun) throws IOException {
    try (var run = followOneThatWaits()) {
      if (how.equals("deleted")) {
        FileClock.deleteOnceOlder(in.resolve("app.log"));
      }
      Files.writeString(in.resolve("app.log"), "4\n");
      if (whileTasksRun) {
        assertThatThrownBy(run::commit).hasMessageContainingAll("app.log", "lost=");
      }
      assertThatThrownBy(run.start(2)::readAll).hasMessageContaining("lost=%2Frotated");
      String stop = catchThrowable(run.start(1)::readAll).getMessage();
      String url = run.url;
      run.url += "&" + stop.substring(stop.lastIndexOf("lost=")).split(" ", 2)[0];
      assertThat(settle(run.start(2)).committed).containsExactly("1", "2", "4");
      run.url = url;
      assertThat(settle(run.start(1)).problem()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatIsRotatedWhileItWaitsIsRead(boolean whileTasksRun) throws IOException {
    try (var run = followOneThatWaits()) {
      Files.move(in.resolve("app.log"), in.resolve("app.log.1"));
      Files.writeString(in.resolve("app.log"), "4\n");
      (whileTasksRun ? run : run.start(2)).commit();
      Files.delete(in.resolve("app.log.1"));
      assertThat(settle(run).committed).containsExactlyInAnyOrder("1", "2", "3", "4");
      assertThat(settle(run.start(3)).committed).hasSize(4);
      assertThat(run.problem()).isEmpty();
    }
  }

  @Test
  void oneThatHasWaitedMayGoOnceItHasBeenRead() throws IOException {
    try (var run = followOneThatWaits()) {
      settle(run);
      Files.delete(in.resolve("app.log"));
      settle(run);
      Files.writeString(in.resolve("app.log"), "4\n");
      settle(run);
      assertThat(settle(run.start(2)).committed).containsExactly("1", "2", "3", "4");
      assertThat(run.problem()).isEmpty();
    }
  }

  @Test
  void aLogWithABacklogIsReadOnInItsCopyOnAnotherDisk() throws IOException {
    try (var run = follow("rotated")) {
      Path log = Files.writeString(in.resolve("app.log"), "2\n", APPEND);
      run.commit();
      Path copy = Files.createDirectory(elsewhere.resolve("new"));
      Files.copy(log, copy.resolve("app.log"));
      Files.setLastModifiedTime(copy.resolve("app.log"), Files.getLastModifiedTime(log));
      Files.move(in, elsewhere.resolve("old"));
      Files.move(copy, in);
      run.commit();
      Files.writeString(log, "3\n", APPEND);
      assertThat(settle(run).committed).containsExactly("1", "2", "3");
      assertThat(run.problem()).isEmpty();
    }
  }
}
