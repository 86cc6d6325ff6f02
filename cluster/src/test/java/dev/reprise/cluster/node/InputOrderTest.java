package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.connect.Connector;
import dev.reprise.client.Job;
import dev.reprise.cluster.ordered.Enriching;
import dev.reprise.cluster.ordered.SnapshotAndLog;
import dev.reprise.fixtures.PipelineJar;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class InputOrderTest {
  @TempDir Path dir;

  @Test
  void aTableAndHistoryComeBeforeLiveInputThroughRestarts() throws Exception {
    try (var cluster = new TestCluster(dir, 2)) {
      cluster.client.submit(
          job(
              visits("table", 0, 600, true) + "?rate=400",
              visits("history", 0, 1_000, false) + "?after=table&rate=500",
              visits("live", 1_000, 2_000, false) + "?continues=history&follow=true&idle=never",
              Duration.ofMillis(200)));
      cluster.client.rescale("p", 2);
      eventually(() -> !cluster.output("joined").isEmpty());
      cluster.nodes.removeFirst().close();
      eventually(() -> cluster.output("joined").size() >= 2_000);
      eventually(() -> cluster.output("seconds").size() >= 19);

      assertThat(cluster.output("joined")).hasSize(2_000).containsOnly("60");
      assertThat(cluster.output("seconds")).isEqualTo(seconds(19));
    }
  }

  @Test
  void windowsCloseWhileTheHistoryThatAnInputContinuesIsRead() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.submit(
          job(
              visits("table", 0, 10, true),
              visits("history", 0, 100_000, false) + "?rate=200",
              visits("live", 100_000, 100_100, false) + "?continues=history",
              Duration.ofMillis(200)));

      eventually(() -> cluster.output("seconds").containsAll(seconds(2)));
    }
  }

  @Test
  void aCoordinatorHoldsALogForItsSnapshotWithoutWaitingOutLongEpochs() throws Exception {
    try (var cluster = new TestCluster(dir, 2)) {
      cluster.client.submit(
          job(
              visits("table", 0, 10, true) + "?after=history,live",
              "changes://db?rate=2000",
              visits("live", 500, 600, false) + "?continues=history",
              Duration.ofHours(1)));
      cluster.client.await("p");

      assertThat(cluster.output("joined")).hasSize(600).containsOnly("150");
      assertThat(cluster.output("seconds")).isEqualTo(seconds(6));
    }
  }

  @Test
  void aStreamWaitsOnlyForTheSnapshotOfAChangingTable() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.submit(
          job(
              "changes://db?rate=2000&follow=true",
              visits("history", 0, 100, false) + "?after=table",
              visits("live", 100, 200, false) + "?continues=history",
              Duration.ofMillis(200)));
      eventually(() -> cluster.output("joined").size() >= 700);

      assertThat(cluster.output("joined")).hasSize(700).containsOnly("150");
    }
  }

  @Test
  void anEmptyFolderHoldsEventTimeUntilItsTurn() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.submit(
          job(
              visits("table", 0, 10, true),
              visits("history", 0, 500_000, false) + "?rate=1000",
              Files.createDirectory(dir.resolve("live")) + "?after=history&follow=true",
              Duration.ofMillis(200)));
      cluster.watching("p").until("history", () -> cluster.output("joined").size() >= 2_000);

      assertThat(cluster.output("seconds")).isEmpty();
    }
  }

  @Test
  void anOrderThatCanNeverBeKeptIsRefused() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      String in = visits("in", 0, 10, false);
      Map.of(
              "?after=live", "history waits for live waits for history",
              "?after=tabel", "waits for 'tabel'",
              "?follow=true", "the end of 'history', which has none")
          .forEach((options, why) ->
              assertThatThrownBy(() ->
                      cluster.client.submit(
                          job(in, in + options, in + "?after=history", Duration.ofSeconds(1))))
                  .hasMessageContaining(why));
    }
  }

  private Job job(String table, String history, String live, Duration epoch) throws Exception {
    Path services = Files.createDirectories(dir.resolve("library/META-INF/services"));
    Files.writeString(services.resolve(Connector.class.getName()), SnapshotAndLog.class.getName());
    return new Job(
        "p",
        PipelineJar.of(dir, Enriching.class, dir.resolve("library")),
        Map.of(),
        Map.of("table", table, "history", history, "live", live),
        Map.of("joined", dir + "/out-joined", "seconds", dir + "/out-seconds"),
        3,
        epoch,
        null);
  }

  /** A folder of four files, with a record each 10 ms. */
  private String visits(String name, int from, int to, boolean table) throws IOException {
    Path folder = Files.createDirectories(dir.resolve(name));
    for (int file = 0; file < 4; file++) {
      Files.write(
          folder.resolve(file + ".jsonl"),
          IntStream.iterate(from + file, i -> i < to, i -> i + 4)
              .mapToObj(
                  i -> "{\"key\":%d,\"time\":%d,\"table\":%b}".formatted(i % 10, i * 10, table))
              .toList());
    }
    return folder.toString();
  }

  private static List<String> seconds(int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> "{\"start\":%d,\"visits\":100}".formatted(i * 1_000))
        .sorted()
        .toList();
  }
}
