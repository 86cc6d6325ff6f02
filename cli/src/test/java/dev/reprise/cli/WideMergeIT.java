package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.bench.referee.Checker;
import dev.reprise.bench.referee.Folders;
import dev.reprise.bench.referee.Generator;
import dev.reprise.replay.OutputId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Every task of estimate merges 64 channels, in an order that no two runs share. */
class WideMergeIT {
  private static final List<String> RUNS = List.of("first", "second");

  @TempDir Path dir;
  @TempDir Path laptop;

  @Test
  void twoRunsDifferAndEachReplaysToItsOwnWithTheStoreDeleted() throws Exception {
    var shell = new Shell(dir);
    Generator.generate(
        dir.resolve("scans"),
        "--scans",
        "40000",
        "--depots",
        "1",
        "--scans-per-event-second",
        "10");
    try {
      shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 2);
      for (String run : RUNS) {
        shell.ok(
            "submit",
            Shell.PARCEL_ETA,
            "--name",
            run,
            "--parallelism",
            64,
            "--epoch",
            "1s",
            "--wait",
            "--in",
            "scans=scans?rate=20000",
            "--out",
            "estimates=" + run + "/estimates",
            "--out",
            "stalled=" + run + "/stalled",
            "--out",
            "lanes=" + run + "/lanes");
      }
    } finally {
      shell.run("cluster", "down", "--dir", "cluster");
    }

    for (String run : RUNS) {
      assertThat(Checker.check(dir.resolve("scans"), dir.resolve(run), false).firstFaults())
          .isEmpty();
      List<JsonNode> epochs = shell.ok("captures", run, "--json").json();
      assertThat(epochs).extracting(epoch -> epoch.get("status").asText()).containsOnly("listed");
      // With one depot, one task writes every estimate.
      JsonNode found = shell.ok("find", run, "--match", "\"k\":1,", "--json").json().getFirst();
      shell.ok(
          "fetch",
          run,
          "--operator",
          "estimate",
          "--task",
          OutputId.parse(found.get("id").asText()).task(),
          "--epoch",
          "1.." + epochs.getLast().get("epoch"),
          "-o",
          laptop.resolve(run + ".bundle"));
    }
    Folders.delete(dir.resolve("cluster"));
    Folders.delete(dir.resolve("scans"));

    List<String> outputs = new ArrayList<>();
    for (String run : RUNS) {
      Shell.Result replay = new Shell(laptop).ok("replay", run + ".bundle", "--print");
      assertThat(replay.err()).startsWith("identical");
      assertThat(replay.out())
          .hasLineCount(40_000)
          .isEqualTo(published(dir.resolve(run + "/estimates")));
      outputs.add(replay.out());
    }
    assertThat(outputs).doesNotHaveDuplicates();
  }

  private static String published(Path folder) throws IOException {
    var lines = new StringBuilder();
    try (var files = Files.list(folder)) {
      for (Path file : files.filter(file -> file.toString().endsWith(".jsonl")).sorted().toList()) {
        lines.append(Files.readString(file));
      }
    }
    return lines.toString();
  }
}
