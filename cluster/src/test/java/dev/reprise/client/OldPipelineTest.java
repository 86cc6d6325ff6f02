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
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
      assertThat(new Manifest(store, "p").read().version().plan().keyGroups()).isEqualTo(1024);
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

  @ParameterizedTest
  @ValueSource(strings = {"running", "drained", "cancelled"})
  void soIsOneInAnEpochThatAnEarlierReleaseCommitted(String state, @TempDir Path dir)
      throws Exception {
    Job job = job(dir, Indiscreet.class, state.equals("drained") ? "" : "?follow=true");
    var allowed = Map.of("reprise.publish-ignored", "counts");
    Path out = Files.createDirectory(dir.resolve("out"));
    try (Store store = Stores.open(dir + "/store")) {
      var manifest = new Manifest(store, "p");
      Version old;
      try (var _ = Node.start(Node.Options.local(store.url(), dir.resolve("old")));
          var client = ClusterClient.connect(store)) {
        submitAsAnEarlierRelease(client, store, job);
        old = manifest.read().version();
        client.upgrade("p", Upgrade.of(null, allowed, Map.of("counts", dir + "/unused")));
        while (manifest.read().sourceRecords() == 0) {
          Thread.sleep(20);
        }
      }
      commitAsAnEarlierRelease(store, old, state.equals("cancelled"));
      long term = Term.current(store).orElseThrow().number();

      try (var _ = Node.start(Node.Options.local(store.url(), dir.resolve("new")));
          var client = ClusterClient.connect(store)) {
        while (Term.current(store).orElseThrow().number() == term) {
          Thread.sleep(20);
        }
        while (!String.valueOf(client.status("p").problem()).contains("--redirect counts")) {
          assertThat(out).isDirectoryNotContaining("glob:**.jsonl");
          Thread.sleep(20);
        }
        var aside = Upgrade.of(null, allowed, Map.of("counts", dir + "/private"));
        long epoch = client.upgrade("p", aside.redirecting(List.of("counts"))).epoch();
        while (client.status("p").published() < epoch) {
          Thread.sleep(20);
        }
        assertThat(out).isDirectoryNotContaining("glob:**.jsonl");
        assertThat(dir.resolve("private")).isDirectoryContaining("glob:**.jsonl");
      }
    }
  }

  /** Writes the manifest again, with its epochs under that version, and with no tokens. */
  private static void commitAsAnEarlierRelease(Store store, Version version, boolean cancelled)
      throws IOException {
    var manifest = new Manifest(store, "p");
    History history = manifest.read();
    List<Entry> entries = new ArrayList<>();
    long attempt = 0;
    for (Epoch epoch : history.epochs()) {
      while (attempt < epoch.attempt()) {
        entries.add(new Entry.AttemptStarted(++attempt, List.of("node"), "it was submitted"));
      }
      entries.add(
          new Entry.EpochCommitted(
              attempt, epoch.number(), epoch.startMillis(), manifest.snapshots(epoch)));
      entries.add(new Entry.Gap(epoch.number(), Map.of()));
    }
    if (cancelled) {
      entries.add(new Entry.Cancelled());
    }
    for (Store.Listed object : store.list(Layout.pipeline("p") + "manifest/", "")) {
      store.delete(object.name());
    }
    var again = new Manifest(store, "p");
    long now = System.currentTimeMillis();
    Entry submitted = new Entry.Submitted("old", version.submission(), version.plan());
    History begun = again.append(History.EMPTY, history.fence(), now, List.of(submitted)).history();
    again.append(begun, history.fence(), now, entries);
  }

  /**
   * As in release 0.2.0, the code is not checked as new, and the plan names no lifetime and has
   * 1,024 key groups.
   */
  private static void submitAsAnEarlierRelease(ClusterClient client, Store store, Job job)
      throws Exception {
    while (Term.current(store).isEmpty()) {
      Thread.sleep(20);
    }
    StoredObject jar = client.storeJar(job, "");
    byte[] json = Json.bytes(client.plan(job, 1, () -> jar, Map.of(), false, Set.of()));
    String old = new String(json, UTF_8).replace("lifetime_ms", "unknown");
    var plan = new Plan(1024, Json.parse(old.getBytes(UTF_8), Plan.class).operators());
    var submission =
        ClusterClient.submission(job, jar, ClusterClient.captured(job, plan), Map.of(), null, null);
    client.ask(new Request.Submit("old", submission, plan));
  }
}
