package dev.reprise.cli;

import static dev.reprise.fixtures.Await.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.cli.moves.Moves;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Trials of what only a real cluster records: nodes that differ, and answers about files. */
class TrialIT {
  @TempDir Path dir;
  private Shell shell;

  @AfterEach
  void down() throws Exception {
    shell.run("cluster", "down", "--dir", "cluster");
  }

  @Test
  void aConstantHasTheZoneOfEachTasksOwnNode() throws Exception {
    start("TZ", "Asia/Tokyo", "America/Lima");
    checkBothZonesAreTried();
  }

  @Test
  void aConstantHasTheZoneThatAClientSetOnEachOfTwoLikeNodes() throws Exception {
    start("SITE_ZONE", "Asia/Tokyo", "America/Lima");
    checkBothZonesAreTried();
  }

  private void checkBothZonesAreTried() throws Exception {
    Files.write(dir.resolve("in/a.csv"), IntStream.range(0, 50).mapToObj(i -> i + ",b").toList());
    Outputs.await(dir.resolve("out"), 50);
    stop();

    assertThat(String.join(" ", Outputs.lines(dir.resolve("out")))).contains("Tokyo", "Lima");
    assertThat(shell.ok("audit", "moves").out()).startsWith("identical");
    assertThat(shell.ok("try", "moves", "--from-epoch", 1).out()).startsWith("identical");
  }

  @Test
  void aFileThatComesBackAfterAnotherHasItsOwnHeader() throws Exception {
    tryHeadersAround("to,from\ndd,cc\n", false).exitedWith(1);

    List<String> lines = Outputs.lines(dir.resolve("out"));
    for (String text : Files.readAllLines(dir.resolve("corrections"))) {
      JsonNode it = Json.MAPPER.readTree(text);
      String line = it.get("line").asText();
      assertThat(it.get("action").asText().equals("add") ? lines.add(line) : lines.remove(line))
          .isTrue();
    }
    assertThat(lines).containsExactlyInAnyOrder("a>b UTC", "cc>dd UTC", "e>f UTC");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noHeaderIsGuessedIfBothFilesEndedAtOnePlace(boolean afterTheFirstLeft) throws Exception {
    Shell.Result result = tryHeadersAround("to,from\nd,c\n", afterTheFirstLeft).exitedWith(3);

    assertThat(result.out() + result.err()).contains("needs the file's header");
    assertThat(dir.resolve("corrections")).doesNotExist();
  }

  @Test
  void aFileOfAnotherNameThatLeftBeforeTheRangeRaisesNoDoubt() throws Exception {
    start("TZ", "UTC");
    readAndMoveAway("b.csv", "to,from\nd,c\n", "other", 2);
    long from = history().lastEpoch() + 1;
    readAndMoveAway("a.csv", "from,to\na,b\n", "first", 4);
    Files.move(Files.writeString(dir.resolve("first"), "e,f\n", APPEND), dir.resolve("in/a.csv"));
    eventually(
        "the new row, or a question",
        () ->
            Outputs.lines(dir.resolve("out")).size() == 5
                || shell.run("status", "moves").out().contains("reprise answer"));
    shell.run("answer", "moves", "--all", "repeat");
    Outputs.await(dir.resolve("out"), 5);
    stop();

    shell.run("try", "moves", "--set", "header=true", "--from-epoch", from).exitedWith(1);
  }

  /** One file leaves, another has its name for a while, and the first comes back with a new row. */
  private Shell.Result tryHeadersAround(String other, boolean afterTheFirstLeft) throws Exception {
    start("TZ", "UTC");
    readAndMoveAway("a.csv", "from,to\na,b\n", "first", 2);
    long from = afterTheFirstLeft ? history().lastEpoch() + 1 : 1;
    readAndMoveAway("a.csv", other, "second", 4);
    Files.move(Files.writeString(dir.resolve("first"), "e,f\n", APPEND), dir.resolve("in/a.csv"));
    Outputs.await(dir.resolve("out"), 5);
    stop();
    return shell.run(
        "try",
        "moves",
        "--set",
        "header=true",
        "--from-epoch",
        from,
        "--corrections",
        "corrections");
  }

  private void readAndMoveAway(String name, String text, String to, int lines) throws Exception {
    Path file = Files.move(Files.writeString(dir.resolve(to), text), dir.resolve("in/" + name));
    Outputs.await(dir.resolve("out"), lines);
    Files.move(file, dir.resolve(to));
    // The folder is listed before each commit, but the next may have had its listing already.
    long seen = history().lastEpoch() + 3;
    eventually("epoch " + seen, () -> history().lastEpoch() >= seen);
  }

  /** Starts a node for each zone, which it finds in an environment variable, and a task on each. */
  private void start(String variable, String... zones) throws Exception {
    shell = new Shell(dir);
    Files.createDirectory(dir.resolve("in"));
    for (int i = 0; i < zones.length; i++) {
      shell
          .with(Map.of(variable, zones[i]))
          .ok("cluster", "up", "--dir", "cluster", "--nodes", i + 1);
    }
    shell.ok(
        "submit",
        PipelineJar.of(dir, Moves.class),
        "--name=moves",
        "--parallelism=" + zones.length,
        "--epoch=300ms",
        "--set=client=" + variable.equals("SITE_ZONE"),
        "--in=in=in?follow=true",
        "--out=out=out");
  }

  private void stop() throws Exception {
    shell.ok("stop", "moves");
    eventually("every capture", () -> history().pending().isEmpty());
  }

  private History history() throws IOException {
    return new Manifest(new DirectoryStore(dir.resolve("cluster/store")), "moves").read();
  }
}
