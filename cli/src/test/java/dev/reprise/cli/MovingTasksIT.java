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
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Seats;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Pipelines on real nodes whose tasks keep moving, and the runbook's commands across those moves.
 */
class MovingTasksIT {
  private static final int PLATES = 20;

  @TempDir static Path dir;
  private static Shell shell;

  private final List<String> bills = new ArrayList<>();
  private final long[] totals = new long[PLATES];

  @BeforeAll
  static void up() throws Exception {
    shell = new Shell(dir);
    String options = Objects.requireNonNullElse(System.getenv("REPRISE_JAVA_OPTS"), "");
    shell
        .with(Map.of("REPRISE_JAVA_OPTS", options + " -Dreprise.restlessMillis=1"))
        .ok("cluster", "up", "--dir", "cluster", "--nodes", 3);
  }

  @AfterAll
  static void down() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void aWrongLineIsTracedFetchedKeptAndRepairedAcrossMoves() throws Exception {
    Files.createDirectory(dir.resolve("crossings"));
    Path jar = PipelineJar.of(dir, Tolls.class);
    submit(
        jar,
        "tolls",
        "--set=lorry=50",
        "--in=crossings=crossings?follow=true",
        "--out=bills=bills");
    cross("a", true);
    for (String file : List.of("a", "b", "a", "c")) {
      awaitMoveOfEachTask("tolls");
      cross(file, false);
    }
    shell.ok("stop", "tolls");
    assertNoGapAndIdentical("tolls");
    assertThat(shell.ok("status", "tolls").out())
        .containsPattern("moved +\\d+ tasks in \\d+ moves");

    String wrong =
        shell
            .ok("find", "tolls", "--field", "id=" + 4 * PLATES, "--json")
            .json()
            .getFirst()
            .get("id")
            .asText();
    assertThat(shell.ok("trace", "tolls", wrong).out())
        .contains("\"state\":53", "state 52 -> 53", "That record was sent by");
    shell.ok("fetch", "tolls", "--chain", wrong, "-o", "chain.bundle");
    assertThat(shell.ok("replay", "chain.bundle").out()).contains("identical");
    Path project = Files.createDirectory(dir.resolve("project"));
    shell.ok("keep", "chain.bundle", "--set=lorry=5", "--project", project, "--name=far");
    assertThat(project.resolve("src/test/resources/incidents/far.approved.jsonl"))
        .content()
        .contains("\"total\":9");

    shell
        .run("try", "tolls", "--set=lorry=5", "--from-epoch=1", "--corrections=tried")
        .exitedWith(Exit.DIFFERS);
    shell.ok("repair", "tolls", "--set=lorry=5", "--from-epoch=1", "-o", "mended");
    assertThat(dir.resolve("tried"))
        .hasSameBinaryContentAs(dir.resolve("mended/corrections.jsonl"));
    shell.ok("upgrade", "tolls", "--repair", "mended");
    shell.ok("resume", "tolls");
    awaitMoveOfEachTask("tolls");
    cross("b", true);
    shell.ok("cancel", "tolls");

    List<String> lines = Outputs.lines(dir.resolve("bills"));
    for (String text : Files.readAllLines(dir.resolve("mended/corrections.jsonl"))) {
      JsonNode it = Json.MAPPER.readTree(text);
      String line = it.get("line").asText();
      assertThat(it.get("action").asText().equals("add") ? lines.add(line) : lines.remove(line))
          .isTrue();
    }
    assertThat(lines).containsExactlyInAnyOrderElementsOf(bills);
  }

