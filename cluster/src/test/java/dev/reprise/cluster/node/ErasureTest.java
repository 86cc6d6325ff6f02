package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.connect.Connector;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.ClusterStore;
import dev.reprise.client.Job;
import dev.reprise.cluster.pipelines.Cards;
import dev.reprise.cluster.quoting.Quoting;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.protocol.access.RoleGrant;
import dev.reprise.store.Checked;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.ScreenedManifest;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants a marker in state and in a crash, and searches the store and the log for it. */
@Tag("slow")
@Isolated // It replaces standard error.
class ErasureTest {
  private static final String CARD = "zq7Xk2Vw9Jp4Ty6B";

  private static final String KEPT_CARD = "Hm3Rd8Nc5Ls1Fg0W";

  @TempDir Path dir;
  private int sent;

  @Test
  void aPurgeTakesAnOldValueFromAPackThatAnotherTaskStillNeeds() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      submit(
          cluster,
          IntStream.range(0, 20).mapToObj(it -> line(it, it == 1 ? CARD : "other")).toList());
      awaitOutput(cluster);
      assertThat(filesWith(CARD)).anyMatch(it -> it.contains("STATE"));
      var first = TaskSnapshot.runs(new Manifest(cluster.store, "p").read().snapshots());
      eventually(() -> {
        send(List.of(line(1, "card " + sent)));
        awaitOutput(cluster);
        return !TaskSnapshot.runs(new Manifest(cluster.store, "p").read().snapshots())
            .containsAll(first);
      });
      cluster.client.stop("p");
      assertThat(TaskSnapshot.runs(new Manifest(cluster.store, "p").read().snapshots()))
          .containsAnyElementsOf(first);

      cluster.client.purge("p", Instant.EPOCH, Instant.now());

