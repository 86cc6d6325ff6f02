package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.reprise.api.connect.Source;
import dev.reprise.connect.Connectors;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.compressors.xz.XZCompressorOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A log gets a name that is not input, another takes its name, and its writer adds a line. */
class RotatedLogTest {
  @TempDir Path in;

  /** Later than the times that the file system gives. */
  private long clock = System.currentTimeMillis() + 3_600_000;

  private Followers follow(String lines, String repeats) throws IOException {
    Files.createDirectory(in.resolve("_old"));
    Files.writeString(in.resolve("app.log"), lines);
    var run = new Followers(in + "?follow=true&files=*.log&repeats=" + repeats);
    run.deletedFilesLast = false; // So only archives have unread lines. See LeavingLogTest.
    return run.start(1).readAll().commit();
  }

  private void rotate(String to, String newLines) throws IOException {
    Files.move(in.resolve("app.log"), in.resolve(to));
    Files.writeString(in.resolve("app.log"), newLines);
  }

  private void swap(String away, String back) throws IOException {
    Files.move(in.resolve("app.log"), in.resolve(away));
    Files.move(in.resolve(back), in.resolve("app.log"));
  }

  @ParameterizedTest
  @CsvSource({"app.log.1, false", "app.log.1, true", "_old/app.log, true"})
  void itIsReadOnWhereverItIsAndWhenItIsRenamedBack(String old, boolean restarts)
      throws IOException {
    try (var run = follow("1\n2\n", "rotated")) {
      rotate(old, "4\n");
      run.readAll().commit();
      Files.writeString(in.resolve(old), "3\n", APPEND);
      (restarts ? run.start(2) : run).readAll().commit();
      assertThat(run.committed).containsExactly("1", "2", "4", "3");
      assertThat(run.snapshots).flatMap(TaskSnapshot::positions).hasSize(1);

      swap("app.log.2", old);
      Files.writeString(in.resolve("app.log"), "5\n", APPEND);
      run.readAll();
      (restarts ? run.start(1) : run).readAll().commit();
      Files.writeString(in.resolve("app.log.2"), "6\n", APPEND);
      run.commit();
      swap(old, "app.log.2");
      assertThat(run.readAll().commit().problem()).isNullOrEmpty();
      assertThat(run.committed).containsExactly("1", "2", "4", "3", "5", "6");
    }
  }

