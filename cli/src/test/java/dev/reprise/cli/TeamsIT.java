package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.cli.tally.Tally;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.Manifest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A team deploys from files and looks into its pipeline, with tokens and no access to the store.
 */
class TeamsIT {
  private static final String FILE =
      """
      name: ours-sums
      code: tally.jar
      inputs:
        in: ../in?follow=true
      outputs: {sums: ../sums, copies: ../copies}
      epoch: 500ms
      """;

  @TempDir Path dir;
  private Shell admin;
  private Path team;

  @AfterEach
  void stop() throws Exception {
    admin.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void aPipelineFollowsItsFile() throws Exception {
    admin = new Shell(dir);
    admin.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    Shell ci = holder("ci", "deploy:ours-");
    Shell reviewer = holder("reviewer", "captures:ours-");
    team = Files.createDirectory(dir.resolve("team"));
    Files.writeString(Files.createDirectory(dir.resolve("in")).resolve("a.jsonl"), "1\n11\n2\n");
    declare("parallelism: 1\nparameters: {factor: 2}");

    assertThat(ci.run("apply", "--dry-run", "team").exitedWith(1).out())
        .contains("would be submitted");
    assertThat(reviewer.run("apply", "team").exitedWith(2).out())
        .contains("needs the role deploy over ours-sums");
    ci.ok("apply", "team");
    JsonNode status;
    do {
      status = ci.ok("status", "--json").json().getFirst();
    } while (status.get("sourceRecords").asInt() < 3
        || status.at("/operators/0/metrics/counters/seen").asInt() < 3);
    assertThat(ci.ok("status").out())
        .contains(
            "code      tally.jar",
            "set       factor=2",
            "/in?follow=true",
            "in: seen=3\n",
            "in: last=");

    declare("parallelism: 1\nparameters: {factr: 3}\nstate: stopped");
    assertThat(ci.run("apply", "team").exitedWith(2).out()).contains("refused", "factr");
    assertThat(
            new Manifest(new DirectoryStore(dir.resolve("cluster/store")), "ours-sums")
                .read()
                .switches())
        .as("stops and resumptions")
        .isZero();

    admin.ok("rotate-secret");
    declare("parallelism: 1\nparameters: {factor: 2}");
    assertThat(ci.ok("apply", "team").out()).isEqualTo("ours-sums: unchanged\n");
    ci.ok("stop", "ours-sums");

    declare("parallelism: 2\nretention: 5h\nstate: running");
    var review =
        new Shell(dir, Shell.REPOSITORY.resolve("deploy/review-changes"), reviewer.environment())
            .ok("team");
    assertThat(review.out())
        .contains("parameter factor: 2 -> (none)", "This changes 3 published lines");
    assertThat(ci.ok("apply", "team").out())
        .contains("parallelism: 1 -> 2", "retention: 72h -> 5h", "state: stopped -> running");
    ci.ok("apply", "--dry-run", "team");
    reviewer.ok("audit", "ours-sums");
    Shell operator = holder("operator", "operate:ours-");
    for (String command : List.of("audit", "find --match 1", "state scan")) {
      assertThat(operator.run((Object[]) (command + " ours-sums").split(" ")).exitedWith(2).err())
          .contains("needs the role captures");
    }

    Path file = team.resolve("sums.yaml");
    Files.writeString(file, Files.readString(file).replace("follow=true", "follow=true&lost=b"));
    assertThat(ci.run("apply", "--dry-run", "team").exitedWith(1).out()).contains("lost=b");

    ci.ok("cancel", "ours-sums");
    assertThat(ci.run("apply", "team").exitedWith(2).out()).contains("it has ended");
    assertThat(ci.run("purge", "ours-sums", "--all").exitedWith(0).err())
        .contains("are not purged", "the output ", "backups");
    assertThat(ci.ok("status").out()).isEmpty();
    assertThat(admin.ok("access-log").out())
        .containsSubsequence(
            "create the token of ci",
            "REFUSED",
            "ci from 127.0.0.1  ours-sums: submit",
            "change the cluster's secret",
            "reviewer from 127.0.0.1  ours-sums: read captures",
            "free the name");
  }

  private Shell holder(String name, String role) throws Exception {
    return admin.with(
        Map.of(
            "REPRISE_TOKEN",
            admin.ok("token", "create", name, "--role", role).out(),
            "REPRISE_STORE",
            "reprise://" + admin.ok("nodes", "--json").json().getFirst().get("address").asText(),
            "PATH",
            Shell.REPOSITORY + ":" + System.getenv("PATH")));
  }

  /** Also builds the jar again, whose entries then have other times. */
  private void declare(String settings) throws Exception {
    Files.move(
        PipelineJar.of(dir, Tally.class),
        team.resolve("tally.jar"),
        StandardCopyOption.REPLACE_EXISTING);
    Files.writeString(team.resolve("sums.yaml"), FILE + settings);
  }
}
