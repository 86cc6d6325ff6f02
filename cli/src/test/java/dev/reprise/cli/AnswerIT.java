package dev.reprise.cli;

import static dev.reprise.cli.Outputs.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.versions.Tills;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskSnapshot;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A followed file that could be new or a repeat is answered from the command line. */
class AnswerIT {
  @TempDir Path dir;
  private Shell shell;

  @AfterEach
  void down() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void eachFileGetsItsOwnAnswer(boolean atOnce) throws Exception {
    shell = new Shell(dir);
    Path in = Files.createDirectory(dir.resolve("sales"));
    List<Path> files = List.of(in.resolve("a, new&.jsonl"), in.resolve("old.jsonl"));
    write(files);
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
    shell.ok(
        "submit",
        PipelineJar.of(dir, Tills.First.class),
        "--name",
        "tills",
        "--parallelism",
        2,
        "--epoch",
        "300ms",
        "--in",
        "sales=sales?follow=true",
        "--out",
        "receipts=out");
    Outputs.await(dir.resolve("out"), 2);
    for (Path file : files) {
      Files.delete(file);
    }
    eventually("the deletions", () -> snapshots().allMatch(it -> it.positions().isEmpty()));
    assertThat(shell.run("answer", "tills", "--new", "old.jsonl").exitedWith(Exit.USAGE).err())
        .contains("does not wait");

    write(files);
    eventually("two questions", () -> snapshots().mapToInt(it -> it.questions().size()).sum() == 2);
    assertThat(shell.ok("answer", "tills").out())
        .contains("sales: a, new&.jsonl", "sales: old.jsonl");
    if (atOnce) {
      try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
        var other = threads.submit(() -> shell.ok("answer", "tills", "--repeat", "old.jsonl"));
        shell.ok("answer", "tills", "--new", "a, new&.jsonl");
        other.get();
      }
    } else {
      shell.ok("answer", "tills", "--new", "a, new&.jsonl");
      shell.ok("answer", "tills", "--all", "repeat");
    }
    eventually(
        "the answers",
        () -> snapshots().flatMap(it -> it.positions().stream()).allMatch(it -> it.lines() == 1));
    assertThat(shell.ok("answer", "tills").out()).isEmpty();
    shell.ok("cancel", "tills");
    assertThat(Outputs.lines(dir.resolve("out")))
        .hasSize(3)
        .filteredOn(it -> it.contains("1000"))
        .hasSize(2);
    assertThat(shell.ok("audit", "tills").out()).contains("identical");
  }

  private void write(List<Path> files) throws Exception {
    for (int n = 0; n < files.size(); n++) {
      Path draft =
          Files.writeString(
              dir.resolve("draft"),
              "{\"id\":%d,\"shop\":\"s\",\"amount\":3}\n".formatted(1000 + n));
      Files.move(draft, files.get(n));
    }
  }

  private Stream<TaskSnapshot> snapshots() throws Exception {
    try (var store = new DirectoryStore(dir.resolve("cluster/store"))) {
      return new Manifest(store, "tills")
          .read().snapshots().stream().filter(it -> it.operator().equals("sales"));
    }
  }
}
