package dev.reprise.connect.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.FileRead;
import dev.reprise.store.manifest.Layout;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadByAnotherTest {
  @TempDir Path in;

  @Test
  void forgottenFilesAreOwedOnlyIfTheyWentAfterTheHistoriesParted() {
    List<FileRead> others = List.of(FileRead.forgotten(1, 20));
    assertThat(ReadByAnother.further(others, List.of(goneAt(20)))).isEmpty();
    assertThat(ReadByAnother.further(others, List.of(FileRead.forgotten(1, 30)))).isEmpty();
    assertThat(ReadByAnother.further(others, List.of(goneAt(10), goneAt(30))))
        .extracting(FileRead::name)
        .containsExactly(".forgotten-20");
  }

  @Test
  void aHistoryThatHasForgottenFilesIsAskedOnlyForNamesThatItNeverHad() {
    List<FileRead> others = List.of(FileRead.forgotten(1, 5), read("a", 10), read("b", 20));
    List<FileRead> own = List.of(FileRead.forgotten(1, 99));
    assertThat(ReadByAnother.neverHad(others, own, "a"::equals, null))
        .extracting(FileRead::name)
        .containsExactly("b");
    assertThat(ReadByAnother.neverHad(others, own, "b"::equals, null))
        .extracting(FileRead::name)
        .containsExactly("a", ".forgotten-5");
  }

  @Test
  void aFileThatGaveNoRecordIsNotAskedForAndHidesNoOthers() {
    var row = new FileRead("row", 4, "0 9 4 9 0 1", 2, 20);
    List<FileRead> others = List.of(FileRead.forgotten(1, 5), read("header", 10), row);
    List<FileRead> own = List.of(FileRead.forgotten(1, 99));
    var csv = new Encoding.Csv(',', "n");
    assertThat(ReadByAnother.neverHad(others, own, "row"::equals, csv)).isEmpty();
    assertThat(ReadByAnother.neverHad(others, own, _ -> false, csv))
        .extracting(FileRead::name)
        .containsExactly("row", ".forgotten-5");
  }

  private static FileRead read(String name, long goneMillis) {
    return new FileRead(name, 2, "0 7 2 7 0 1", 1, goneMillis);
  }

  private static FileRead goneAt(long millis) {
    return new FileRead("f" + millis, 2, "", 1, millis);
  }

  @Test
  void givingUpOneRestoresForgottenFilesDoesNotCoverALaterOnes() {
    assertThat(ReadByAnother.isGivenUp(".forgotten-9", Set.of(".forgotten-20"))).isTrue();
    assertThat(ReadByAnother.isGivenUp(".forgotten-100", Set.of(".forgotten-20"))).isFalse();
  }

  @Test
  void aNoteThatACommitOvertookAsksOnlyForWhatThatHadNotReadOrGivenUp() throws IOException {
    try (var run = new Followers(in + "?follow=true&lost=b")) {
      Path file = Files.writeString(in.resolve("a"), "1\n");
      run.start(1).readAll().commit();
      FileRead read = ReadInFolder.partitions(run.snapshots.getFirst()).findAny().orElseThrow();
      Files.delete(file);
      List<FileRead> files =
          List.of(read, new FileRead("b", 5, "", 1, 0), new FileRead("c", 7, "", 1, 0));
      run.store.put(
          Layout.data("p", 2, 1, Layout.Kind.SEEN, "lost"),
          ByteBuffer.wrap(SeenFiles.noteOfLostHistory("in", in.toString(), files)));
      assertThatThrownBy(() -> run.start(1).readAll()).hasMessageContaining("lost=c to");
    }
  }
}