  @Test
  void ifItWasNotDeclaredItIsNamedUntilItIs() throws IOException {
    try (var run = follow("", "new")) {
      rotate("app.log.1", "2\n");
      run.readAll().commit();
      rotate("app.log.2", "3\n");
      run.readAll().commit();
      Files.writeString(in.resolve("app.log.1"), "1\n", APPEND);
      assertThat(run.start(1).readAll().commit().problem())
          .contains("app.log.1", "has grown", "repeats=rotated");
      run.url = run.url.replace("=new", "=rotated");
      assertThat(run.start(2).readAll().commit().committed).containsExactly("2", "3", "1");
      assertThat(run.problem()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void itMayNotBeDeletedBeforeItsLateLinesAreCommitted(boolean wereRead) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      rotate("app.log.1", "");
      run.commit();
      Path old = Files.writeString(in.resolve("app.log.1"), "2\n", APPEND);
      if (wereRead) {
        run.readAll().readAll();
      } else {
        run.commit();
      }
      Files.delete(old);
      String stop = catchThrowable(run.start(2)::readAll).getMessage();
      assertThat(stop).contains("app.log", "was deleted");
      run.url += "&" + stop.replaceFirst(".*(lost=\\S+).*", "$1");
      assertThat(run.start(1).readAll().commit().committed).containsExactly("1");
    }
  }

  @ParameterizedTest
  @CsvSource({"'', true", "_old/, true", "'', false"})
  void oneThatNoTaskSawStopsTheInput(String archive, boolean wanted) throws IOException {
    Files.writeString(in.resolve("app.log.7"), "older than the input\n");
    try (var run = follow("1\n", "rotated")) {
      FileClock.deleteOnceOlder(Files.createFile(in.resolve(".tick")));
      rotate(archive + "app.log.2", "2\n");
      Files.writeString(in.resolve("app.log.lock"), "no log\n");
      rotate(archive + "app.log.1", "3\n");
      assertThatThrownBy(run::readAll).hasMessageContaining("app.log.1");
      assertThatThrownBy(run.start(2)::readAll).hasMessageContaining("lost=");
      if (wanted) {
        Files.move(in.resolve(archive + "app.log.1"), in.resolve("missed.log"));
      } else {
        run.url += "&lost=app.log.1";
      }
      assertThat(run.start(1).readAll().commit().committed)
          .containsExactlyInAnyOrderElementsOf(wanted ? List.of("1", "2", "3") : List.of("1", "3"));
    }
  }

  private Path write(String name, String lines) throws IOException {
    Path file = Files.writeString(in.resolve(name), lines, CREATE, APPEND);
    clock += 1_000;
    return Files.setLastModifiedTime(file, FileTime.fromMillis(clock));
  }

  /** As logrotate does, it keeps the file's time. */
  private Path compress(String name, String archive) throws IOException {
    Path file = in.resolve(name);
    try (var out = new GZIPOutputStream(Files.newOutputStream(in.resolve(archive)))) {
      Files.copy(file, out);
    }
    Files.setLastModifiedTime(in.resolve(archive), Files.getLastModifiedTime(file));
    FileClock.deleteOnceOlder(file);
    return in.resolve(archive);
  }

  @ParameterizedTest
  @ValueSource(strings = {"app.log.1.gz", "app.log-20270109.gz", "old/app.log.1.gz", "app.log.gz"})
  void linesThatWereCompressedUnreadAreReadFromTheArchive(String archive) throws IOException {
    Files.createDirectory(in.resolve("old"));
    try (var run = follow("1\n", "rotated")) {
      write("app.log", "2\n");
      compress("app.log", archive);
      Files.writeString(in.resolve("app.log"), "3\n");
      run.commit().readAll().commit();
      assertThat(run.start(3).readAll().commit().committed).containsExactly("1", "2", "3");
      assertThat(run.problem()).isEmpty();
    }
  }

  @Test
  void lateLinesThatWereCompressedUnreadStopTheInput() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      rotate("app.log.1", "3\n");
      run.readAll().commit();
      write("app.log.1", "2\n");
      compress("app.log.1", "app.log.2.gz");
      assertThatThrownBy(run::commit).hasMessageContainingAll("app.log.2.gz", "first 2 bytes");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"app.log", "new.log"})
  void oneThatNoTaskSawStopsTheInputThoughNoLogBeforeItIsThere(String log) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      FileClock.deleteOnceOlder(in.resolve("app.log"));
      Path unseen = write(log + ".1", "2\n");
      write(log, "3\n");
      assertThatThrownBy(run.start(2)::readAll).hasMessageContaining(log + ".1");
      Files.move(unseen, in.resolve("missed.log"));
      assertThat(run.start(1).readAll().commit().committed)
          .containsExactlyInAnyOrder("1", "2", "3");
    }
  }

  @Test
  void archivesAndCopiesThatHaveNothingUnreadStopNothing() throws IOException {
    write("app.log.1", "older than the input\n");
    try (var run = follow("1\n", "rotated")) {
      compress("app.log.1", "app.log.3.gz");
      run.start(2).readAll().commit();

      write("app.log", "2\n");
      run.readAll().commit();
      write("app.log.20270109", "1\n");
      write("app.log.lock", "no log\n");
      write("app.log-errors.1", "another log's\n");
      run.readAll().commit();

      Files.setLastModifiedTime(compress("app.log", "app.log.2.gz"), FileTime.fromMillis(++clock));
      write("app.log", "3\n");
      run.readAll().commit();

      rotate("app.log.1", "4\n");
      write("app.log.1.gz", "half written");
      run.readAll().commit();
      Files.setLastModifiedTime(
          compress("app.log.1", "app.log.1.gz"), FileTime.fromMillis(++clock));
      run.readAll().commit();
      assertThat(run.start(3).readAll().commit().committed).containsExactly("1", "2", "3", "4");
    }
  }

  private void stopsUntilGivenUp(Followers run, String... archives) throws IOException {
    assertThatThrownBy(run::commit).hasMessageContaining(archives[0]);
    String stop = catchThrowable(run.start(2)::readAll).getMessage();
    String lost = stop.replaceFirst(".*lost=(\\S+).*", "$1");
    assertThat(lost).isEqualTo(FolderSource.asOption(List.of(archives)));

    String url = run.url;
    run.url += "&lost=" + lost;
    run.start(1).readAll().commit().url = url;
    run.start(3).readAll().commit();
  }

  private void spoil(Path archive, String how) throws IOException {
    FileTime time = Files.getLastModifiedTime(archive);
    byte[] bytes = Files.readAllBytes(archive);
    switch (how) {
      case "cut" -> bytes = Arrays.copyOf(bytes, bytes.length - 9);
      case "emptied" -> bytes = new byte[0];
      case "flipped" -> bytes[10] ^= 0x10;
      case "zeroed" -> Arrays.fill(bytes, (byte) 0);
      default -> assertThat(how).isEqualTo("sound");
    }
    Files.setLastModifiedTime(Files.write(archive, bytes), time);
  }

  @ParameterizedTest
  @CsvSource({
    "app.log.1.gz, cut",
    "app.log.1.gz, emptied",
    "app.log.1.gz, zeroed",
    "_old/app.log.1.gz, cut",
    "_old/yesterday, sound",
    "_old/yesterday, cut",
    "previous.gz, flipped",
    ".previous, sound"
  })
  void unreadLinesStopTheInputWhateverBecameOfTheirArchive(String archive, String state)
      throws IOException {
    try (var run = follow("1\n", "rotated")) {
      write("app.log", "2\n");
      spoil(compress("app.log", archive), state);
      Files.writeString(in.resolve("app.log"), "3\n");
      stopsUntilGivenUp(run, archive);
      assertThat(run.committed).containsExactly("1", "3");
    }
  }

  @ParameterizedTest
  @CsvSource({"'1\n', _old/app.log", "'1\n', app.log.1"})
  void soDoThoseOfALogThatWasRotated(String read, String name) throws IOException {
    try (var run = follow(read, "rotated")) {
      if (!name.equals("app.log")) {
        rotate(name, "");
        run.readAll().commit();
      }
      write(name, "2\n");
      compress(name, "_old/previous");
      stopsUntilGivenUp(run, "_old/previous");
    }
  }

  @Test
  void soDoThoseOfAPlainCopy() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      Files.copy(write("app.log", "2\n"), in.resolve("_old/previous"));
      FileClock.deleteOnceOlder(in.resolve("app.log"));
      stopsUntilGivenUp(run, "_old/previous");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soDoThoseOfALogWhoseLastKnownTimeAnotherFileHas(boolean isBackup) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      FileTime seen = Files.getLastModifiedTime(in.resolve("app.log"));
      Files.setLastModifiedTime(write("_old/other", isBackup ? "1\n" : "\0"), seen);
      write("app.log", "2\n");
      compress("app.log", "_old/previous");
      stopsUntilGivenUp(run, "_old/previous");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "_old/other, '1\n', true, _old/previous.gz",
    "_old/other, '1\n', false, _old/previous.gz",
    "_old/other, binary, true, _old/previous.gz"
  })
  void soDoThoseOfADamagedArchiveBesideAFileThatPassesForTheLogs(
      String other, String content, boolean keepsTime, String archive) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      Path standIn = write(other, content.equals("1\n") ? content : "\0");
      if (keepsTime) {
        Files.setLastModifiedTime(standIn, Files.getLastModifiedTime(in.resolve("app.log")));
      }
      write("app.log", "2\n");
      spoil(compress("app.log", archive), "zeroed");
      stopsUntilGivenUp(run, archive);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anArchiveByXzIsJudgedByItsLines(boolean isTheLogs) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      Path archive = write("_old/previous.xz", "");
      try (var out = new XZCompressorOutputStream(Files.newOutputStream(archive))) {
        out.write((isTheLogs ? "1\n2\n" : "another log's\n").getBytes(UTF_8));
      }
      Files.setLastModifiedTime(archive, FileTime.fromMillis(clock));
      FileClock.deleteOnceOlder(in.resolve("app.log"));
      if (isTheLogs) {
        assertThatThrownBy(run::commit).hasMessageContainingAll("previous.xz", "first 2 bytes");
      } else {
        assertThat(run.commit().commit().problem()).startsWith("_old/previous.xz ");
      }
    }
  }

  @Test
  void soDoThoseThatLeftTheLogsTimeAsItWas() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      FileTime seen = Files.getLastModifiedTime(in.resolve("app.log"));
      Files.setLastModifiedTime(write("app.log", "2\n"), seen);
      compress("app.log", "previous.gz");
      stopsUntilGivenUp(run, "previous.gz");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "app.log.2.gz, app.log.1.gz, cut",
    "app.log.2.gz, app.log.1.gz, zeroed",
    "app.log.2.gz, _old/app.log.1.gz, sound"
  })
  void soDoThoseOfALogThatNoTaskSaw(String first, String second, String state) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      compress("app.log", first);
      write("app.log", "2\n");
      spoil(compress("app.log", second), state);
      write("app.log", "3\n");
      stopsUntilGivenUp(run, second);
      assertThat(run.committed).containsExactly("1", "3");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"sound", "cut", "zeroed"})
  void anArchiveThatKeptTheTimeAtWhichItsLogWasReadStopsNothing(String state) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      spoil(compress("app.log", "_old/previous.gz"), state);
      write("app.log", "2\n");
      assertThat(run.start(2).readAll().commit().committed).containsExactly("1", "2");
    }
  }

  @Test
  void neitherDoesThatOfAnotherTasksLog() throws IOException {
    write("b.log", "2\n");
    try (var run = follow("1\n", "rotated")) {
      run.start(2);
      assertThat(run.readAll().commit().tasks).allMatch(it -> it.partitions().size() == 1);
      spoil(compress("b.log", "b.log.1.xz"), "zeroed");
      FileClock.deleteOnceOlder(in.resolve("app.log"));
      write("app.log", "3\n");
      assertThat(run.readAll().commit().questions()).containsOnlyKeys("app.log");
      assertThat(run.answer("app.log", true).readAll().commit().committed)
          .containsExactlyInAnyOrder("1", "2", "3");
      assertThat(run.problem()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherProgramsFilesStopNothingAsAnOldLogIsDeleted(boolean restarts) throws IOException {
    write("wtmp", "\0");
    FileClock.deleteOnceOlder(Files.createFile(in.resolve(".tick")));
    Files.setLastModifiedTime(
        Files.writeString(in.resolve("errors.2.xz"), "\0"), FileTime.fromMillis(1));
    try (var run = follow("1\n", "rotated")) {
      rotate("app.log.1", "2\n");
      run.readAll().commit();
      FileClock.deleteOnceOlder(in.resolve("app.log.1"));
      write("wtmp", "\0");
      write("errors", "another log's\n");
      compress("errors", "errors.1.gz");
      write("logrotate.state", "no log\n");
      write("_old/app.log", "yet to be delivered\n");
      rotate("app.log.1", "3\n");
      (restarts ? run.start(2) : run).readAll().commit();
      assertThat(run.committed).containsExactly("1", "2", "3");
    }
  }

  @ParameterizedTest
  @CsvSource({"b.log.gz, false", "b.log.gz, true", "_old/b.log.1.gz, true", "b.log-2027.gz, false"})
  void oneThatNoTaskSawStopsTheInputThoughItsNameIsNew(String archive, boolean noLogIsLeft)
      throws IOException {
    try (var run = follow("1\n", "rotated")) {
      if (noLogIsLeft) {
        compress("app.log", "app.log.gz");
        run.commit().start(1);
      }
      write("b.log", "2\n");
      compress("b.log", archive);
      stopsUntilGivenUp(run, archive);
      assertThat(run.problem()).isEmpty();
    }
  }

  private void isNamedUntilGivenUp(Followers run, String name) throws IOException {
    assertThat(run.commit().problem()).startsWith(name + " ").contains("lost=");
    assertThat(run.start(3).readAll().commit().commit().problem()).startsWith(name + " ");
    String url = run.url;
    run.url += "&lost=" + FolderSource.asOption(List.of(name));
    assertThat(run.start(2).readAll().commit().problem()).isEmpty();
    run.url = url;
    assertThat(run.start(1).readAll().commit().problem()).isEmpty();
  }

  @Test
  void archivesOfNoKnownLogAreNamedUntilAPatternSaysThatTheyAreOthers() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      write("b.log", "2\n");
      compress("b.log", "day-1");
      isNamedUntilGivenUp(run, "day-1");
      for (String archive : List.of("day-2", "day-3")) {
        write("b.log", "3\n");
        compress("b.log", archive);
      }
      assertThat(run.commit().problem()).contains("day-2", "1 more");
      run.url += "&others=day-*";
      assertThat(run.start(2).readAll().commit().problem()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"app.log", "_old/app.log"})
  void soIsThatOfALogThatWasSeenEmpty(String name) throws IOException {
    try (var run = follow("", "rotated")) {
      if (!name.equals("app.log")) {
        rotate(name, "");
        run.readAll().commit();
      }
      write(name, "2\n");
      compress(name, "_old/previous");
      isNamedUntilGivenUp(run, "_old/previous");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsAFileThatIsNotTextIfALogWentWithNoArchive(boolean hasBackup) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      if (hasBackup) {
        write("app.log.1", "1\n");
      }
      write("app.log", "2\n");
      spoil(compress("app.log", "previous"), "zeroed");
      isNamedUntilGivenUp(run, "previous");
    }
  }

  @Test
  void suchAFileIsNothingIfTheLogHasItsArchive() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      write("wtmp", "\0");
      compress("app.log", "app.log.1.gz");
      write("app.log", "2\n");
      assertThat(run.start(1).readAll().commit().committed).containsExactly("1", "2");
      assertThat(run.problem()).isEmpty();
    }
  }

  @Test
  void anUnseenLogIsNamedThoughItIsDatedBeforeTheInput() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      Files.setLastModifiedTime(write("b.log", "2\n"), FileTime.fromMillis(1_000));
      compress("b.log", "b.log.gz");
      stopsUntilGivenUp(run, "b.log.gz");
    }
  }

  @Test
  void orIsNamedLikeAnOlderFile() throws IOException {
    Files.writeString(in.resolve("day-1"), "older than the input\n");
    try (var run = follow("1\n", "rotated")) {
      write("b.log", "2\n");
      compress("b.log", "day-2.gz");
      isNamedUntilGivenUp(run, "day-2.gz");
    }
  }

  @Test
  void orGetsAnUnrelatedNameBetweenTwoListings() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      Files.move(write("b.log", "2\n"), in.resolve("previous"));
      isNamedUntilGivenUp(run, "previous");
    }
  }

  @Test
  void aLogExcusesOneArchive() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      compress("app.log", "app.log.2.gz");
      write("app.log", "1\n");
      compress("app.log", "app.log.1.gz");
      stopsUntilGivenUp(run, "app.log.1.gz");
    }
  }

  @Test
  void aStopSaysWhatWasReadOfEachArchive() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      write("app.log", "2\n");
      compress("app.log", "previous.gz");
      write("app.log", "3\n");
      compress("app.log", "app.log.1.gz");
      write("app.log", "4\n");
      assertThatThrownBy(run::commit)
          .message()
          .matches("app.log.1.gz [^;]*has read; previous.gz [^;]*first 2 bytes.*");
      FileClock.deleteOnceOlder(in.resolve("app.log.1.gz"));
      FileClock.deleteOnceOlder(in.resolve("previous.gz"));
      write("rest.log", "2\n3\n");
      assertThat(run.start(2).readAll().commit().committed)
          .containsExactlyInAnyOrder("1", "2", "3", "4");
    }
  }

  @Test
  void archivesAreSoughtThoughNoLogsWereDeclared() throws IOException {
    try (var run = follow("1\n", "ask")) {
      write("app.log", "2\n");
      compress("app.log", "app.log.1.gz");
      stopsUntilGivenUp(run, "app.log.1.gz");
      write("notes", "no log\n");
      write("b.log", "3\n");
      compress("b.log", "_old/b.log.gz");
      isNamedUntilGivenUp(run.start(1), "_old/b.log.gz");
    }
  }

  @ParameterizedTest
  @CsvSource({"ask, renamed, true, 113", "ask, renamed, false, 13", "rotated, edited, false, 13"})
  void aFileThatMayBeAnEditOfTheLastAsks(String repeats, String how, boolean isNew, String read)
      throws IOException {
    try (var run = follow("100\n", repeats)) {
      if (how.equals("renamed")) {
        rotate("app.log.1", "1\n3\n");
      } else {
        Files.move(write(".edit", "1\n3\n"), in.resolve("app.log"), ATOMIC_MOVE);
      }
      assertThat(run.readAll().commit().start(2).readAll().commit().questions())
          .containsOnlyKeys("app.log");
      run.answer("app.log", isNew).readAll().commit();
      assertThat(String.join("", run.committed).replace("00", "")).isEqualTo(read);
    }
  }

  @Test
  void declaringLogsAnswersForOneThatWasRotated() throws IOException {
    try (var run = follow("100\n", "ask")) {
      rotate("app.log.1", "1\n3\n");
      assertThat(run.readAll().commit().questions()).containsOnlyKeys("app.log");
      run.url = run.url.replace("=ask", "=rotated");
      write("app.log.1", "2\n");
      assertThat(run.start(2).readAll().commit().readAll().commit().committed)
          .containsExactlyInAnyOrder("100", "1", "2", "3");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLogThatIsCopiedAndTruncatedIsReadAnewUnlessItsCopyHasMore(boolean more) throws IOException {
    try (var run = follow("100\n", "rotated")) {
      write("app.log.1", more ? "100\n2\n" : "100\n");
      Files.writeString(in.resolve("app.log"), "3\n");
      if (more) {
        stopsUntilGivenUp(run, "app.log.1");
      }
      assertThat(run.readAll().commit().committed).containsExactly("100", "3");
      rotate("app.log.2", "");
      run.readAll().commit();
      write("app.log.2", "4\n");
      run.start(2).readAll().commit();
      compress("app.log.2", "app.log.2.gz");
      assertThat(run.readAll().commit().committed).containsExactly("100", "3", "4");
      assertThat(run.problem()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theArchiveOfABusyLogIsNamedWithWhatWasCommitted(boolean onlyListed) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      write("app.log", "2\n");
      var _ = onlyListed ? run.commit() : run.readAll();
      write("app.log", "3\n");
      compress("app.log", "previous.gz");
      write("app.log", "4\n");
      assertThatThrownBy(run.start(2)::readAll)
          .hasMessageContainingAll("previous.gz", "first 2 bytes", "lost=previous.gz,app.log ");
      write("rest.log", "2\n3\n");
      run.url += "&lost=previous.gz,app.log";
      assertThat(run.start(1).readAll().commit().committed)
          .containsExactlyInAnyOrder("1", "2", "3", "4");
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 1, false", "1, 1, false", "2, 3, false", "2, 1, true"})
  void soIsThatOfOneThatWasBeingReadOnAfterItsRotation(int readOn, int tasks, boolean hasBadLink)
      throws IOException {
    try (var run = follow("1\n", "rotated")) {
      write("app.log", "2\n3\n4\n");
      rotate("app.log.1", "5\n");
      var task = run.commit().tasks.getFirst();
      for (int partition : task.partitions()) {
        for (int line = 0; line < readOn; line++) {
          var _ = task.read(partition, 1);
        }
      }
      run.commit();
      compress("app.log.1", "app.log.1.gz");
      Path link = in.resolve("loop.log");
      if (hasBadLink) {
        Files.createSymbolicLink(link, link);
      }
      String stop = catchThrowable(run.start(tasks)::readAll).getMessage();
      assertThat(stop).contains("app.log.1.gz", "first %d bytes".formatted(2 + 2 * readOn));

      Files.deleteIfExists(link);
      stop = catchThrowable(run.start(tasks)::readAll).getMessage();
      write("rest.log", "2\n3\n4\n".substring(2 * readOn));
      Files.delete(in.resolve("app.log.1.gz"));
      run.url += "&" + stop.replaceFirst(".*(lost=\\S+).*", "$1");
      assertThat(run.start(2).readAll().commit().committed)
          .containsExactlyInAnyOrder("1", "2", "3", "4", "5");
      assertThat(run.problem()).isEmpty();
    }
  }

  @Test
  void itsRowsBehindAnOpenQuoteHoldTheWatermark() throws IOException {
    try (var run = follow("", "rotated")) {
      run.encoding = new Encoding.Csv(',', "n");
      write("app.log", "n\n1\n\"2\n3\n");
      run.start(1).readAll().commit();
      rotate("app.log.1", "");
      Followers.Task task = run.readAll().commit().tasks.getFirst();
      List<Source.Status> states = new ArrayList<>();
      for (int partition : task.partitions()) {
        states.add(task.read(partition, 10));
      }
      assertThat(states).containsExactlyInAnyOrder(Source.Status.WAITING, Source.Status.CAUGHT_UP);
    }
  }

  @Test
  void aLinkToALogInAnotherFolderIsRefused(@TempDir Path logs) throws IOException {
    Files.setPosixFilePermissions(logs, PosixFilePermissions.fromString("rwxr-x---"));
    Path log = Files.writeString(logs.resolve("app.log"), "1\n");
    Files.setPosixFilePermissions(log, PosixFilePermissions.fromString("rw-r-----"));
    Files.createSymbolicLink(in.resolve("app.log"), log);
    var connectors = new Connectors("p", Connectors.class.getClassLoader());
    try (var source = connectors.source("in", in + "?follow=true&repeats=rotated")) {
      assertThatThrownBy(source::plan).hasMessageContaining("is a link to a log");
    }
  }

  @Test
  void anInputThatRanWithoutAccountsPassesOverOnlyWhatIsOlderThanItsLastLine() throws IOException {
    write("app.log", "1\n");
    try (var run = new Followers(in + "?follow=true&files=*.log")) {
      run.level = 7;
      Files.setLastModifiedTime(write("a.log.1", "old\n"), FileTime.fromMillis(1_000));
      run.start(1).readAll().commit();
      write("b.log.1", "2\n");
      run.level = 8;
      assertThat(run.start(2).readAll().commit().problem())
          .startsWith("b.log.1 ")
          .doesNotContain(" more");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 8})
  void anArchiveThatWasNamedAtLevel7OutlastsLaterLines(int level) throws IOException {
    try (var run = new Followers(in + "?follow=true&files=*.log&repeats=rotated")) {
      run.level = 7;
      write("app.log", "1\n");
      run.start(1).readAll().commit();
      write("b.log", "2\n");
      compress("b.log", "day-1.gz");
      write("app.log", "3\n");
      run.readAll().commit().level = level;
      isNamedUntilGivenUp(run.start(1), "day-1.gz");
    }
  }

  @Test
  void anArchiveThatIsOlderThanTheLastLineIsOwedAtLevel7() throws IOException {
    try (var run = new Followers(in + "?follow=true&files=*.log&repeats=rotated")) {
      run.level = 7;
      write("app.log", "1\n");
      run.start(1).readAll().commit();
      write("b.log", "2\n");
      compress("b.log", "b.log.1.gz");
      Files.setLastModifiedTime(in.resolve("b.log.1.gz"), FileTime.fromMillis(5_000));
      stopsUntilGivenUp(run.start(1), "b.log.1.gz");
    }
  }

  @Test
  void theFirstLogOfAnInputIsOwedAtLevel7() throws IOException {
    try (var run = new Followers(in + "?follow=true&files=*.log&repeats=rotated")) {
      run.level = 7;
      run.start(1).readAll().commit();
      write("app.log", "1\n");
      compress("app.log", "app.log.1.gz");
      stopsUntilGivenUp(run, "app.log.1.gz");
    }
  }

  @Test
  void aLongerFileThatIsReadOnAtLevel7IsNamed() throws IOException {
    try (var run = new Followers(in + "?follow=true")) {
      run.level = 7;
      Path file = write("export", "1\n");
      run.start(1).readAll().commit();
      FileClock.deleteOnceOlder(file);
      run.commit();
      write("export", "1\n2\n");
      assertThat(run.readAll().commit().problem()).contains("export in", "read on from where");
    }
  }

  @Test
  void aBundleOfFilesThatWereReadIsOnlyNamedIfNoLogsWereDeclared() throws IOException {
    write("b.log", "2\n");
    try (var run = follow("1\n", "ask")) {
      write("_old/monday", "1\n2\n");
      compress("_old/monday", "_old/monday.gz");
      FileClock.deleteOnceOlder(in.resolve("app.log"));
      FileClock.deleteOnceOlder(in.resolve("b.log"));
      isNamedUntilGivenUp(run, "_old/monday.gz");
    }
  }

  @Test
  void aLogsTimeAndLengthDoNotExcuseTheArchiveOfAnother() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      FileTime time = Files.getLastModifiedTime(in.resolve("app.log"));
      Files.setLastModifiedTime(write("b.log", "2\n"), time);
      compress("b.log", "b.log.1.gz");
      FileClock.deleteOnceOlder(in.resolve("app.log"));
      stopsUntilGivenUp(run, "b.log.1.gz");
    }
  }

  @Test
  void anArchiveThatIsGivenUpAtAStopHidesNoLaterOne() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      write("app.log", "2\n");
      compress("app.log", "day-1");
      stopsUntilGivenUp(run, "day-1");
      write("b.log", "3\n");
      compress("b.log", "day-2");
      isNamedUntilGivenUp(run, "day-2");
    }
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, true", "3, true"})
  void aNoticeEndsOnceTheLogThatWasBeingArchivedGoes(int tasks, boolean keepsTime)
      throws IOException {
    try (var run = follow("", "rotated")) {
      run.start(tasks);
      for (String log : List.of("a.log", "b.log", "c.log")) {
        Files.copy(write(log, log + "\n"), in.resolve(".copy"));
        Path archive = compress(".copy", "_old/day-" + clock);
        Files.setLastModifiedTime(archive, FileTime.fromMillis(clock + 1));
        run.readAll().commit();
        if (keepsTime) {
          Files.setLastModifiedTime(archive, FileTime.fromMillis(clock));
        }
        FileClock.deleteOnceOlder(in.resolve(log));
        assertThat(run.commit().problem()).isEmpty();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s-20270109.log.gz", "_old/%s.gz", "_old/was-%s", "_old/day-%2$d"})
  void anotherTasksLogIsKnownByTheLastCommitIfItsArchiveHasANewNameAndTime(String archive)
      throws IOException {
    try (var run = follow("", "rotated")) {
      run.start(3).commit();
      List<String> logs = List.of("a", "b", "c", "d");
      for (String log : logs) {
        write(log + ".log", log + "\n");
      }
      run.readAll().commit();
      for (String log : logs) {
        Files.setLastModifiedTime(
            compress(log + ".log", archive.formatted("x" + log, clock)),
            FileTime.fromMillis(++clock));
      }
      assertThat(run.commit().problem()).isEmpty();
      assertThat(run.committed).containsExactlyInAnyOrderElementsOf(logs);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void soIsOneThatIsRotatedAndStillLiesBesideItsWholeArchive(int tasks) throws IOException {
    try (var run = follow("1\n", "rotated")) {
      run.start(tasks).readAll().commit();
      rotate("_old/app-20270109.log", "2\n");
      Files.copy(in.resolve("_old/app-20270109.log"), in.resolve(".copy"));
      Files.setLastModifiedTime(
          compress(".copy", "_old/app-20270109.log.gz"), FileTime.fromMillis(clock));
      assertThat(run.readAll().commit().problem()).isEmpty();
      assertThat(run.committed).containsExactly("1", "2");
    }
  }

  @Test
  void aLaterFileOfItsKindDoesNotEndANotice() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      Files.move(write("b.log", "2\n"), in.resolve("day-1"));
      run.start(1).readAll().commit();
      Files.move(write("b.log", "3\n"), in.resolve("day-2"));
      assertThat(run.commit().start(3).commit().problem()).contains("day-1 ", "1 more");
    }
  }

  @ParameterizedTest
  @CsvSource({"previous, true", "_old/previous, true", "previous, false", "_old/b.log, false"})
  void soIsAPlainFileThatCameAsAnEmptyLogWentOrInAStop(String name, boolean wasSeenEmpty)
      throws IOException {
    try (var run = follow("1\n", "rotated")) {
      if (wasSeenEmpty) {
        write("b.log", "");
        run.readAll().commit();
      } else {
        run.start(2);
      }
      Files.setLastModifiedTime(
          Files.copy(write("b.log", "2\n"), in.resolve(name)), FileTime.fromMillis(++clock));
      FileClock.deleteOnceOlder(in.resolve("b.log"));
      isNamedUntilGivenUp(run, name);
    }
  }

  @Test
  void soIsOneWithADateBeforeItsExtensionIfTheLogsNameChangedHands() throws IOException {
    Files.writeString(in.resolve("app-20270101.log"), "older than the input\n");
    Files.writeString(in.resolve("app.log"), "1\n");
    try (var run =
        new Followers(
            in + "?follow=true&files=app.log&repeats=rotated&others=app-?.log&replaced=new")) {
      run.start(1).readAll().commit();
      write("app-2.log", "another writer's\n");
      assertThat(run.start(2).readAll().commit().problem()).isEmpty();

      FileClock.deleteOnceOlder(in.resolve("app.log"));
      Files.move(write("app.log", "2\n"), in.resolve("app-20270109.log"));
      write("app.log", "3\n");
      write("app-2.log", "more\n");
      isNamedUntilGivenUp(run, "app-20270109.log");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "&files=*.log"})
  void filesThatAreSaidToBeOthersAreNotNamed(String pattern) throws IOException {
    Files.createDirectory(in.resolve("_old"));
    Files.writeString(in.resolve("app.log"), "1\n");
    try (var run =
        new Followers(in + "?follow=true&repeats=rotated&others={*part*,b-*,_notes*}" + pattern)) {
      run.start(2).readAll().commit();
      for (String name : List.of("_old/part-1", "_old/b-1.log", ".part", "_notes")) {
        write(name, "no log\n");
      }
      assertThat(run.commit().problem()).isEmpty();
      write("_notes", "more\n");
      compress("_notes", "_notes.1.gz");
      Files.setLastModifiedTime(
          compress("app.log", "_old/app-20270109.log.gz"), FileTime.fromMillis(++clock));
      assertThat(run.start(3).readAll().commit().problem()).isEmpty();
      assertThat(run.committed).containsExactly("1");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void norIsALogThatIsFollowedUnderSuchAName(int tasks) throws IOException {
    Files.writeString(in.resolve("app.log"), "1\n");
    try (var run = new Followers(in + "?follow=true&files=app.log&repeats=rotated")) {
      run.start(tasks).readAll().commit();
      for (int day = 1; day < 5; day++) {
        write("app.log", "2\n");
        rotate("app-2027010%d.log".formatted(day), "");
        assertThat((day < 3 ? run.start(tasks) : run).readAll().commit().problem()).isEmpty();
      }
      assertThat(run.committed).containsExactly("1", "2", "2", "2", "2");
    }
  }

  @Test
  void theOldArchivesOfLogsThatBecomeInputStopNothing() throws IOException {
    try (var run = follow("1\n", "rotated")) {
      write("b-1.txt", "2\n");
      run.commit();
      compress("b-1.txt", "b-1.txt.gz");
      write("app.log", "3\n");
      run.readAll().commit().url = run.url.replace("*.log", "*.{log,txt}");
      assertThat(run.start(2).readAll().commit().problem()).isEmpty();
    }
  }

  @Test
  void itIsNotReadAgainUnderANameThatIsInput() throws IOException {
    try (var run = follow("", "rotated")) {
      rotate("app.log.1", "");
      Files.writeString(in.resolve("app.log.1"), "1\n", APPEND);
      run.readAll().commit();
      Files.move(in.resolve("app.log.1"), in.resolve("other.log"));
      for (int tasks = 1; tasks < 4; tasks++) {
        assertThatThrownBy(run.start(tasks)::readAll).hasMessageContaining("renamed other.log");
      }
    }
  }

  @Test
  void itsLateRowsHaveItsOwnHeaderAndComeBeforeTheNewLogsInASerialFolder() throws IOException {
    try (var run = follow("", "rotated&serial=true")) {
      run.encoding = new Encoding.Csv(',', "n");
      Files.writeString(in.resolve("app.log"), "n\n1\n", APPEND);
      run.start(1).readAll().commit().committed.clear();
      Files.writeString(in.resolve("app.log"), "2\n", APPEND);
      rotate("app.log.1", "n\n3\n");
      Followers.Task task = run.tasks.getFirst();
      task.look();
      assertThat(task.partitions()).hasSize(2);
      task.read(task.intake.turnOf(task.partitions().iterator().next()), 10);
      assertThat(run.commit().committed).containsExactly("2");
    }
  }
}
