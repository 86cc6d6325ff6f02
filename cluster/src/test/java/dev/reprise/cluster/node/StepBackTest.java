package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Position;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Going back to an epoch reads again all that was read since, or stops. */
class StepBackTest {
  @TempDir Path dir;

  /** The file grew after the start of that epoch, or came after it. */
  @ParameterizedTest
  @ValueSource(strings = {"old", "new"})
  void aFileThatWasReadSinceAndDeletedMustBePutBack(String name) throws Exception {
    Path in = Files.createDirectory(dir.resolve("in"));
    Files.write(in.resolve("old"), List.of("{\"word\":\"a\"}"));
    Files.write(in.resolve("done"), List.of("{\"word\":\"b\"}"));
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      client.submit(
          new Job(
              "words",
              cluster.jar(Counting.class),
              Map.of(),
              Map.of("words", in + "?follow=true"),
              out("words"),
              2,
              Duration.ofMillis(200),
              null));
      eventually(() -> client.status("words").sourceRecords() == 2);
      long epoch = client.status("words").epoch() + 1;
      Files.write(in.resolve(name), List.of("{\"word\":\"c\"}"), CREATE, APPEND);
      eventually(() -> client.status("words").sourceRecords() == 3);
      Files.delete(in.resolve("done"));
      Files.move(in.resolve(name), dir.resolve("kept"));
      var manifest = new Manifest(cluster.store, "words");
      eventually(() -> lines(manifest) == (name.equals("old") ? 0 : 1));

      client.upgrade(
          "words",
          new Upgrade(
              null,
              Map.of(),
              Map.of(),
              out("again"),
              0,
              null,
              it -> it,
              List.of(),
              epoch,
              false,
              List.of(),
              List.of()));
      eventually(() -> String.valueOf(client.status("words").problem()).contains("lost=" + name));

      Files.move(dir.resolve("kept"), in.resolve(name));
      eventually(
          () -> Files.exists(dir.resolve("out-again")) && !cluster.output("again").isEmpty());
      assertThat(cluster.output("again")).containsExactly("{\"word\":\"c\",\"n\":1}");
    }
  }

  @Test
  void theFirstEpochOwesItsFilesTooAndAWaiverIsNotInherited() throws Exception {
    Path in = Files.createDirectory(dir.resolve("in"));
    Files.write(in.resolve("planned"), List.of("{\"word\":\"a\"}"));
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      Map<String, String> inputs = Map.of("words", in + "?follow=true&lost=later");
      Path jar = cluster.jar(Counting.class);
      client.submit(
          new Job("words", jar, Map.of(), inputs, out("words"), 2, Duration.ofMillis(200), null));
      var manifest = new Manifest(cluster.store, "words");
      Files.write(in.resolve("later"), List.of("{\"word\":\"b\"}"));
      eventually(() -> lines(manifest) == 2);
      Files.move(in.resolve("later"), dir.resolve("kept"));
      eventually(() -> lines(manifest) == 1);

      client.upgrade(
          "words",
          new Upgrade(
              null,
              Map.of(),
              Map.of(),
              out("again"),
              0,
              null,
              it -> it,
              List.of(),
              1,
              false,
              List.of(),
              List.of()));
      eventually(() -> String.valueOf(client.status("words").problem()).contains("lost=later"));

      Files.move(dir.resolve("kept"), in.resolve("later"));
      eventually(
          () -> Files.exists(dir.resolve("out-again")) && cluster.output("again").size() == 2);
    }
  }

  @Test
  void aStepBackMayGiveUpAFile() throws Exception {
    Path in = Files.createDirectory(dir.resolve("in"));
    Files.write(in.resolve("kept"), List.of("{\"word\":\"a\"}"));
    Files.write(in.resolve("gone"), List.of("{\"word\":\"b\"}"));
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      Map<String, String> inputs = Map.of("words", in + "?follow=true");
      Path jar = cluster.jar(Counting.class);
      client.submit(
          new Job("words", jar, Map.of(), inputs, out("words"), 1, Duration.ofMillis(200), null));
      var manifest = new Manifest(cluster.store, "words");
      eventually(() -> lines(manifest) == 2);
      Files.delete(in.resolve("gone"));
      eventually(() -> lines(manifest) == 1);

      client.upgrade(
          "words",
          new Upgrade(
              null,
              Map.of(),
              Map.of("words", in + "?follow=true&lost=gone"),
              out("again"),
              0,
              null,
              it -> it,
              List.of(),
              1,
              false,
              List.of(),
              List.of()));
      eventually(
          () -> Files.exists(dir.resolve("out-again")) && !cluster.output("again").isEmpty());
      assertThat(cluster.output("again")).containsExactly("{\"word\":\"a\",\"n\":1}");
    }
  }

  @Test
  void aRescaleDoesNotRenewAWaiver() throws Exception {
    Path in = Files.createDirectory(dir.resolve("in"));
    try (var cluster = new TestCluster(dir, 1)) {
      ClusterClient client = cluster.client;
      Map<String, String> inputs = Map.of("words", in + "?follow=true&rate=5&lost=later");
      Path jar = cluster.jar(Counting.class);
      client.submit(
          new Job("words", jar, Map.of(), inputs, out("words"), 1, Duration.ofMillis(200), null));
      var manifest = new Manifest(cluster.store, "words");
      eventually(() -> manifest.read().lastEpoch() > 0);
      Files.write(in.resolve("later"), Collections.nCopies(10_000, "{\"word\":\"b\"}"));
      eventually(() -> lines(manifest) > 0);
      client.stop("words");
      Files.delete(in.resolve("later"));
      client.rescale("words", 2);
      long stoppedAt = manifest.read().lastEpoch();
      client.resume("words");

      eventually(() ->
          manifest.read().lastEpoch() > stoppedAt || client.status("words").problem() != null);
      assertThat(manifest.read().lastEpoch()).isEqualTo(stoppedAt);
    }
  }

  private static long lines(Manifest manifest) throws Exception {
    return manifest.read().snapshots().stream()
        .flatMap(task -> task.positions().stream())
        .mapToLong(Position::lines)
        .sum();
  }

  private Map<String, String> out(String name) {
    return Map.of("counts", dir.resolve("out-" + name).toString());
  }
}
