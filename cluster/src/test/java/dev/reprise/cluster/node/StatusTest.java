package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What status says when files, the manifest or the store go away. */
class StatusTest {
  @TempDir Path dir;

  private Path follow(TestCluster cluster, String options) throws Exception {
    Path in = Files.createDirectory(dir.resolve("in"));
    Files.writeString(in.resolve("a"), "{\"word\":\"a\"}\n".repeat(1_000));
    cluster.client.submit(
        new Job(
            "words",
            cluster.jar(Counting.class),
            Map.of(),
            Map.of("words", in + "?follow=true" + options),
            Map.of("counts", dir.resolve("out").toString()),
            1,
            Duration.ofMillis(200),
            null));
    return in;
  }

  @Test
  void theRecordsOfADeletedFileStayInTheCount() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      Path in = follow(cluster, "");
      eventually(() -> cluster.client.status("words").sourceRecords() == 1_000);
      Files.delete(in.resolve("a"));
      var manifest = new Manifest(cluster.store, "words");
      eventually(
          () -> manifest.read().snapshots().stream().allMatch(it -> it.positions().isEmpty()));

      assertThat(cluster.client.stop("words").sourceRecords()).isEqualTo(1_000);
    }
  }

  @Test
  void outputThatCannotBePublishedAgesThoughEpochsHaveAFixedLength() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      Path in = follow(cluster, "");
      eventually(() -> cluster.client.status("words").published() > 0);
      Files.move(dir.resolve("out"), dir.resolve("moved"));
      Files.createFile(dir.resolve("out"));
      Files.writeString(in.resolve("b"), "{\"word\":\"b\"}\n");

      eventually(() -> cluster.client.status("words").freshness().ageMillis() > 1_000);
    }
  }

  @Test
  void noNodeIsNamedWhileNoTaskRuns() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      follow(cluster, "");
      eventually(() -> !cluster.client.status("words").nodes().isEmpty());

      assertThat(cluster.client.stop("words").nodes()).isEmpty();
    }
  }

  @Test
  void aPipelineThatCannotRunIsListedWithItsProblem() throws Exception {
    try (var cluster = new TestCluster(dir, 1)) {
      follow(cluster, "");
      cluster.stop(cluster.nodes.getFirst().member().address());
      cluster.store.put(
          "pipelines/words/manifest/marks/summary-0000000099", ByteBuffer.allocate(100));
      cluster.addNode();
      eventually(() -> TestCluster.liveNodes(cluster.client) == 1);
      eventually(() -> cluster.client.overview().leaders().containsKey("words"));

      assertThat(cluster.client.status())
          .singleElement()
          .satisfies(it -> assertThat(it.problem()).contains("is damaged"));
    }
  }

  @Test
  void aClientThatLosesTheStoreStillGetsStatus() throws Exception {
    var down = new AtomicBoolean();
    try (var cluster = new TestCluster(dir, 1);
        var client = ClusterClient.connect(failingWhile(down, cluster.store))) {
      follow(cluster, "");
      assertThat(client.status()).hasSize(1);
      down.set(true);

      assertThat(client.status()).map(PipelineStatus::name).isEqualTo(List.of("words"));
    }
  }

  private static Store failingWhile(AtomicBoolean down, Store store) {
    return (Store)
        Proxy.newProxyInstance(
            Store.class.getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              if (down.get() && List.of(method.getExceptionTypes()).contains(IOException.class)) {
                throw new IOException("the store is down");
              }
              try {
                return method.invoke(store, arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
