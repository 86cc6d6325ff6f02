package dev.reprise.cli;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.tolls.Tolls;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.CodeFile;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A wrong parameter is repaired across a rescale, on a cluster of real processes. */
class RepairIT {
  @TempDir Path dir;
  private Shell shell;
  private final List<String> bills = new ArrayList<>();
  private final long[] totals = new long[20];

  @AfterEach
  void down() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void aRepairDoesNotStartFromStateThatMeantSomethingElseToAnEarlierVersion() throws Exception {
    submit();
    cross(false, 20);
    long first = history().lastEpoch() + 1;
    cross(false, 20);
    shell.ok("upgrade", "tolls", "--set", "region=n", "--keep-state", "bill");
    cross(false, 20);

    assertThat(
            shell
                .run(
                    "repair",
                    "tolls",
                    "--set",
                    "region=n",
                    "--from-epoch",
                    first,
                    "--apply",
                    "-o",
                    "no")
                .err())
        .contains("would misread the state", "--keep-state bill");
    assertThat(dir.resolve("no")).doesNotExist();
  }

  @Test
  void theStateOfAWholeRepairIsCheckedAgainstOtherParameters() throws Exception {
    submit();
    cross(false, 20);
    shell.ok("repair", "tolls", "--set", "lorry=5", "--from-epoch", 1, "--stop", "-o", "mended");

    assertThat(
            shell
                .run("upgrade", "tolls", "--repair", "mended", "--set", "region=n")
                .exitedWith(Exit.USAGE)
                .err())
        .contains("--keep-state bill");
  }

  @Test
  void theOutputWithItsCorrectionsIsRightAndStaysRight() throws Exception {
    submit();
    cross(false, 20);
    CodeFile submitted = history().version().submission().file();
    long first = history().lastEpoch() + 1;
    cross(true, 5);
    shell.ok("rescale", "tolls", "--parallelism", 3);
    cross(false, 10);

    assertThat(
            shell
                .run(
                    "repair",
                    "tolls",
                    "--set",
                    "region=n",
                    "--from-epoch",
                    first,
                    "--stop",
                    "-o",
                    "no")
                .exitedWith(Exit.USAGE)
                .err())
        .contains("--keep-state bill");
    String password = "db.password=hunter2";
    assertThat(
            shell
                .run("repair", "tolls", "--set", password, "--from-epoch", 1, "-o", "no")
                .exitedWith(Exit.USAGE)
                .err())
        .contains("holds a credential");
    assertThat(
            shell
                .run("keep", "any.bundle", "--set", password, "--project", ".")
                .exitedWith(Exit.USAGE)
                .err())
        .contains("holds a credential");
    assertThat(history().stopped()).isFalse();
    shell.ok("repair", "tolls", "--set", "lorry=5", "--from-epoch", first, "--stop", "-o", "early");
    shell
        .run(
            "try",
            "tolls",
            "--on-node",
            "--code",
            PipelineJar.of(dir, Tolls.class),
            "--set",
            "lorry=5",
            "--from-epoch",
            first,
            "--corrections",
            "tried")
        .exitedWith(1);
    assertThat(dir.resolve("tried"))
        .isNotEmptyFile()
        .hasSameBinaryContentAs(dir.resolve("early/corrections.jsonl"));
    shell.ok("resume", "tolls");
    cross(false, 10);
    assertThat(shell.run("upgrade", "tolls", "--repair", "early").exitedWith(Exit.USAGE).err())
        .contains("read twice");

    shell.ok(
        "repair",
        "tolls",
        "--set",
        "lorry=5",
        "--from-epoch",
        first,
        "--set",
        "region=",
        "--stop",
        "-o",
        "mended");
    shell.ok("upgrade", "tolls", "--repair", "mended", "--unset", "region");
    assertThat(history().version().submission().file().digest()).isEqualTo(submitted.digest());
    assertThat(history().version().submission().parameters()).containsOnlyKeys("lorry");
    assertThat(apply("{lorry: 50}").exitedWith(Exit.USAGE).out()).contains("bring the bug back");
    assertThat(apply("{lorry: 5, region: n}", "--dry-run").exitedWith(Exit.DIFFERS).out())
        .contains("--keep-state bill");
    assertThat(apply("{lorry: 5}").exitedWith(Exit.OK).out()).contains("unchanged");
    long restored = history().lastEpoch();
    shell.ok("upgrade", "tolls", "--repair", "mended");
    assertThat(history().lastEpoch()).as("a repeat does nothing").isEqualTo(restored);
    shell.ok("resume", "tolls");
    cross(true, 20);
    shell.ok("stop", "tolls");

    List<String> lines = Outputs.lines(dir.resolve("out"));
    List<String> corrections = Files.readAllLines(dir.resolve("mended/corrections.jsonl"));
    for (String text : corrections) {
      JsonNode it = Json.MAPPER.readTree(text);
      String line = it.get("line").asText();
      assertThat(it.get("action").asText().equals("add") ? lines.add(line) : lines.remove(line))
          .isTrue();
    }
    assertThat(corrections).hasSize(20);
    assertThat(lines).containsExactlyInAnyOrderElementsOf(bills);
    assertThat(shell.ok("audit", "tolls").out()).contains("identical");
  }

  @Test
  void applyCanAnswerForAnOperatorsState() throws Exception {
    submit();
    cross(false, 20);
    String rekeyed = "{lorry: 50, region: n}";

    assertThat(apply(rekeyed).exitedWith(2).out()).contains("--keep-state bill");
    assertThat(apply(rekeyed, "--keep-state=bill").exitedWith(2).err()).contains("NAME/OP");
    apply(rekeyed, "--keep-state=tolls/bill").exitedWith(0);
    assertThat(history().version().submission().parameters()).containsEntry("region", "n");
  }

  private Shell.Result apply(String parameters, Object... options) throws Exception {
    Files.writeString(
        dir.resolve("tolls.yaml"),
        "name: tolls\ncode: %s\nparameters: %s\n"
            .formatted(PipelineJar.of(dir, Tolls.class), parameters));
    return shell.run(Stream.concat(Stream.of("apply", "tolls.yaml"), Stream.of(options)).toArray());
  }

  private History history() throws IOException {
    return new Manifest(new DirectoryStore(dir.resolve("cluster/store")), "tolls").read();
  }

  /** Sends the next few vehicles across, and waits for their bills. */
  private void cross(boolean lorry, int count) throws Exception {
    var lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      int id = bills.size();
      int plate = id % totals.length;
      totals[plate] += lorry ? 5 : 1;
      lines.append("{\"id\":%d,\"plate\":\"p%d\",\"lorry\":%b}\n".formatted(id, plate, lorry));
      bills.add("{\"id\":%d,\"total\":%d}".formatted(id, totals[plate]));
    }
    Files.writeString(dir.resolve("in/a.jsonl"), lines, CREATE, APPEND);
    Outputs.await(dir.resolve("out"), bills.size());
  }

  private void submit() throws Exception {
    shell = new Shell(dir);
    Files.createDirectory(dir.resolve("in"));
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    shell.ok(
        "submit",
        PipelineJar.of(dir, Tolls.class),
        "--name",
        "tolls",
        "--parallelism",
        2,
        "--epoch",
        "300ms",
        "--set",
        "lorry=50",
        "--in",
        "crossings=in?follow=true",
        "--out",
        "bills=out");
  }
}
