package dev.reprise.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.cli.notifying.Notifying;
import dev.reprise.cli.notifying.Reporting;
import dev.reprise.cli.terminal.Exit;
import dev.reprise.fixtures.PipelineJar;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No command repeats a function's writes to another system, unless it is told that it may. */
@Execution(ExecutionMode.SAME_THREAD)
class SideEffectsIT {
  @TempDir static Path dir;
  private static Shell shell;
  private static Path sent;
  private static String line;

  @BeforeAll
  static void record() throws Exception {
    shell = new Shell(dir);
    sent = dir.resolve("sent");
    Files.move(PipelineJar.of(dir, Notifying.class), dir.resolve("job.jar"));
    Path greeting = Files.writeString(dir.resolve("greeting"), "hello");
    Files.writeString(
        Files.createDirectory(dir.resolve("in")).resolve("0.jsonl"),
        "{\"depot\":\"D1\",\"parcel\":\"P1\"}\n");
    ok("cluster up --dir cluster --nodes 1");
    String submit =
        "submit job.jar --name %1$s --parallelism 1 --wait --in in=in --out out=%1$s --set"
            + " greeting=%2$s --set sent=%3$s";
    ok(submit.formatted("writes", greeting, sent));
    ok(submit.formatted("reads", greeting, "nowhere"));
    line = ok("find writes --field parcel=P1").out().split(" ", -1)[0];
    ok("fetch writes --operator notify --epoch 1 --task 0 -o task.bundle");
  }

  @AfterAll
  static void stopTheCluster() throws Exception {
    run("cluster down --dir cluster");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "trace writes LINE",
        "trace writes --key D1",
        "replay task.bundle",
        "replay task.bundle --code job.jar --json",
        "keep task.bundle --set sent=elsewhere --project .",
        "audit writes",
        "try writes",
        "try writes --on-node",
        "repair writes --from-epoch 1 -o mended"
      })
  void aCommandStopsAtTheCallAndNamesItsLine(String command) throws Exception {
    Files.writeString(dir.resolve("pom.xml"), "<project/>");
    String before = Files.readString(sent);

    Shell.Result refused = run(command.replace("LINE", line)).exitedWith(Exit.CANNOT_VERIFY);

    assertThat(refused.out() + refused.err())
        .contains("java.io.FileWriter.<init>", "Notifying.greet(Notifying.java:41)", "--allow-io");
    assertThat(sent).hasContent(before);
  }

  @Test
  void anAuditGoesOnToTheOtherTasks() throws Exception {
    assertThat(run("audit writes").exitedWith(Exit.CANNOT_VERIFY).out())
        .containsPattern("[1-9]\\d* tasks? identical .*, 0 diverged, 1 could not be verified");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--chain LINE", "--output LINE", "--operator notify --epoch 1 --key D1"})
  void aFetchGivesItsBundleWithoutTheCall(String selection) throws Exception {
    String before = Files.readString(sent);

    ok("fetch writes -o some.bundle " + selection.replace("LINE", line));

    assertThat(sent).hasContent(before);
    assertThat(ok("replay some.bundle --allow-io").out()).startsWith("identical");
    Files.delete(dir.resolve("some.bundle"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"replay task.bundle", "try writes --on-node"})
  void theOptionLetsTheCallThrough(String command) throws Exception {
    long before = Files.size(sent);

    assertThat(ok(command + " --allow-io").out()).startsWith("identical");
    assertThat(Files.size(sent)).isGreaterThan(before);
  }

  @Test
  void aDryRunDoesNotRepeatWhatDefiningThePipelineDoes() throws Exception {
    Files.move(PipelineJar.of(dir, Reporting.class), dir.resolve("reporting.jar"));
    Path report = dir.resolve("report");
    ok(
        "submit reporting.jar --name reports --parallelism 1 --in in=in?follow=true --out"
            + " out=reports --set report="
            + dir.resolve("first-report"));
    ok("stop reports");
    Files.writeString(
        dir.resolve("reports.yaml"),
        """
        name: reports
        code: reporting.jar
        inputs: {in: "in?follow=true"}
        outputs: {out: reports}
        parameters: {report: %s}
        """
            .formatted(report));

    Shell.Result refused = run("apply --dry-run reports.yaml").exitedWith(Exit.CANNOT_VERIFY);

    assertThat(refused.err()).contains("Reporting.define", "--allow-io");
    assertThat(report).doesNotExist();
    run("apply --dry-run --allow-io reports.yaml").exitedWith(Exit.DIFFERS);
  }

  @Test
  void codeMayReadAFileAndWhatATrialWritesIsItsUsersAlone() throws Exception {
    ok("audit reads");
    ok("repair reads --from-epoch 1 -o repaired");
    ok("try reads --corrections corrections.jsonl");

    assertThat(mode("repaired")).isEqualTo("rwx------");
    assertThat(mode("corrections.jsonl")).isEqualTo("rw-------");
    assertThat(mode("task.bundle")).isEqualTo("rw-------");
  }

  private static String mode(String name) throws Exception {
    return PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve(name)));
  }

  private static Shell.Result ok(String command) throws Exception {
    return run(command).exitedWith(Exit.OK);
  }

  private static Shell.Result run(String command) throws Exception {
    return shell.run((Object[]) command.split(" ", -1));
  }
}
