package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.paidvisits.PaidVisits;
import dev.reprise.fixtures.PipelineJar;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A kept line is that of a real run, or keep says that it is not. */
class KeptLinesIT {
  private static final String NOT_REAL = "a real run may give other values";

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

    assertThat(keep("cards").exitedWith(0).out()).doesNotContain(NOT_REAL);
    assertThat(dir.resolve("src/test/resources/incidents/it.approved.jsonl"))
        .content()
        .contains("{\"user\":\"ann\",\"cents\":168}");
  }

  @Test
  void aTotalOfSomeEventsIsNotCalledARealOne() throws Exception {
    for (int second = 0; second < 16; second++) {
      pay(second, second % 13 == 1 ? -20 : 300, false);
    }
    String epoch = run().split("\\.", -1)[3].substring(1);
    shell.ok("fetch", "p", "--operator=visit", "--task=0", "--epoch=1.." + epoch, "-o", "p.bundle");

    assertThat(keep("refunds").exitedWith(0).out()).contains(NOT_REAL);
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
