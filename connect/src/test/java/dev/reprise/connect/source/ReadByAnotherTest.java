package dev.reprise.connect.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadByAnotherTest {
  @TempDir Path in;

  @Test
  void aListNamesAllOnlyIfItHasDroppedNothingSinceTheHistoriesParted() {
    List<FileRead> dropped = List.of(FileRead.forgotten(1, 20));
    assertThat(ReadByAnother.namesAll(List.of(read("a", 7)), List.of())).isTrue();
    assertThat(ReadByAnother.namesAll(dropped, dropped)).isTrue();
    assertThat(ReadByAnother.namesAll(dropped, List.of())).isFalse();
    assertThat(ReadByAnother.namesAll(dropped, List.of(FileRead.forgotten(1, 30)))).isFalse();
  }

  @Test
  void aDeletedFileIsMissingUnlessThisHistoryHasReadItToo() throws IOException {
    List<FileRead> others = List.of(read("a", 7), read("b", 8));
    assertThat(
            ReadByAnother.missing(others, List.of(read("a", 7)), new DirectoryStore(in), _ -> true))
        .containsExactly("b");
  }

  private static FileRead read(String name, int checksum) {
    return new FileRead(name, 2, "0 %1$d 2 %1$d 0 1".formatted(checksum), 1, 10);
  }
}