  @Test
  void aScriptsOpenWindowsAndItsJoinMoveWithTheirTasks() throws Exception {
    Path orders = Files.createDirectory(dir.resolve("orders")).resolve("all.jsonl");
    Files.writeString(
        dir.resolve("shares.sql"),
        """
        CREATE TABLE orders (shop INT, price INT, placed TIMESTAMP(3), WATERMARK FOR placed AS placed)
        WITH ('connector' = 'filesystem', 'path' = 'orders', 'format' = 'json', 'source.monitor-interval' = '1s');
        CREATE TABLE shares (shop INT, amount INT, everywhere INT)
        WITH ('connector' = 'filesystem', 'path' = 'shares', 'format' = 'json');
        CREATE VIEW hourly AS SELECT * FROM TUMBLE(TABLE orders, DESCRIPTOR(placed), INTERVAL '1' HOUR);
        INSERT INTO shares
        SELECT shop, amount, everywhere
        FROM (SELECT shop, window_start, SUM(price) AS amount FROM hourly GROUP BY shop, window_start, window_end) AS s
        JOIN (SELECT window_start, SUM(price) AS everywhere FROM hourly GROUP BY window_start, window_end) AS e
        ON s.window_start = e.window_start;
        """);
    submit("shares.sql", "shares");
    List<String> expected = new ArrayList<>();
    for (int half = 0; half <= 4; half++) {
      var lines = new StringBuilder();
      for (int shop = 1; shop <= 10; shop++) {
        lines.append(
            "{\"shop\":%d,\"price\":%d,\"placed\":\"2027-01-01 0%d:%d5:00\"}\n"
                .formatted(shop, shop + half, half / 2, half % 2 * 3));
        if (half % 2 == 1) {
          expected.add(
              "{\"shop\":%d,\"amount\":%d,\"everywhere\":%d}"
                  .formatted(shop, 2 * shop + 2 * half - 1, 110 + 10 * (2 * half - 1)));
        }
      }
      Files.writeString(orders, lines, CREATE, APPEND);
      long records = 10L * (half + 1);
      Outputs.eventually("the orders", () -> history("shares").sourceRecords() >= records);
      if (half % 2 == 0 && half < 4) {
        awaitMoveOfEachTask("shares");
      }
    }
    Outputs.await(dir.resolve("shares"), expected.size());
    shell.ok("cancel", "shares");

    assertThat(Outputs.lines(dir.resolve("shares"))).containsExactlyInAnyOrderElementsOf(expected);
    assertNoGapAndIdentical("shares");
  }

  private static void submit(Object code, String name, String... options) throws Exception {
    List<Object> words =
        new ArrayList<>(
            List.of("submit", code, "--name", name, "--parallelism=3", "--epoch=200ms"));
    words.addAll(List.of(options));
    shell.ok(words.toArray());
  }

  /** Sends each plate across once, and waits for the bills. */
  private void cross(String file, boolean lorry) throws Exception {
    var lines = new StringBuilder();
    for (int plate = 0; plate < PLATES; plate++) {
      int id = bills.size();
      totals[plate] += lorry ? 5 : 1;
      lines.append("{\"id\":%d,\"plate\":\"p%d\",\"lorry\":%b}\n".formatted(id, plate, lorry));
      bills.add("{\"id\":%d,\"total\":%d}".formatted(id, totals[plate]));
    }
    Files.writeString(dir.resolve("crossings/" + file + ".jsonl"), lines, CREATE, APPEND);
    Outputs.await(dir.resolve("bills"), bills.size());
  }

  /** Waits until each task has had a new owner within one attempt. */
  private static void awaitMoveOfEachTask(String name) throws Exception {
    History[] last = {history(name)};
    List<Plan.Task> unmoved = new ArrayList<>(last[0].version().plan().tasks());
    Outputs.eventually(
        "each task of " + name + " to move",
        () -> {
          History now = history(name);
          Seats before = last[0].seats();
          if (now.attempt() == last[0].attempt()) {
            unmoved.removeIf(task -> !Objects.equals(before.owner(task), now.seats().owner(task)));
          }
          last[0] = now;
          return unmoved.isEmpty();
        });
  }

  private static void assertNoGapAndIdentical(String name) throws Exception {
    History history = history(name);
    assertThat(history.setbacks().restarts()).isEmpty();
    assertThat(history.epochs()).allMatch(epoch -> epoch.status() == Epoch.Status.LISTED);
    assertThat(shell.ok("audit", name).out()).contains("identical");
  }

  private static History history(String name) throws IOException {
    return new Manifest(new DirectoryStore(dir.resolve("cluster/store")), name).read();
  }
}
