package dev.reprise.plugins.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class UnfitRowIT {
  private static final String SCRIPT =
      """
      CREATE TABLE given (id INT) WITH ('connector' = 'filesystem', 'path' = 'given', 'format' = 'json');
      CREATE TABLE files (id INT, name STRING) PARTITIONED BY (name)
        WITH ('connector' = 'filesystem', 'path' = 'files', 'format' = 'parquet');
      INSERT INTO files SELECT id, REPEAT('x', CASE WHEN id = 70 THEN %d ELSE 1 END) FROM given;
      """;

  @Test
  void aRowThatCanNeverBeWrittenFailsItsEventAndAFixLosesNothing(@TempDir Path dir)
      throws Exception {
    Files.write(
        Files.createDirectory(dir.resolve("given")).resolve("rows.jsonl"),
        IntStream.range(0, 100).mapToObj(id -> "{\"id\":" + id + "}").toList());
    Files.writeString(dir.resolve("bug.sql"), SCRIPT.formatted(300));
    Files.writeString(dir.resolve("fix.sql"), SCRIPT.formatted(2));
    var reprise = new Command(dir);

    try (var _ = reprise.startNode()) {
      reprise.ok("submit", "bug.sql", "--name", "p", "--parallelism", "1");
      reprise.untilOk("fetch", "p", "--crash", "-o", "crash.bundle");
      reprise.ok("upgrade", "p", "fix.sql");
      reprise.ok("wait", "p");
    }

    assertThat(String.join("\n", reprise.ok("replay", "crash.bundle")))
        .contains("can't hold \"xxx", "in its column 'name'", "again");
    assertThat(
            DuckDb.run(
                "SELECT count(*), count(DISTINCT id), max(name) FROM '%s/files/*/*.parquet'"
                    .formatted(dir)))
        .containsExactly("100|100|xx");
  }
}
