package dev.reprise.connect.source;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.manifest.Encoding;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which files are new to a folder whose repeats are. */
class MovedFilesTest {
  @TempDir Path in;

  private Followers follow() {
    return new Followers(in + "?follow=true&repeats=new");
  }

  /** Every batch has the same time, as a copy that keeps its time has. */
  private void deliver(String text) throws IOException {
    Path part =
        Files.setLastModifiedTime(
            Files.writeString(in.resolve(".part"), text), FileTime.fromMillis(1_000));
    Files.move(part, in.resolve("a"), ATOMIC_MOVE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFolderWithTheSameInodeAndAnotherBirthHasMoved(boolean grown) throws IOException {
    deliver("1\n");
    Files.setLastModifiedTime(in, FileTime.fromMillis(1_000));
    try (var run = follow()) {
      run.start(1).readAll().commit().close();
      deliver("1\n");
      if (grown) {
        Files.writeString(in.resolve("a"), "2\n", APPEND);
      }
      run.birth = "ctime"; // Only a mount could give it another real one.
      FileClock.deleteOnceOlder(Files.createFile(in.resolve(".tick")));
      Files.setLastModifiedTime(in, FileTime.fromMillis(1_000));
      assertThat(run.start(1).readAll().commit().committed).containsExactly("1");
      assertThat(run.questions()).hasSize(grown ? 1 : 0);
    }
  }

  @Test
  void aCopyWithTheSameTimeAsksIfNothingShowsThatItsFolderMoved() throws IOException {
    deliver("1\n");
    try (var run = follow()) {
      run.level = 5;
      run.start(1).readAll().commit().close();
      deliver("1\n");
      run.level = 6;
      assertThat(run.start(1).readAll().commit().committed).containsExactly("1");
      assertThat(run.answer("a", true).readAll().commit().committed).containsExactly("1", "1");
    }
  }

  @Test
  void withNoTimesOfBirthAFileThatGrewWhileItWasAwayAsks() throws IOException {
    deliver("1\n");
    try (var run = follow()) {
      run.birth = "lastModifiedTime";
      run.start(1).readAll().commit();
      Path away = Files.move(in.resolve("a"), in.resolve(".a"));
      run.commit();
      Files.move(Files.writeString(away, "2\n", APPEND), in.resolve("a"));
      assertThat(run.readAll().commit().questions()).containsOnlyKeys("a");
      assertThat(run.answer("a", false).readAll().commit().committed).containsExactly("1", "2");
    }
  }

  @Test
  void aBatchMayReplaceOneThatHadOnlyAHeader() throws IOException {
    deliver("\"n\"\n");
    try (var run = follow()) {
      run.encoding = new Encoding.Csv(',', "n");
      run.start(1).readAll().commit();
      deliver("n\n7\n8\n");
      assertThat(String.join("", run.readAll().commit().committed)).contains("7", "8");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFileThatGrewAsItsSubfolderWasMovedAndLinkedBackAsks(boolean seenToGo, @TempDir Path disk)
      throws IOException {
    Path sub = Files.createDirectory(in.resolve("sub"));
    Files.writeString(sub.resolve("a"), "1\n");
    Files.setPosixFilePermissions(disk, PosixFilePermissions.fromString("rwxr-x---"));
    try (var run = follow()) {
      run.start(1).readAll().commit().close();
      Path moved = Files.writeString(disk.resolve("a"), "1\n2\n");
      Files.setPosixFilePermissions(moved, PosixFilePermissions.fromString("rw-r-----"));
      Files.delete(sub.resolve("a"));
      Files.delete(sub);
      if (seenToGo) {
        run.start(1).readAll().commit().close();
      }
      Files.createSymbolicLink(sub, disk);
      assertThat(run.start(1).readAll().commit().questions()).containsOnlyKeys("sub/a");
      assertThat(run.answer("sub/a", false).readAll().commit().committed).containsExactly("1", "2");

      run.close();
      Path batch = Files.copy(moved, disk.resolve(".part"), COPY_ATTRIBUTES);
      Files.move(Files.writeString(batch, "3\n", APPEND), moved, ATOMIC_MOVE);
      assertThat(run.start(1).readAll().commit().committed)
          .containsExactly("1", "2", "1", "2", "3");
    }
  }

  @Test
  void aSubfolderThatIsMadeAgainInPlaceHasNewFiles() throws IOException {
    Path sub = Files.createDirectory(in.resolve("sub"));
    Files.writeString(sub.resolve("a"), "1\n");
    try (var run = follow()) {
      run.start(1).readAll().commit().close();
      FileClock.deleteOnceOlder(Files.createFile(in.resolve(".tick")));
      Path next = Files.createDirectory(in.resolve(".next"));
      Files.writeString(next.resolve("a"), "1\n2\n");
      Files.delete(sub.resolve("a"));
      Files.move(next, sub, ATOMIC_MOVE);
      assertThat(run.start(1).readAll().commit().committed).containsExactly("1", "1", "2");
    }
  }
}
