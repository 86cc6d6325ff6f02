package dev.reprise.plugins.lake;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs the script of docs/guides/history-then-live.md, and goes from one of its rows to a replay.
 */
class HistoryThenLiveIT {
  @TempDir Path dir;

  @Test
  void theGuideWorks() throws Exception {
    String guide = Files.readString(Command.REPOSITORY.resolve("docs/guides/history-then-live.md"));
    Files.writeString(dir.resolve("sales.sql"), guide.split("```(sql)?", -1)[1]);
    write("customers", 0, 10, "{\"id\":%d,\"city\":\"C%d\"}");
    write("live", 5_000, 6_000, "{\"id\":%d,\"customer\":%d,\"amount\":1.25}");
    DuckDb.run(
        "COPY (SELECT range AS id, range %% 10 AS customer, 1.25 AS amount FROM range(5000)) TO '%s/archive' (FORMAT parquet, PARTITION_BY customer)"
            .formatted(dir));
    var reprise = new Command(dir);
    String files = "'" + dir + "/sales/*/*.parquet'";

    try (var _ = reprise.startNode()) {
      reprise.ok("submit", "sales.sql", "--name", "sales", "--parallelism", "2", "--epoch", "1s");
      while (DuckDb.run("FROM glob(" + files + ")").isEmpty()
          || DuckDb.run("SELECT count(*) >= 6000 FROM " + files).equals(List.of("false"))) {
        Thread.sleep(200);
      }
      reprise.ok("stop", "sales");

      assertThat(
              DuckDb.run(
                  "SELECT count(*), count(DISTINCT id), sum(amount), bool_and(city = 'C' || id %"
                      + " 10) FROM "
                      + files))
          .containsExactly("6000|6000|7500.00|true");
      String record = DuckDb.run("SELECT record FROM " + files + " WHERE id = 4321").getFirst();
      // The epoch's capture is listed a moment after its commit.
      reprise.untilOk("fetch", "sales", "--chain", record, "-o", "row.bundle");
    }
    Files.move(dir.resolve("archive"), dir.resolve("gone"));
    assertThat(String.join("\n", reprise.ok("replay", "row.bundle")))
        .contains("identical", "archive");
  }

  /** Both inputs have the minutes around the seam. */
  @Test
  void theGuidesSeamLosesNoRowOfAnOverlap() throws Exception {
    String guide = Files.readString(Command.REPOSITORY.resolve("docs/guides/history-then-live.md"));
    Files.writeString(
        dir.resolve("seam.sql"),
        guide
            .substring(guide.indexOf("## The seam"))
            .split("```(sql)?", -1)[1]
            .replace("'source.monitor-interval' = '1 s', ", ""));
    for (String folder : List.of("archive", "live")) {
      int from = folder.equals("live") ? -10 : -20;
      Files.write(
          Files.createDirectory(dir.resolve(folder)).resolve("rows.jsonl"),
          IntStream.range(from, from + 30)
              .mapToObj(i ->
                  "{\"ts\":\"%tF %<tT\"}"
                      .formatted(LocalDateTime.of(2027, 1, 1, 0, 0).plusMinutes(i)))
              .toList());
    }
    var reprise = new Command(dir);
    try (var _ = reprise.startNode()) {
      reprise.ok("submit", "seam.sql", "--name", "seam", "--parallelism", "2", "--wait");
    }
    assertThat(DuckDb.run("SELECT count(*), sum(orders) FROM '" + dir + "/counts/*.jsonl'"))
        .containsExactly("40|40");
  }

  private void write(String folder, int from, int to, String line) throws Exception {
    Files.write(
        Files.createDirectory(dir.resolve(folder)).resolve("rows.jsonl"),
        IntStream.range(from, to).mapToObj(i -> line.formatted(i, i % 10)).toList());
  }
}
