package dev.reprise.runtime;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Format;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.connect.source.SeenFiles;
import dev.reprise.store.manifest.Position;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A position in a file means nothing once the file has been rewritten. */
class ChangedInputTest {
  record Line(int n) {}

  private static final PipelineDefinition COPY =
      pipeline -> pipeline.read("in", Line.class).untimed().writeTo("out");

  @TempDir Path in;

  /** Lines of one length, so that any position is the start of one. */
  private static List<String> lines(int first, int count) {
    return IntStream.range(first, first + count).mapToObj("{\"n\":%d}"::formatted).toList();
  }

  private static void commitAtLeast(int lines, LocalPipeline run) throws Exception {
    while (run.committed.getOrDefault("out", List.of()).size() < lines) {
      Thread.sleep(5);
      run.commit();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5, 10, 15})
  void aFollowedFileThatIsRotatedStopsItsTaskInEachAttempt(int newLines) throws Exception {
    Path file = Files.write(in.resolve("log"), lines(100, 10));
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(1)) {
      commitAtLeast(10, run);
      Files.write(file, lines(200, newLines));

      assertThat(run.await(Report.Failed.class).exception())
          .contains("log in " + in + " has changed at or before line 10");
      assertThat(run.start(2).await(Report.Failed.class).exception()).contains("has changed");

      Files.write(file, lines(100, 12));
      commitAtLeast(12, run.start(1));
      assertThat(run.committed.get("out")).isEqualTo(lines(100, 12));
    }
  }

  @Test
  void aBoundedFileThatIsReplacedIsNotResumedInTheMiddle() throws Exception {
    Path file = Files.write(in.resolve("day"), lines(10_000, 10_000));
    try (var run = new LocalPipeline(COPY, in + "?rate=100").start(1)) {
      commitAtLeast(1, run);
      Files.write(file, lines(30_000, 10_000));

      assertThat(run.start(1).await(Report.Failed.class).exception()).contains("has changed");
    }
  }

  @ParameterizedTest
  @CsvSource({"?rate=100,9000", "?follow=true,600"})
  void anEditFarBackThatKeepsTheLengthIsNoticed(String options, int count) throws Exception {
    Path file = Files.write(in.resolve("day"), lines(1_000, count));
    try (var run = new LocalPipeline(COPY, in + options).start(1)) {
      commitAtLeast(100, run);
      try (var edit = FileChannel.open(file, WRITE)) {
        edit.write(ByteBuffer.wrap(new byte[] {'9'}), 5);
      }
      run.input = run.input.replace("?rate=100", "");

      assertThat(run.start(1).await(Report.Failed.class).exception()).contains("has changed");
    }
  }

  @ParameterizedTest
  @CsvSource({"true,34", "false,34", "true,''", "false,''"})
  void aLineThatWasHalfWrittenAtSubmissionIsReadWhole(boolean csv, String rest) throws Exception {
    PipelineDefinition numbers =
        pipeline ->
            (csv
                    ? pipeline.read("in", Line.class, Format.csv()).untimed()
                    : pipeline.read("in", Integer.class).untimed().map(Line.class, Line::new))
                .writeTo("out");
    Path file = Files.writeString(in.resolve("day"), (csv ? "n\n" : "") + "11\n12");
    try (var run = new LocalPipeline(numbers, in.toString())) {
      run.oncePlanned = () -> Files.writeString(file, rest + "\n5\n", APPEND);
      run.start(1).finish();
      assertThat(run.committed.get("out"))
          .containsExactly(
              lines(11, 1).getFirst(), lines(Integer.parseInt("12" + rest), 1).getFirst());
    }
  }

  @Test
  void filesThatAppearLaterAreReadOnceThroughRestartsAndRescales() throws Exception {
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(3)) {
      run.commit();
      for (int file = 0; file < 4; file++) {
        Files.write(in.resolve("hour-" + (9 - file)), lines(100 + 10 * file, 10));
        commitAtLeast(10 + 10 * file, file == 0 ? run : run.start(file));
      }
      run.start(2).commit();
      assertThat(run.committed.get("out")).isEqualTo(lines(100, 40));
    }
  }

  @Test
  void aFollowedFileMayBeDeletedOnlyOnceItHasBeenRead() throws Exception {
    Path file = Files.write(in.resolve("log"), lines(100, 10));
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(1)) {
      commitAtLeast(10, run);
      Files.delete(file);
      while (!run.snapshots.getFirst().positions().isEmpty()) {
        run.commit();
      }
      Files.writeString(file, "{\"n\":110}\n{\"n\":1");
      commitAtLeast(11, run);
      assertThat(run.committed.get("out")).isEqualTo(lines(100, 11));

      Files.delete(file);
      assertThat(run.await(Report.Failed.class).exception()).contains("deleted before all of it");
    }
  }

  @Test
  void aFollowedFileThatIsRenamedIsNotReadTwice() throws Exception {
    Path file = Files.write(in.resolve("day.tmp"), lines(100, 10));
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(2)) {
      commitAtLeast(10, run);
      Files.move(file, in.resolve("day.jsonl"));

      assertThat(run.await(Report.Failed.class).exception()).contains("renamed day.jsonl");
      assertThat(run.start(1).await(Report.Failed.class).exception()).contains("renamed");
    }
  }

  @Test
  void norIsOneThatGrewAndTookQuiteAnotherName() throws Exception {
    Path file = Files.write(in.resolve("current"), lines(100, 10));
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(1)) {
      commitAtLeast(10, run);
      Path hidden = Files.move(file, in.resolve(".moving"));
      Files.write(hidden, lines(110, 1), APPEND);
      Files.move(hidden, in.resolve("monday"));

      assertThat(run.start(1).await(Report.Failed.class).exception()).contains("renamed monday");
    }
  }

  @Test
  void aFollowedLineIsReadOnceItIsWhole() throws Exception {
    Path file = Files.writeString(in.resolve("log"), "{\"n\":100}\n{\"n\":1");
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(1)) {
      commitAtLeast(1, run);
      Files.writeString(file, "01}\n", APPEND);
      commitAtLeast(2, run.start(1));
      assertThat(run.committed.get("out")).isEqualTo(lines(100, 2));
    }
  }

  @Test
  void aFileThatCameAndWentSinceTheLastCommitStopsTheNextAttempt() throws Exception {
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(1)) {
      run.commit();
      Path file = Files.write(in.resolve("drop"), lines(100, 10));
      readUncommitted(10, 0, run);
      Files.delete(file);

      for (int parallelism : new int[] {1, 3}) {
        assertThat(run.start(parallelism).await(Report.Failed.class).exception())
            .contains("drop in " + in + " was deleted", "lost=drop");
      }
      Files.write(file, lines(200, 10));
      assertThat(run.start(1).await(Report.Failed.class).exception()).contains("replaced");

      Files.write(file, lines(100, 10));
      commitAtLeast(10, run.start(2));
      Files.delete(file);
      run.start(1).commit();
      assertThat(run.committed.get("out")).isEqualTo(lines(100, 10));
    }
  }

  @Test
  void soDoesOneThatGrewAndWentUntilItIsGivenUp() throws Exception {
    Path file = Files.write(Files.createDirectory(in.resolve("a")).resolve("log"), lines(100, 10));
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(1)) {
      commitAtLeast(10, run);
      long committedBytes = Files.size(file);
      Files.write(file, lines(110, 5), APPEND);
      readUncommitted(15, committedBytes, run);
      Files.delete(file);

      assertThat(run.start(1).await(Report.Failed.class).exception()).contains("lost=a%2Flog");

      Files.write(in.resolve("next"), lines(110, 1));
      run.input += "&lost=a%2Flog";
      commitAtLeast(11, run.start(1));
      assertThat(run.committed.get("out")).isEqualTo(lines(100, 11));
    }
  }

  @Test
  void theRestartThatAMissingFileCausesDoesNotForgetIt() throws Exception {
    try (var run = new LocalPipeline(COPY, in + "?follow=true&rate=20").start(1)) {
      run.commit();
      Path file = Files.write(in.resolve("drop"), lines(1_000, 1_000));
      run.until("events", () -> run.gauge().events() > 0);
      Files.delete(file);

      assertThat(run.await(Report.Failed.class).exception()).contains("was deleted");
      assertThat(run.start(1).await(Report.Failed.class).exception()).contains("was deleted");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderThatIsAwayHoldsItsFilesUntilItIsBack(boolean leavesAnEmptyOne) throws Exception {
    Path folder = Files.createDirectory(in.resolve("mount"));
    Files.write(folder.resolve("log"), lines(100, 10));
    try (var run = new LocalPipeline(COPY, folder + "?follow=true").start(1)) {
      commitAtLeast(10, run);
      Path away = Files.move(folder, in.resolve("away"));
      if (leavesAnEmptyOne) {
        Files.createDirectory(folder);
      }
      while (run.gauge().held() == null) {
        run.commit();
      }
      run.commit();
      assertThat(run.snapshots.getFirst().positions()).singleElement().matches(at -> !at.idle());
      Files.write(away.resolve("log"), lines(110, 1), APPEND);
      Files.move(away, folder, ATOMIC_MOVE);
      commitAtLeast(11, run);
      assertThat(run.committed.get("out")).isEqualTo(lines(100, 11));
    }
  }

  @Test
  void filesThatComeBackAreReadOnThroughRestartsAndRescales() throws Exception {
    for (int file = 0; file < 600; file++) {
      Files.write(in.resolve("f" + file), lines(1_000 + file, 1));
    }
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(1)) {
      commitAtLeast(600, run);
      for (int file = 0; file < 600; file++) {
        Files.move(in.resolve("f" + file), in.resolve("_f" + file));
      }
      commitUntilForgotten(run);
      run.start(3).commit();
      Files.write(in.resolve("_f7"), lines(1_600, 1), APPEND);
      for (int file = 0; file < 600; file++) {
        Files.move(in.resolve("_f" + file), in.resolve("f" + file));
      }
      while (positions(run).size() < 600) {
        run.commit();
      }
      commitAtLeast(601, run.start(2));
      assertThat(run.committed.get("out")).containsExactlyInAnyOrderElementsOf(lines(1_000, 601));
      assertThat(positions(run).stream().mapToLong(Position::lines).sum()).isEqualTo(601);
    }
  }

  @Test
  void aFileThatIsWrittenAgainWithTheSameBytesWaitsForAnotherName() throws Exception {
    Path file = Files.write(in.resolve("drop"), lines(100, 10));
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(1)) {
      commitAtLeast(10, run);
      Files.delete(file);
      commitUntilForgotten(run);
      Path copy = Files.write(in.resolve("_drop"), lines(100, 10));
      Files.setLastModifiedTime(copy, FileTime.from(Instant.now().plusSeconds(1)));
      Files.move(copy, file);
      while (run.gauge().held() == null) {
        run.commit();
      }
      assertThat(run.gauge().held()).contains("drop in " + in, "reprise answer");
      assertThat(run.committed.get("out")).hasSize(10);
      Files.move(file, in.resolve("again"));
      commitAtLeast(20, run);
      assertThat(run.gauge().held()).isNull();
    }
  }

  @Test
  void onlyNewFilesPushDeletedOnesOutOfTheSnapshots() throws Exception {
    try (var run = new LocalPipeline(COPY, in + "?follow=true").start(1)) {
      for (int round = 0; round < 2; round++) {
        for (int file = 0; file < 600; file++) {
          Files.write(in.resolve(round + "-" + file), lines(1_000 * round + file + 1_000, 1));
        }
        commitAtLeast(600 * (round + 1), run);
        for (int file = 0; file < 600 && round == 0; file++) {
          Files.delete(in.resolve("0-" + file));
        }
        while (positions(run).size() > 600 * round) {
          run.commit();
        }
        assertThat(run.snapshots.getFirst().deleted())
            .filteredOn(file -> !file.standsForForgotten())
            .hasSize(round == 0 ? 600 : 500);
      }
    }
  }

  private static List<Position> positions(LocalPipeline run) {
    return run.snapshots.stream().flatMap(task -> task.positions().stream()).toList();
  }

  private static void commitUntilForgotten(LocalPipeline run) throws Exception {
    while (!positions(run).isEmpty()) {
      run.commit();
    }
  }

  /** Waits until the attempt has read so many lines, and has noted a place past the commit. */
  private void readUncommitted(int lines, long committedBytes, LocalPipeline run) throws Exception {
    run.until("events", () -> run.gauge().events() >= lines);
    while (SeenFiles.since(run.store, "test", 0, 0, "in", in.toString()).stream()
        .noneMatch(it -> it.offset() > committedBytes)) {
      Thread.sleep(5);
    }
  }
}
