package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.paidvisits.PaidVisits;
import dev.reprise.cli.paidvisits.TimedVisits;
import dev.reprise.fixtures.PipelineJar;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A kept line is that of a real run. */
class KeptLinesIT {
  @TempDir Path dir;
  private Shell shell;
  private final StringBuilder input = new StringBuilder();

  @BeforeEach
  void up() throws Exception {
    shell = new Shell(dir);
    shell.ok("cluster", "up", "--dir", "cluster", "--nodes", 1);
  }

  @AfterEach
  void down() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void aSessionThatTheFixMakesLongerHasAllItsPayments() throws Exception {
    pay(0, 36, false);
    pay(2, 23, true);
    pay(4, 28, false);
    pay(7, 32, false);
    pay(11, 49, true);
    shell.ok("fetch", "p", "--chain", run(), "-o", "p.bundle");

    keep("cards").exitedWith(0);
    assertThat(dir.resolve("src/test/resources/incidents/it.approved.jsonl"))
        .content()
        .contains("{\"user\":\"ann\",\"cents\":168}");
  }

  /** The last visit keeps the fix's timer within the chain, or leaves it beyond its end. */
  @ParameterizedTest
  @CsvSource({"clicks, 300", "clicks, 115", "orders, 300"})
  void aMovedTimersLineIsNotTakenForAnEarlierOne(String kind, int last) throws Exception {
    Path in = Files.createFile(Files.createDirectory(dir.resolve("in")).resolve("a.jsonl"));
    Path jar = PipelineJar.of(dir, TimedVisits.class);
    pay(0, 1, false);
    input.append(other(50));
    pay(100, 2, false);
    pay(101, 3, false);
    pay(102, 4, false);
    Files.writeString(in, input + other(last));
    shell.ok(
        "submit",
        jar,
        "--name=p",
        "--in=in=in?follow=true",
        "--out=out=out",
        "--parallelism=1",
        "--set=kind=" + kind);
    String line = "{\"user\":\"ann\",\"cents\":%d}".formatted(kind.equals("clicks") ? 9 : 4);
    Outputs.await(dir.resolve("out"), kind.equals("clicks") ? 3 : 5);
    shell.ok("stop", "p");
    String id =
        shell.ok("find", "p", "--match=" + line, "--json").json().getFirst().get("id").asText();
    shell.ok("fetch", "p", "--chain", id, "-o", "p.bundle");

    keep("longer").exitedWith(0);
    assertThat(dir.resolve("src/test/resources/incidents/it.approved.jsonl"))
        .content()
        .contains(line);
  }

  /** A record of the key lies between production's two timers, and the fix's are both later. */
  @Test
  void norIsItIfTheChainEndsBeforeAnyOfTheFixsTimers() throws Exception {
    Path in = Files.createFile(Files.createDirectory(dir.resolve("in")).resolve("a.jsonl"));
    pay(0, 1, false);
    pay(2, 2, false);
    input.append(other(11));
    pay(11, 3, false);
    Files.writeString(in, input + other(13));
    Path jar = PipelineJar.of(dir, TimedVisits.class);
    shell.ok(
        "submit",
        jar,
        "--name=p",
        "--in=in=in?follow=true",
        "--out=out=out",
        "--parallelism=1",
        "--set=kind=orders");
    Outputs.await(dir.resolve("out"), 2);
    shell.ok("stop", "p");
    String id =
        shell.ok("find", "p", "--field=cents=2", "--json").json().getFirst().get("id").asText();
    shell.ok("fetch", "p", "--chain", id, "-o", "p.bundle");

    assertThat(keep("longer").exitedWith(3).err()).contains("which line", "more epochs");
  }

  private static String other(int second) {
    return "{\"user\":\"bob\",\"ts\":%d,\"cents\":0,\"card\":false}\n"
        .formatted(1_767_225_600_000L + second * 1000L);
  }

  @ParameterizedTest
  @CsvSource({"16, 4160", "200, 54880"})
  void aWholeTasksTestHasTheTotalOfAllItsEvents(int payments, int total) throws Exception {
    for (int second = 0; second < payments; second++) {
      pay(second, second % 13 == 1 ? -20 : 300, false);
    }
    String epoch = run().split("\\.", -1)[3].substring(1);
    shell.ok("fetch", "p", "--operator=visit", "--task=0", "--epoch=1.." + epoch, "-o", "p.bundle");

    keep("refunds").exitedWith(0);
    String name = payments > 64 ? "it.line.approved.jsonl" : "it.approved.jsonl";
    assertThat(dir.resolve("src/test/resources/incidents/" + name))
        .content()
        .contains("{\"user\":\"ann\",\"cents\":%d}".formatted(total));
  }

  @Test
  void aRefusalNamesTheEventsThatTheChainLacks() throws Exception {
    pay(0, 36, false);
    pay(2, 23, true);
    shell.ok("fetch", "p", "--chain", run(), "-o", "p.bundle");
    shell.ok("cluster", "down", "--dir", "cluster");
    Files.move(dir.resolve("cluster"), dir.resolve("elsewhere"));

    assertThat(keep("cards").exitedWith(3).err()).contains("The chain lacks", "--wide");
  }

  private void pay(int second, int cents, boolean card) {
    input.append(
        "{\"user\":\"ann\",\"ts\":%d,\"cents\":%d,\"card\":%b}\n"
            .formatted(1_767_225_600_000L + second * 1000L, cents, card));
  }

  /** Returns the id of the only line. */
  private String run() throws Exception {
    Files.writeString(Files.createDirectory(dir.resolve("in")).resolve("a.jsonl"), input);
    Path jar = PipelineJar.of(dir, PaidVisits.class);
    shell.ok("submit", jar, "--name=p", "--in=in=in", "--out=out=out", "--parallelism=1", "--wait");
    return shell.ok("find", "p", "--match=ann", "--json").json().getFirst().get("id").asText();
  }

  private Shell.Result keep(String fix) throws Exception {
    return shell.run("keep", "p.bundle", "--set=fix=" + fix, "--project=.", "--name=it");
  }
}