      assertThat(filesWith(CARD)).noneMatch(it -> Path.of(it).startsWith(dir.resolve("store")));
      for (var run : TaskSnapshot.runs(new Manifest(cluster.store, "p").read().snapshots())) {
        assertThat(Checked.read(cluster.store, run)).isNotEmpty();
      }
    }
  }

  @Test
  void theLogHasACrashsPlaceButNotItsRecord() throws Exception {
    PrintStream err = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try (var cluster = new TestCluster(dir, 1)) {
      submit(cluster, List.of(line(1, "other")));
      awaitOutput(cluster);
      send(List.of(line(-1, CARD)));
      eventually(() -> cluster.client.status("p").crash() != null);
      assertThat(cluster.client.status("p").crash().exception()).contains(CARD);
    } finally {
      System.setErr(err);
    }
    assertThat(log.toString(UTF_8))
        .contains("Cards.java", "no such customer")
        .contains("IllegalStateException")
        .doesNotContain(CARD);
  }

  @ParameterizedTest
  @ValueSource(strings = {"send://x", "service://x?delivery=at-least-once"})
  void theLogHasNoRecordThatAnOutputQuotes(String url) throws Exception {
    Path services = Files.createDirectories(dir.resolve("library/META-INF/services"));
    Files.writeString(services.resolve(Connector.class.getName()), Quoting.class.getName());
    Files.write(Files.createDirectory(dir.resolve("in")).resolve("a"), List.of('"' + CARD + '"'));
    PrintStream err = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try (var cluster = new TestCluster(dir, 1)) {
      cluster.client.submit(
          new Job(
              "p",
              PipelineJar.of(dir, Quoting.class, dir.resolve("library")),
              Map.of("url", url),
              Map.of("in", dir + "/in?follow=true"),
              Map.of("out", url),
              1,
              Duration.ofMillis(100),
              null));
      eventually(() -> cluster.client.status("p").toString().contains(CARD));
      eventually(() -> log.toString(UTF_8).contains("IOException"));
    } finally {
      System.setErr(err);
    }
    assertThat(log.toString(UTF_8)).doesNotContain(CARD);
  }

  @Test
  void aPurgeTakesTheDraftOfAWriterThatDied() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      submit(cluster, List.of(line(1, "other")));
      awaitOutput(cluster);
      for (String pipeline : List.of("p", "q")) {
        Path draft = dir.resolve("store/.reprise-draft-" + pipeline + "~of-a-killed-node");
        Files.writeString(draft, pipeline.equals("p") ? CARD : KEPT_CARD);
      }

      cluster.client.purge("p", Instant.EPOCH, Instant.now());

      assertThat(filesWith(CARD)).isEmpty();
      assertThat(filesWith(KEPT_CARD)).hasSize(1);
    }
  }

  @Test
  void theRoleOperateReadsAManifestWithNoParameterAndNoRecord() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      runToACrash(cluster, "p", new SplittableRandom(0), Map.of("account", KEPT_CARD));
      eventually(() -> new Manifest(cluster.store, "p").read().toString().contains(CARD));
      String token =
          new Keyring(cluster.store).create("ops", List.of(RoleGrant.parse("operate"))).text();
      try (var remote = new ClusterStore("reprise://" + cluster.nodes.getFirst().member(), token);
          var operator = ClusterClient.connect(remote)) {
        operator.stop("p");

        for (var object : remote.list("pipelines/p/manifest/", "")) {
          var bytes = ByteBuffer.allocate(1 << 20);
          try {
            remote.read(object.name(), 0, bytes);
          } catch (NoSuchFileException _) {
            // It has been trimmed.
          }
          assertThat(new String(bytes.array(), 0, bytes.position(), UTF_8))
              .doesNotContain(CARD, KEPT_CARD);
        }
        History seen = new Manifest(remote, "p").read();
        assertThat(seen.crashes().getLast().exception()).contains("Exception");
        String account = seen.version().submission().parameters().get("account");
        assertThat(ScreenedManifest.has(account, KEPT_CARD)).isTrue();
        assertThat(ScreenedManifest.has(account, CARD)).isFalse();
      }
    }
  }

  /** Each seed is a pipeline, with markers in a field that is not read, in state and in a crash. */
  @Test
  void noMarkerReachesTheRoleStatusOrOutlivesItsPurge() throws Exception {
    PrintStream err = System.err;
    var log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    List<String> names =
        IntStream.range(0, Integer.getInteger("seeds", 3)).mapToObj(it -> "p" + it).toList();
    try (var cluster = new TestCluster(dir, 2)) {
      String token =
          new Keyring(cluster.store).create("watcher", List.of(RoleGrant.parse("status"))).text();
      try (var remote = new ClusterStore("reprise://" + cluster.nodes.getFirst().member(), token);
          var watcher = ClusterClient.connect(remote)) {
        for (String name : names) {
          runToACrash(cluster, name, new SplittableRandom(names.indexOf(name)), Map.of());
          assertThat(watcher.status(name).toString())
              .contains("Exception")
              .doesNotContain(CARD, KEPT_CARD);
          cluster.client.cancel(name);
        }
      }
      assertThat(filesWith(CARD)).isNotEmpty();

      for (String name : names) {
        cluster.client.purge(name, Instant.EPOCH, Instant.now());
      }
      eventually(() -> filesWith(CARD).isEmpty());
      for (String name : names) {
        cluster.client.forget(name);
      }
      eventually(() -> filesWith(KEPT_CARD).isEmpty());
    } finally {
      System.setErr(err);
    }
    assertThat(log.toString(UTF_8)).doesNotContain(CARD, KEPT_CARD);
  }

  private void runToACrash(
      TestCluster cluster, String name, SplittableRandom random, Map<String, String> parameters)
      throws Exception {
    Path in =
        Files.createFile(Files.createDirectories(dir.resolve("in").resolve(name)).resolve("a"));
    cluster.client.submit(
        new Job(
            name,
            PipelineJar.of(dir, Cards.class),
            parameters,
            Map.of("in", in.getParent() + "?follow=true"),
            Map.of("out", cluster.outputFolder(name).toString()),
            1 + random.nextInt(4),
            Duration.ofMillis(100 + random.nextInt(400)),
            null));
    List<String> lines = new ArrayList<>();
    for (int round = random.nextInt(1, 4); round > 0; round--) {
      List<String> more =
          random
              .ints(random.nextInt(1, 20), 0, 30)
              .mapToObj(it -> line(it, KEPT_CARD + it).replace("}", ",\"note\":\"" + CARD + "\"}"))
              .toList();
      lines.addAll(more);
      Files.write(in, more, APPEND);
      eventually(() -> cluster.output(name).size() == lines.size());
    }
    Files.write(in, List.of(line(-1, CARD)), APPEND);
    eventually(() -> cluster.client.status(name).setbacks().toString().contains(CARD));
  }

  private void submit(TestCluster cluster, List<String> lines) throws Exception {
    Files.createFile(Files.createDirectory(dir.resolve("in")).resolve("a"));
    send(lines);
    cluster.client.submit(
        new Job(
            "p",
            PipelineJar.of(dir, Cards.class),
            Map.of(),
            Map.of("in", dir + "/in?follow=true"),
            Map.of("out", cluster.outputFolder("p").toString()),
            2,
            Duration.ofMillis(100),
            null));
  }

  private static String line(int customer, String card) {
    return "{\"customer\":%d,\"card\":\"%s\"}".formatted(customer, card);
  }

  private void send(List<String> lines) throws IOException {
    Files.write(dir.resolve("in/a"), lines, APPEND);
    sent += lines.size();
  }

  private void awaitOutput(TestCluster cluster) throws Exception {
    eventually(() -> cluster.output("p").size() == sent);
  }

  private List<String> filesWith(String marker) throws IOException {
    List<String> found = new ArrayList<>();
    for (Path file : TestCluster.filesUnder(dir)) {
      try {
        if (!file.startsWith(dir.resolve("in"))
            && Files.readString(file, ISO_8859_1).contains(marker)) {
          found.add(file.toString());
        }
      } catch (NoSuchFileException _) {
        // It has been collected since it was listed.
      }
    }
    return found;
  }
}
