package dev.reprise.cli;

import static dev.reprise.cli.Outputs.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.versions.Tills;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One pipeline's life on a cluster of real processes, with every receipt checked. */
class LifecycleIT {
  @TempDir Path dir;
  private Shell shell;
  private final List<String> receipts = new ArrayList<>();
  private final Map<String, long[]> tills = new HashMap<>();

  @AfterEach
  void down() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void survivesBadInputACrashLoopUpgradesAStopAndARewind() throws Exception {
    shell = new Shell(dir);
    Files.createDirectory(dir.resolve("sales"));
    sell(900, 3);
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 2);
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
    expectAllReceipts();

    setsAsideOneBadLine();
    refusesAnIncompatibleState();
    long fixedAt = upgradesOutOfACrashLoop();
    stopsAndResumes();
    runsAgainFrom(fixedAt);

    shell.ok("cancel", "tills");
    assertThat(shell.ok("audit", "tills").out()).contains("identical");
  }

  private void setsAsideOneBadLine() throws Exception {
    Files.writeString(dir.resolve("sales/a.jsonl"), "{\"id\":\"x\"}\n", APPEND);
    sell(30, 5);
    eventually("a crash", () -> !history().crashes().isEmpty());
    eventually(
        "the leader to know of it", () -> shell.ok("status", "tills").out().contains("crash     "));
    assertThat(shell.ok("status", "tills").out())
        .contains("a.jsonl line 901", "field id")
        .doesNotContain("crash     over");
    assertThat(Outputs.lines(dir.resolve("out"))).hasSize(900);

    assertThat(shell.run("dead-letter", "tills").exitedWith(Exit.USAGE).err())
        .contains("dead-letters");
    shell.ok("dead-letter", "tills", "--out", "dead-letters=dead");
    expectAllReceipts();
    assertThat(Outputs.await(dir.resolve("dead"), 1))
        .singleElement()
        .asString()
        .contains(
            "\"partition\":\"a.jsonl\",\"position\":901", "\"text\":\"{\\\"id\\\":\\\"x\\\"}\"");
  }

  private void refusesAnIncompatibleState() throws Exception {
    String version = history().version().request();
    assertThat(
            shell
                .run("upgrade", "tills", PipelineJar.of(dir, Tills.Incompatible.class))
                .exitedWith(Exit.USAGE)
                .err())
        .contains("Till.total", "it was long, and is now string");
    assertThat(history().version().request()).isEqualTo(version);
  }

  private long upgradesOutOfACrashLoop() throws Exception {
    sell(3, Tills.REFUND);
    eventually("a crash", () -> history().crashes().getLast().operator().equals("till"));

    Path second = PipelineJar.of(dir, Tills.Second.class);
    assertThat(
            shell
                .run("upgrade", "tills", second, "--out", "counts=counts")
                .exitedWith(Exit.USAGE)
                .err())
        .contains("Till.lastShop is gone", "--keep-state till");
    shell.ok(
        "upgrade",
        "tills",
        second,
        "--out",
        "counts=counts",
        "--parallelism",
        3,
        "--keep-state",
        "till");
    expectAllReceipts();
    assertThat(Outputs.await(dir.resolve("counts"), 3)).containsExactly("1", "2", "3");
    assertThat(shell.ok("status", "tills").out()).contains("crash     over", "no refunds");

    // The epoch's bundle starts from state that the old code wrote; the crash has the old code.
    History upgraded = history();
    long next =
        upgraded.epochs().stream()
            .filter(it -> it.attempt() >= upgraded.version().firstAttempt())
            .findFirst()
            .orElseThrow()
            .number();
    long epoch = epochOfLastReceipt();
    eventually(
        "its captures", () -> history().pending().stream().allMatch(it -> it.number() > epoch));
    shell.ok(
        "fetch",
        "tills",
        "--operator",
        "till",
        "--epoch",
        next + ".." + epoch,
        "--key",
        "s0",
        "-o",
        "new.bundle");
    assertThat(shell.ok("replay", "new.bundle", "--print").out()).contains("\"sales\":311");
    shell.ok("fetch", "tills", "--crash", "-o", "old.bundle");
    assertThat(shell.ok("replay", "old.bundle").out()).contains("no refunds");
    return next;
  }

  private void stopsAndResumes() throws Exception {
    assertThat(shell.ok("stop", "tills").out()).startsWith("tills: stopped");
    long last = history().lastEpoch();
    sell(30, 7);
    assertThat(shell.ok("upgrade", "tills", "--capture", "all").out()).startsWith("tills: stopped");
    assertThat(history().lastEpoch()).isEqualTo(last);
    shell.ok("resume", "tills");
    expectAllReceipts();
  }

  private void runsAgainFrom(long epoch) throws Exception {
    List<String> again = receipts.subList(930, receipts.size());
    shell.ok(
        "fork",
        "tills",
        "copy",
        "--from-epoch",
        epoch,
        "--out",
        "receipts=copy",
        "--out",
        "counts=copy-counts",
        "--out",
        "dead-letters=copy-dead",
        "--keep-state=till");
    assertThat(Outputs.await(dir.resolve("copy"), again.size()))
        .containsExactlyInAnyOrderElementsOf(again);

    assertThat(
            shell
                .run("upgrade", "tills", "--from-epoch", epoch, "--keep-state=till")
                .exitedWith(Exit.USAGE)
                .err())
        .contains("receipts", "--republish");
    shell.ok("upgrade", "tills", "--from-epoch", epoch, "--republish", "--keep-state=till");
    receipts.addAll(List.copyOf(again));
    expectAllReceipts();
  }

  private void sell(int count, long amount) throws IOException {
    var lines = new StringBuilder();
    for (int i = 0; i < count; i++) {
      int id = receipts.size();
      String shop = "s" + id % 3;
      long[] till = tills.computeIfAbsent(shop, _ -> new long[2]);
      till[0] += amount;
      till[1]++;
      lines.append("{\"id\":%d,\"shop\":\"%s\",\"amount\":%d}\n".formatted(id, shop, amount));
      receipts.add(
          "{\"id\":%d,\"shop\":\"%s\",\"total\":%d,\"sales\":%d}"
              .formatted(id, shop, till[0], till[1]));
    }
    Files.writeString(dir.resolve("sales/a.jsonl"), lines, CREATE, APPEND);
  }

  private void expectAllReceipts() throws Exception {
    assertThat(Outputs.await(dir.resolve("out"), receipts.size()))
        .containsExactlyInAnyOrderElementsOf(receipts);
  }

  private long epochOfLastReceipt() throws IOException {
    String file = Outputs.files(dir.resolve("out")).getLast().getFileName().toString();
    return Long.parseLong(file.split("-", -1)[1].substring(1));
  }

  private History history() throws IOException {
    try (Store store = Stores.open(dir.resolve("cluster/store").toString())) {
      return new Manifest(store, "tills").read();
    }
  }
}
