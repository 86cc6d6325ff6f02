package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.bench.referee.Generator;
import dev.reprise.cli.terminal.Exit;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalClusterIT {
  @TempDir Path dir;

  @Test
  void upRestartsADeadNodeAndDownSparesAProcessThatTookItsId() throws Exception {
    var shell =
        new Shell(
            dir,
            Files.createSymbolicLink(dir.resolve("link"), Shell.REPOSITORY.resolve("reprise")));
    var node = new LocalNode(dir.toRealPath().resolve("cluster/node-1"));
    Process stranger = new ProcessBuilder("sleep", "900").start();
    try {
      shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 2);
      kill(node);
      assertThat(shell.ok("cluster", "up", "--dir", "cluster").out())
          .containsSubsequence("node-0", "was running", "node-1", "started")
          .doesNotContain("node-2");
      assertThat(shell.ok("nodes", "--json").json())
          .extracting(row -> row.get("address").asText())
          .contains(node.address());
      shell.run("cluster", "up", "--dir", "cluster", "--store", "another").exitedWith(Exit.USAGE);

      kill(node);
      Files.writeString(node.dir().resolve("pid"), stranger.pid() + "\n");
      assertThat(shell.ok("cluster", "down", "--dir", "cluster").out()).contains("Stopped 1 node");
      assertThat(stranger.isAlive()).isTrue();
      assertThat(shell.run("status").exitedWith(Exit.FAILED).err()).contains("reprise cluster up");
    } finally {
      stranger.destroy();
      shell.run("cluster", "down", "--dir", "cluster");
    }
  }

  @Test
  void controlsAPipelineThatNeverEnds() throws Exception {
    var shell = new Shell(dir);
    Generator.generate(dir.resolve("scans"), "--scans", "2000");
    try {
      shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
      shell.ok(
          "submit",
          Shell.PARCEL_ETA,
          "--name",
          "eta",
          "--parallelism",
          1,
          "--epoch",
          "200ms",
          "--in",
          "scans=scans?follow=true",
          "--out",
          "estimates=out/e",
          "--out",
          "stalled=out/s",
          "--out",
          "lanes=out/l");
      assertThat(
              status(shell, "rescale", "eta", "--parallelism", 2, "--json")
                  .get("parallelism")
                  .asInt())
          .isEqualTo(2);

      String from = "2000-01-01T00:00Z";
      String to = "2100-01-01T00:00Z";
      assertThat(
              status(shell, "hold", "eta", "--from", from, "--to", to, "--until", to, "--json")
                  .get("holds"))
          .hasSize(1);
      shell.run("hold", "eta", "--from", from, "--to", to, "--until", from).exitedWith(Exit.USAGE);
      shell
          .run("hold", "eta", "--from", from, "--to", from, "--until", to)
          .exitedWith(Exit.CANNOT_VERIFY);
      shell.run("hold", "eta", "--from", from, "--to", "now", "--release").exitedWith(Exit.USAGE);
      assertThat(
              status(shell, "hold", "eta", "--from", from, "--to", to, "--release", "--json")
                  .get("holds"))
          .isEmpty();

      shell.ok("cancel", "eta");
      assertThat(shell.run("wait", "eta").exitedWith(Exit.FAILED).out())
          .startsWith("eta: cancelled");
      assertThat(
              status(shell, "purge", "eta", "--from", from, "--to", to, "--json")
                  .get("listed")
                  .asInt())
          .isZero();
    } finally {
      shell.run("cluster", "down", "--dir", "cluster");
    }
  }

  @Test
  void statusCountsRecordsThatMissedTheirWindows() throws Exception {
    var shell = new Shell(dir);
    String scan =
        """
        {"scan_id":1,"parcel":"p","ts":%d,"depot":"a","dest":"b","status":"ARRIVED",\
        "hops_left":1,"weight_g":1}
        """;
    Files.writeString(
        Files.createDirectory(dir.resolve("scans")).resolve("all.jsonl"),
        scan.formatted(86_400_000) + scan.formatted(0).repeat(10_000));
    try {
      shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
      String options = "--in scans=scans --out estimates=e --out stalled=s --out lanes=l";
      List<Object> submit = new ArrayList<>(List.of("submit", Shell.PARCEL_ETA, "--name", "eta"));
      submit.addAll(List.of((options + " --parallelism 1 --wait").split(" ", -1)));
      shell.ok(submit.toArray());

      long late = status(shell, "status", "eta", "--json").get("lateRecords").asLong();
      assertThat(late).isPositive();
      assertThat(shell.ok("status", "eta").out()).contains("missed a window");
      // The scans that came before the watermark did are in the first window; none is unaccounted
      // for.
      assertThat(shell.ok("find", "eta", "--match", "\"window_end\":300000,").out())
          .contains("\"scans\":" + (10_000 - late) + ",");
    } finally {
      shell.run("cluster", "down", "--dir", "cluster");
    }
  }

  private static JsonNode status(Shell shell, Object... command) throws Exception {
    return shell.ok(command).json().getFirst();
  }

  private static void kill(LocalNode node) throws Exception {
    node.process().orElseThrow().destroyForcibly();
    while (node.process().isPresent()) {
      Thread.sleep(10);
    }
  }
}
