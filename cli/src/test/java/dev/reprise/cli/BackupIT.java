package dev.reprise.cli;

import static dev.reprise.cli.Outputs.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.backups.Numbering;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.BitSet;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The manual's steps for a backup and a restore, on real processes, while input keeps coming. */
class BackupIT {
  @TempDir Path dir;
  private Shell shell;
  private volatile boolean writing = true;

  @AfterEach
  void down() throws Exception {
    writing = false;
    shell.run("cluster", "down", "--dir", "cluster");
  }

  /** A copy of a store whose nodes are frozen is what a snapshot of its volume would be. */
  @ParameterizedTest
  @ValueSource(strings = {"stopped", "snapshot", "command"})
  void theNewPlaceGetsEverythingFromTheBackupOn(String how) throws Exception {
    shell = new Shell(dir);
    Files.createDirectory(dir.resolve("in"));
    var written = new FutureTask<>(this::write);
    Thread.ofPlatform().daemon().start(written);
    up();
    Path jar = PipelineJar.of(dir, Numbering.class);
    shell.ok(
        "submit",
        jar,
        "--name",
        "p",
        "--parallelism",
        2,
        "--epoch",
        "300ms",
        "--in",
        "in=in?follow=true",
        "--out",
        "out=out");
    awaitMoreOutput();

    if (how.equals("command")) {
      eventually(
          "a capture",
          () -> history("cluster/store").epochs().stream().anyMatch(it -> it.listChange() > 0));
      shell.ok("backup", "backup");
      assertThat(shell.ok("audit", "p", "--store", "backup").out()).contains("identical");
    } else if (how.equals("snapshot")) {
      // A thread stops only once it has had a core, and has left its system call.
      sh(
          """
          p=$(cat cluster/node-0/pid cluster/node-1/pid)
          kill -STOP $p
          for each in $p; do
            while grep -qs '^State:.[RSD]' /proc/$each/task/*/status; do sleep 0.05; done
          done
          mkdir backup && cp -a cluster/store/. backup
          copied=$?
          kill -CONT $p
          exit $copied
          """);
    } else {
      shell.ok("cluster", "down", "--dir", "cluster");
      sh("mkdir backup && cp -a cluster/store/. backup");
      up();
    }
    long backedUp = history("backup").published();
    awaitMoreOutput();

    shell.ok("cluster", "down", "--dir", "cluster");
    sh("mv cluster/store cluster/old");
    if (how.equals("command")) {
      shell.ok("restore", "--from", "backup");
    } else {
      sh("cp -a backup cluster/store");
    }
    up();
    awaitTheQuestion();
    BitSet before = numbers("out");
    assertThat(before.nextClearBit(0)).isPositive();
    assertThat(shell.run("restore").err()).contains("--republish");
    if (how.equals("stopped")) {
      assertThat(shell.ok("upgrade", "p", "--out", "out=again", "--redirect", "out").err())
          .contains("--inputs-whole");
      checkThatItStillWaits(backedUp);
      shell.ok("restore", "p", "--inputs-whole");
    } else {
      shell.ok("restore", "p", "--out", "out=again", "--inputs-whole");
    }
    writing = false;
    int count = written.get();

    eventually(
        "every record",
        () -> {
          BitSet all = numbers("again");
          all.or(before);
          return all.nextClearBit(0) == count;
        });
    assertThat(numbers("out")).isEqualTo(before);
    assertThat(numbers("again").length()).isEqualTo(count);
    // An epoch's files appear before the manifest says that it is published.
    eventually("a newer published epoch", () -> history("cluster/store").published() > backedUp);
    shell.ok("cancel", "p");
    assertThat(shell.ok("audit", "p").out()).contains("identical");
  }

  /** A restart lets one leader finish whatever it had begun, and has another judge afresh. */
  private void checkThatItStillWaits(long published) throws Exception {
    shell.ok("cluster", "down", "--dir", "cluster");
    up();
    awaitTheQuestion();
    assertThat(Outputs.files(dir.resolve("again"))).isEmpty();
    assertThat(history("cluster/store").published()).isEqualTo(published);
  }

  private void awaitTheQuestion() throws Exception {
    eventually(
        "the output to stop", () -> shell.run("status", "p").out().contains("reprise restore"));
  }

  /** About 5,000 numbers a second. */
  private int write() throws Exception {
    int next = 0;
    for (; writing; next += 100) {
      var lines = IntStream.range(next, next + 100).mapToObj(n -> "" + n).toList();
      Files.write(dir.resolve("in/a.jsonl"), lines, CREATE, APPEND);
      Thread.sleep(20);
    }
    return next;
  }

  private void up() throws Exception {
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 2);
  }

  /** Epochs that have committed already don't count, since a backup from now would have them. */
  private void awaitMoreOutput() throws Exception {
    long committed = history("cluster/store").lastEpoch();
    eventually("more output", () -> history("cluster/store").published() >= committed + 5);
  }

  private History history(String path) throws IOException {
    try (Store store = Stores.open(dir.resolve(path).toString())) {
      return new Manifest(store, "p").read();
    }
  }

  /** Those in a folder, of which none may be there twice. */
  private BitSet numbers(String folder) throws IOException {
    var numbers = new BitSet();
    var lines = Outputs.lines(dir.resolve(folder));
    lines.forEach(line -> numbers.set(Integer.parseInt(line)));
    assertThat(numbers.cardinality()).as("different numbers in %s", folder).isEqualTo(lines.size());
    return numbers;
  }

  private void sh(String command) throws Exception {
    new Shell(dir, Path.of("sh")).ok("-c", command);
  }
}
