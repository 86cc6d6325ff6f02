package dev.reprise.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.cluster.node.Node;
import dev.reprise.cluster.pipelines.Indiscreet;
import dev.reprise.cluster.pipelines.Outlawed;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.Request;
import dev.reprise.protocol.Term;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class OldPipelineTest {
  @Test
  void aRecordIsSetAsideInCodeThatWouldNowBeRefused(@TempDir Path dir) throws Exception {
    Path in = Files.createDirectory(dir.resolve("in"));
    Files.write(in.resolve("0.jsonl"), List.of("junk", "{\"word\":\"a\"}"));
    var job =
        new Job(
            "p",
            PipelineJar.of(dir, Outlawed.class),
            Map.of(),
            Map.of("words", in.toString()),
            Map.of("counts", dir + "/out"),
            1,
            Duration.ofMillis(200),
            null);
    try (Store store = Stores.open(dir + "/store");
        var _ = Node.start(Node.Options.local(store.url(), dir.resolve("node")));
        var client = ClusterClient.connect(store)) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> client.submit(job))
          .withMessageContaining("would never expire");
      submitAsAnEarlierRelease(client, store, job);
      for (var status = client.status("p");
          status.crash() == null || status.crash().evidence() == null;
          status = client.status("p")) {
        Thread.sleep(20);
      }

      client.setAside("p", Map.of("dead-letters", dir + "/dead"), _ -> {});

      assertThat(client.await("p").state()).isEqualTo(PipelineStatus.State.FINISHED);
      assertThat(dir.resolve("dead")).isDirectoryContaining("glob:**.jsonl");
    }
  }

  private static Job job(Path dir, Class<?> code, String options) throws Exception {
    Path in = Files.createDirectory(dir.resolve("in"));
    Files.write(in.resolve("0.jsonl"), List.of("{\"word\":\"a\"}"));
    return new Job(
        "p",
        PipelineJar.of(dir, code),
        Map.of(),
        Map.of("words", in + options),
        Map.of("counts", dir + "/out"),
        1,
        Duration.ofMillis(200),
        null);
  }

  @Test
  void aLifetimeThatAnOldPlanLeftOutBarsNothingThatKeepsTheCode(@TempDir Path dir)
      throws Exception {
    Job job = job(dir, Outlawed.class, "?follow=true");
    try (Store store = Stores.open(dir + "/store");
        var _ = Node.start(Node.Options.local(store.url(), dir.resolve("node")));
        var client = ClusterClient.connect(store)) {
      submitAsAnEarlierRelease(client, store, job);
      while (new Manifest(store, "p")
          .read().snapshots().stream().allMatch(it -> it.runs().isEmpty())) {
        Thread.sleep(20);
      }

      client.upgrade("p", Upgrade.of(null, Map.of("reprise.missing-schemas", "1"), Map.of()));

      assertThat(new Manifest(store, "p").read().version().submission().parameters()).hasSize(1);
    }
  }

  @Test
  void anIgnoredFieldIsPublishedOnlyOnceItsOwnerSaysSo(@TempDir Path dir) throws Exception {
    Job job = job(dir, Indiscreet.class, "");
    try (Store store = Stores.open(dir + "/store");
        var _ = Node.start(Node.Options.local(store.url(), dir.resolve("node")));
        var client = ClusterClient.connect(store)) {
      submitAsAnEarlierRelease(client, store, job);
      while (!String.valueOf(client.status("p").problem()).contains("publish-ignored=counts")) {
        Thread.sleep(20);
      }
      assertThat(client.status("p").epoch()).isZero();

      client.upgrade("p", Upgrade.of(null, Map.of("reprise.publish-ignored", "counts"), Map.of()));

      assertThat(client.await("p").state()).isEqualTo(PipelineStatus.State.FINISHED);
      assertThat(dir.resolve("out")).isDirectoryContaining("glob:**.jsonl");
    }
  }

  /** As in release 0.2.0, the code is not checked as new, and the plan names no lifetime. */
  private static void submitAsAnEarlierRelease(ClusterClient client, Store store, Job job)
      throws Exception {
    while (Term.current(store).isEmpty()) {
      Thread.sleep(20);
    }
    StoredObject jar = client.storeJar(job, "");
    byte[] json = Json.bytes(client.plan(job, 1, () -> jar, Map.of(), false, Set.of()));
    String old = new String(json, UTF_8).replace("lifetime_ms", "unknown");
    Plan plan = Json.parse(old.getBytes(UTF_8), Plan.class);
    var submission =
        ClusterClient.submission(job, jar, ClusterClient.captured(job, plan), Map.of(), null, null);
    client.ask(new Request.Submit("old", submission, plan));
  }
}
