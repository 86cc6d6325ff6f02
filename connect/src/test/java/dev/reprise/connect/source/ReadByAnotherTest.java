package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.store.Checked;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.FileRead;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadByAnotherTest {
  @TempDir Path in;

  @Test
  void aDeletedFileIsMissingUnlessThisHistoryHasReadItToo() throws IOException {
    List<FileRead> others = List.of(read("a", 7), read("b", 8));
    assertThat(
            ReadByAnother.missing(others, List.of(read("a", 7)), new DirectoryStore(in), _ -> true))
        .containsExactly("b");
  }

  @Test
  void aFileThatWasReadDoesNotPassForEqualOnes() throws IOException {
    List<FileRead> others = List.of(generation("a", 1), generation("b", 0));
    assertThat(missing(others, List.of(generation("a", 0)))).containsExactly("a", "b");
  }

  @Test
  void aFileThatIsThereDoesNotPassForTwoOfItsName() throws IOException {
    Files.writeString(in.resolve("a"), "1\n");
    assertThat(missing(List.of(generation("a", 1)), List.of(generation("a", 0)))).isEmpty();
    assertThat(missing(List.of(generation("a", 0), generation("a", 1)), List.of()))
        .containsExactly("a");
  }

  @Test
  void anEqualFileThatWasGivenADeletedOnesInodeDoesNotPassForIt() throws IOException {
    Object inode = Files.getAttribute(Files.writeString(in.resolve("b"), "1\n"), "unix:ino");
    String note = generation("a", 0).note() + " " + inode + " 0 0 0 2 0 0 0";
    assertThat(missing(List.of(new FileRead("a", 2, note, 1, 10)), List.of())).containsExactly("a");
  }

  @Test
  void aFileThatWasEditedInPlaceFarFromItsEndIsMissing() throws IOException {
    byte[] bytes = "1\n".repeat(200).getBytes(UTF_8);
    Path file =
        Files.setLastModifiedTime(Files.write(in.resolve("a"), bytes), FileTime.fromMillis(7));
    var entry = new FolderLister(new DirectoryStore(in), _ -> true).entryNow("a");
    ReadSoFar read = ReadSoFar.of(Cursor.START).plus(bytes, 0, bytes.length);
    String note =
        "%s %d %d 7 0 400 0 0 0"
            .formatted(read.cursor().note(), entry.id().number(), entry.id().stamp());
    List<FileRead> others = List.of(new FileRead("a", bytes.length, note, 200, 0));

    Files.writeString(file, "3\n", APPEND);
    assertThat(missing(others, List.of())).isEmpty();
    Files.writeString(file, "2", WRITE);
    assertThat(missing(others, List.of())).containsExactly("a");
  }

  private Set<String> missing(List<FileRead> others, List<FileRead> own) throws IOException {
    return ReadByAnother.missing(others, own, new DirectoryStore(in), _ -> true);
  }

  /** A file with the line 1, after so many others of its name. */
  private static FileRead generation(String name, int earlier) {
    int checksum = Checked.crc32c(new byte[] {'1', '\n'});
    return new FileRead(name, 2, "0 %1$d 2 %1$d %2$d 1".formatted(checksum, earlier), 1, 10);
  }

  private static FileRead read(String name, int checksum) {
    return new FileRead(name, 2, "0 %1$d 2 %1$d 0 1".formatted(checksum), 1, 10);
  }
}
