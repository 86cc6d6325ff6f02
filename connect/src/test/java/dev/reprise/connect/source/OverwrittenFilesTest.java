package dev.reprise.connect.source;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Source;
import dev.reprise.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OverwrittenFilesTest {
  @TempDir Path in;

  @ParameterizedTest
  @CsvSource({
    "100, true, false, true",
    "0, true, false, true",
    "100, true, true, false",
    "100, false, false, false",
    "1000, false, false, true"
  })
  void aFileThatHasGrownPassesIfChecksumsCoverAllThatWasRead(
      int read, boolean complete, boolean edited, boolean passes) throws IOException {
    byte[] bytes = "1\n".repeat(500).getBytes(UTF_8);
    Path file = Files.write(in.resolve("a"), bytes);
    var folder = new DirectoryStore(in);
    var planned = List.of(PlannedEnd.plan(folder, "a", bytes.length));
    Source.Cursor at = ReadSoFar.of(Source.Cursor.START).plus(bytes, 0, read).cursor();
    Files.writeString(file, "2", edited ? WRITE : APPEND);

    var readings = new OverwrittenFiles.Readings(List.of(Map.of("a", at)), 0, complete);
    assertThat(OverwrittenFiles.among(planned, readings, folder, _ -> true))
        .hasSize(passes ? 0 : 1);
  }
}
