package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.TestCluster.counts;
import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.client.Upgrade;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.cluster.pipelines.Mixing;
import dev.reprise.cluster.pipelines.Watched;
import dev.reprise.connect.FolderUrl;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.PipelineStatus.State;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.RunNames;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ClusterTest {
  private TestCluster cluster;
  private ClusterClient client;
  private Path counting;

  @BeforeEach
  void start(@TempDir Path dir) throws Exception {
    cluster = new TestCluster(dir, 3);
    client = cluster.client;
    counting = cluster.jar(Counting.class);
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  @Test
  void aPipelineRunsAcrossTheNodesWithEveryEpochListed() throws Exception {
    client.submit(cluster.job("words", counting, 6, 50_000, 100_000));

    PipelineStatus end = client.await("words");

    assertThat(end.state()).isEqualTo(State.FINISHED);
    assertThat(end.nodes()).hasSizeGreaterThan(1);
    assertThat(end.attempt()).isEqualTo(1);
    assertThat(end.listed()).isEqualTo(end.epoch());
    assertThat(cluster.output("words")).isEqualTo(counts(50_000));
    assertThat(client.status()).extracting(PipelineStatus::name).containsExactly("words");
    assertThat(cluster.store.list(Layout.data("words"), ""))
        .filteredOn(it -> it.name().contains("/STATE-"))
        .isNotEmpty()
        .allMatch(it -> RunNames.isUnique(it.name()));
  }

  @Test
  void outputIsExactlyOnceThroughTheLossOfItsLeaderAndThenOfEveryNode() throws Exception {
    var words = new FollowedWords(cluster, counting, 60_000, 20_000);
    client.submit(words.job("words", 6));
    var waiting = new FutureTask<>(() -> client.await("words"));
    Thread.startVirtualThread(waiting);

    cluster.stop(words.afterAnotherCommit("words").leader());
    words.afterAnotherCommit("words");
    List.copyOf(cluster.nodes).forEach(node -> cluster.stop(node.member().address()));
    cluster.addNode();
    eventually(() -> TestCluster.liveNodes(client) > 0);
    words.append();

    words.endAndCheck("words");
    assertThat(waiting.get().state()).isEqualTo(State.CANCELLED);
    assertThat(waiting.get().attempt()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void aPatientSubmissionOutlastsTheLossOfEveryNode() throws Exception {
    var back =
        new FutureTask<>(() -> {
          Thread.sleep(12_000); // Longer than a client waits for an election.
          cluster.addNode();
          return true;
        });
    InvocationHandler downOnceTheJarIsStored =
        (_, method, arguments) -> {
          if (method.getName().equals("put") && arguments[0].toString().contains("/code/")) {
            List.copyOf(cluster.nodes).forEach(node -> cluster.stop(node.member().address()));
            Thread.startVirtualThread(back);
          }
          try {
            return method.invoke(cluster.store, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Class<?>[] types = {Store.class};
    var store =
        (Store) Proxy.newProxyInstance(getClass().getClassLoader(), types, downOnceTheJarIsStored);
    try (var patient = ClusterClient.connect(store)) {
      patient.submitPatiently(cluster.job("words", counting, 1, 100, 100_000));
      assertThat(back.get()).isTrue();
      assertThat(patient.await("words").state()).isEqualTo(State.FINISHED);
    }
    assertThat(cluster.output("words")).isEqualTo(counts(100));
  }

  @Test
  void aPipelineWithNoTaskOnALostNodeDoesNotNotice() throws Exception {
    var words = new FollowedWords(cluster, counting, 40_000, 20_000);
    client.submit(words.job("small", 1));
    client.submit(words.job("wide", 6));
    PipelineStatus small = words.afterAnotherCommit("small");
    PipelineStatus wide = words.afterAnotherCommit("wide");
    List<String> others = new ArrayList<>(wide.nodes());
    others.removeAll(small.nodes());
    others.remove(small.leader());

    cluster.stop(others.getFirst());
    words.append();

    assertThat(words.endAndCheck("wide").attempt()).isGreaterThan(wide.attempt());
    assertThat(words.endAndCheck("small").attempt()).isOne();
    assertThat(client.await("small").gaps()).isZero();
  }

  @Test
  void aLongBoundedInputDoesNotWaitForAnInputWithNoTime(@TempDir Path dir) throws Exception {
    int megabytes = 150; // More than a source may read beyond its consumers' watermark.
    Path timed = Files.createDirectory(dir.resolve("timed"));
    String line = "{\"word\":\"w\"}" + " ".repeat(1 << 20);
    Files.write(timed.resolve("0.jsonl"), Collections.nCopies(megabytes, line));
    Job job = cluster.job("mixed", cluster.jar(Mixing.class), 1, 0, 1);
    String untimed = job.inputs().get("words") + "&follow=true&idle=never";

    client.submit(
        new Job(
            job.name(),
            job.jar(),
            Map.of(),
            Map.of("words", timed.toString(), "untimed", untimed),
            job.outputs(),
            1,
            job.epoch(),
            List.of()));

    eventually(() -> client.status("mixed").sourceRecords() == megabytes);
  }

  @Test
  void rescalingKeepsEveryKeysState() throws Exception {
    var words = new FollowedWords(cluster, counting, 30_000, 20_000);
    client.submit(words.job("words", 2));
    words.afterAnotherCommit("words");

    assertThat(client.rescale("words", 5).parallelism()).isEqualTo(5);

    words.append();
    words.endAndCheck("words");
  }

  @Test
  void aCancelledPipelinesClassesAreReleased() throws Exception {
    List<WeakReference<?>> loaders = new CopyOnWriteArrayList<>();
    System.getProperties().put(Watched.LOADERS, loaders);
    try {
      var words = new FollowedWords(cluster, cluster.jar(Watched.class), 10_000, 1_000);
      client.submit(words.job("watched", 3));
      words.afterAnotherCommit("watched");
      assertThat(client.cancel("watched").state()).isEqualTo(State.CANCELLED);
    } finally {
      System.getProperties().remove(Watched.LOADERS);
    }

    assertThat(loaders).as("the client's loader, and the nodes'").hasSizeGreaterThan(1);
    eventually(() -> {
      System.gc();
      return loaders.stream().allMatch(loader -> loader.get() == null);
    });
  }

  @Test
  void survivorsGetFreshClassesSoThatNoStaticFieldOutlivesARollback() throws Exception {
    List<WeakReference<?>> loaders = new CopyOnWriteArrayList<>();
    System.getProperties().put(Watched.LOADERS, loaders);
    try {
      var words = new FollowedWords(cluster, cluster.jar(Watched.class), 30_000, 20_000);
      client.submit(words.job("watched", 3));
      String leader = words.afterAnotherCommit("watched").leader();
      int loaded = loaders.size();

      cluster.stop(leader);
      words.append();

      PipelineStatus end = words.endAndCheck("watched");
      assertThat(end.attempt()).isGreaterThan(1);
      assertThat(loaders).hasSizeGreaterThanOrEqualTo(loaded + end.nodes().size());
    } finally {
      System.getProperties().remove(Watched.LOADERS);
    }
  }

  @Test
  void aRequestThatCannotBeMetIsRefusedInWords() throws Exception {
    client.submit(cluster.job("words", counting, 1, 10_000, 1_000));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.submit(cluster.job("words", counting, 2, 10_000, 1_000)))
        .withMessageContaining("words");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.submit(cluster.job("other", Path.of("none.jar"), 1, 4, 1)))
        .withMessageContaining("none.jar is not a file");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.cancel("wrods"))
        .withMessageContaining("no pipeline is called 'wrods'");
    assertThatIllegalArgumentException().isThrownBy(() -> client.rescale("words", 0));
    assertThat(client.status("words").parallelism()).isEqualTo(1);
  }

  @Test
  void anOutputThatCouldNeverBePublishedIsRefusedAtOnce() throws Exception {
    Job job = cluster.job("words", counting, 1, 4, 1);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.submit(writingTo(counting + "/counts", job)))
        .withMessageContaining(counting + " is a file");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.submit(writingTo("unknown://folder", job)))
        .withMessageContaining("can't open unknown://");
    assertThat(client.status()).isEmpty();
  }

  @Test
  void anOutputInsideAnInputOrAmongTheStoresObjectsIsRefused() throws Exception {
    Job job = cluster.job("words", counting, 1, 4, 1);
    String input = FolderUrl.parse(job.inputs().get("words")).folder();

    for (String output : List.of(input, input + "/counts")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.submit(writingTo(output, job)))
          .withMessageContaining("is inside input 'words'");
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.submit(writingTo(cluster.store.url() + "/pipelines/words", job)))
        .withMessageContaining("the store's own objects");
    client.submit(writingTo(input + "-counts", job));
  }

  @Test
  void outputOfTheSameNameFromAnotherStoreIsNotReplaced(@TempDir Path elsewhere) throws Exception {
    String shared = elsewhere.resolve("out").toString();
    try (var earlier = new TestCluster(elsewhere, 1)) {
      earlier.client.submit(writingTo(shared, earlier.job("words", counting, 1, 4, 1_000)));
      earlier.client.await("words");
    }

    assertThatIllegalArgumentException()
        .isThrownBy(() -> client.submit(writingTo(shared, cluster.job("words", counting, 1, 8, 1))))
        .withMessageContaining("already has output of a pipeline called words");
    client.submit(writingTo(shared, cluster.job("word", counting, 1, 8, 1)));
  }

  @Test
  void aFolderIsTakenAtSubmissionBeforeItHasOutput(@TempDir Path elsewhere) throws Exception {
    String shared = elsewhere.resolve("out").toString();
    try (var rival = new TestCluster(elsewhere, 1)) {
      rival.client.submit(writingTo(shared, rival.job("words", counting, 1, 0, 1)));

      assertThatIllegalArgumentException()
          .isThrownBy(
              () -> client.submit(writingTo(shared, cluster.job("words", counting, 1, 8, 1))))
          .withMessageContaining("is in use by another pipeline called words");
    }
  }

  private static Job writingTo(String output, Job job) {
    return new Job(
        job.name(),
        job.jar(),
        job.parameters(),
        job.inputs(),
        Map.of("counts", output),
        1,
        job.epoch(),
        null);
  }

  @Test
  void aFollowedFileThatWentUncommittedStopsThePipelineUntilItIsGivenUp(@TempDir Path in)
      throws Exception {
    Job job = cluster.job("words", counting, 1, 0, 1);
    String url = in + "?follow=true";
    client.submit(
        new Job(
            "words",
            counting,
            Map.of(),
            Map.of("words", url),
            job.outputs(),
            1,
            Duration.ofHours(1),
            null));
    // It appears whole, since a file that was noted while it was empty is not owed.
    Path draft = Files.writeString(in.resolve(".drop"), "{\"word\":\"w0\"}\n");
    Path file = Files.move(draft, in.resolve("drop"));
    eventually(() -> notesOfFiles() > 0);
    Files.delete(file);

    client.upgrade("words", Upgrade.of(null, Map.of(), Map.of()));
    eventually(() -> String.valueOf(client.status("words").problem()).contains("lost=drop"));

    Files.writeString(in.resolve("next"), "{\"word\":\"w0\"}\n");
    client.upgrade(
        "words",
        new Upgrade(
            null,
            Map.of(),
            Map.of("words", url + "&lost=drop"),
            Map.of(),
            0,
            job.epoch(),
            it -> it,
            List.of(),
            0,
            false,
            List.of(),
            List.of()));
    eventually(() -> cluster.output("words").equals(TestCluster.counts(1)));
    eventually(() -> notesOfFiles() == 0);
  }

  private long notesOfFiles() throws IOException {
    return cluster.store.list(Layout.data("words"), "").stream()
        .filter(it -> it.name().contains("/SEEN-"))
        .count();
  }
}
