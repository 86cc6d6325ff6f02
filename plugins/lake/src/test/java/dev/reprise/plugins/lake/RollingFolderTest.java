package dev.reprise.plugins.lake;

import dev.reprise.connect.Connectors;
import dev.reprise.junit.connectors.SinkKit;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RollingFolderTest {
  @ParameterizedTest
  @ValueSource(strings = {"format=parquet", "format=parquet&partition-by=item&compression=zstd"})
  void eachRowIsThereOnceThroughKillsZombiesAndARestore(String options, @TempDir Path dir)
      throws Exception {
    var connectors = new Connectors("p", getClass().getClassLoader());
    String files = "'" + dir + "/**/*.parquet'";

    SinkKit.assertAppendsOnce(
        () -> connectors.sink("out", "rolling://" + dir + "?" + options),
        () ->
            DuckDb.run("FROM glob(" + files + ")").isEmpty()
                ? List.of()
                : DuckDb.run("SELECT item, amount FROM " + files).stream()
                    .map(row -> row.split("\\|", 2))
                    .map(row -> new SinkKit.Item(Long.parseLong(row[0]), Long.parseLong(row[1])))
                    .toList(),
        options.length());
  }
}
