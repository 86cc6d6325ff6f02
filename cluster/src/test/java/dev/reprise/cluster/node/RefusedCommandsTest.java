package dev.reprise.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.client.RestoreChoice;
import dev.reprise.client.Upgrade;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Whatever a command is refused for, and whatever else it asked, the store and the pipelines stay
 * as they were.
 */
@Tag("slow")
class RefusedCommandsTest {
  @TempDir Path dir;
  private TestCluster cluster;
  private ClusterClient client;
  private Table table;
  private Job good;
  private Random random;

  private interface Command {
    void run() throws Exception;
  }

  /** {@code why} is a part of its message. */
  private record Refusal(String why, Command command) {}

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("seeds", 2));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void nothingChanges(long seed) throws Exception {
    random = new Random(seed);
    table = new Table(dir);
    good = table.job("p", table.folder.toString(), "a,b");
    Files.writeString(dir.resolve("file"), "");
    start();
    try (var _ = cluster) {
      table.send();
      for (String name : List.of("p", "ended", "purged")) {
        client.submit(job(name, Map.of("a", dir + "/" + name, "b", dir + "/" + name), Map.of()));
        table.awaitPublished(client, name);
        var _ = name.equals("p") ? client.stop(name) : client.cancel(name);
      }
      client.purge("purged", Instant.EPOCH, Instant.now().plusSeconds(60));
      refuseEach(ofARunningStore());
    }
    Restores.putBack(Restores.copy(dir.resolve("store"), dir.resolve("backup")), dir, false);
    start();
    try (var _ = cluster) {
      refuseEach(ofARestoredStore());
    }
  }

  private void start() throws Exception {
    cluster = new TestCluster(dir, 1);
    client = cluster.client;
  }

  private List<Refusal> ofARunningStore() {
    Map<String, String> secret = Map.of("password", "hunter2");
    return List.of(
        new Refusal(
            "already has output",
            () -> client.submit(job("purged", outputs(dir + "/purged"), Map.of()))),
        new Refusal(
            "is a file",
            () -> client.submit(job(oneOf("purged", "new"), outputs(dir + "/file"), Map.of()))),
        new Refusal(
            "credential",
            () -> client.submit(job(oneOf("purged", "new"), outputs(fresh()), secret))),
        new Refusal(
            "nowhere",
            () -> client.submit(job(oneOf("purged", "new"), outputs("nowhere://x"), Map.of()))),
        new Refusal(
            "name", () -> client.submit(job(oneOf("p", "ended"), outputs(fresh()), Map.of()))),
        new Refusal("credential", () -> change(secret, outputs(fresh()), 0)),
        new Refusal("is a file", () -> change(Map.of(), outputs(dir + "/file"), 0)),
        new Refusal("nowhere", () -> change(Map.of(), outputs("nowhere://x"), 0)),
        new Refusal("does not retain", () -> change(Map.of(), outputs(fresh()), 1_000_000)),
        new Refusal("would get again", () -> change(Map.of(), outputs(dir + "/p"), 1)),
        new Refusal(
            "is taken", () -> client.fork("p", "ended", upgrade(Map.of(), outputs(fresh()), 0))),
        new Refusal(
            "has ended", () -> client.upgrade("ended", upgrade(Map.of(), outputs(fresh()), 0))),
        new Refusal(
            "can't redirect",
            () ->
                client.upgrade(
                    "p", upgrade(Map.of(), outputs(fresh()), 0).redirecting(List.of("c")))),
        new Refusal(
            "someone else",
            () -> {
              Version now = new Manifest(cluster.store, "p").read().version();
              client.upgradeFrom(
                  new Version(1, "earlier", now.submission(), now.plan()),
                  upgrade(Map.of(), outputs(fresh()), 0),
                  random.nextBoolean());
            }),
        new Refusal("has not ended", () -> client.forget("p")),
        new Refusal("captures", () -> client.forget("ended")),
        new Refusal("before it starts", () -> client.purge("ended", Instant.now(), Instant.EPOCH)));
  }

  private List<Refusal> ofARestoredStore() {
    return List.of(
        new Refusal("--inputs-whole", () -> restore(outputs(fresh()), false)),
        new Refusal("is a file", () -> restore(outputs(dir + "/file"), true)),
        new Refusal(
            "reprise restore",
            () -> client.fork("p", "new", upgrade(Map.of(), outputs(fresh()), 0))),
        new Refusal(
            "--inputs-whole",
            () -> client.fork("p", "new", upgrade(Map.of(), outputs(fresh()), 1))));
  }

  private void refuseEach(List<Refusal> refusals) throws Exception {
    List<Refusal> shuffled = new ArrayList<>(refusals);
    shuffled.addAll(refusals);
    Collections.shuffle(shuffled, random);
    Map<String, Object> before = facts();
    for (Refusal refusal : shuffled) {
      assertThatIllegalArgumentException()
          .as(refusal.why)
          .isThrownBy(refusal.command::run)
          .withMessageContaining(refusal.why);
      assertThat(facts())
          .as("after the refusal '%s'", refusal.why)
          .containsExactlyInAnyOrderEntriesOf(before);
    }
  }

  /** All that commands change, and that leaders don't by themselves. */
  private Map<String, Object> facts() throws IOException {
    Map<String, Object> facts = new TreeMap<>();
    for (History it : Manifest.everyPipeline(cluster.store)) {
      facts.put(
          it.version().submission().name(),
          List.of(
              it.state(),
              it.version().request(),
              it.switches(),
              it.lastEpoch(),
              it.holds(),
              it.pedigree(),
              it.lastEviction()));
      for (StoredObject run : TaskSnapshot.runs(it.snapshots())) {
        facts.put(run.name(), cluster.store.has(run.name()));
      }
    }
    for (Store.Listed object : cluster.store.list("", "")) {
      if (object.name().matches(".*/(code|forks|folders|left|data/0{10})/.*")) {
        facts.put(object.name(), true);
      }
    }
    try (var places = Files.newDirectoryStream(dir, "fresh-*")) {
      for (Path place : places) {
        TestCluster.filesUnder(place).forEach(it -> facts.put(it.toString(), true));
      }
    }
    return facts;
  }

  private void restore(Map<String, String> outputs, boolean inputsWhole) throws IOException {
    client
        .restorer()
        .restore(
            "p", new RestoreChoice(outputs, Map.of(), random.nextBoolean(), inputsWhole, false));
  }

  private void change(Map<String, String> parameters, Map<String, String> outputs, long fromEpoch)
      throws IOException {
    Upgrade change = upgrade(parameters, outputs, fromEpoch);
    var _ = random.nextBoolean() ? client.upgrade("p", change) : client.fork("p", "new", change);
  }

  private Upgrade upgrade(
      Map<String, String> parameters, Map<String, String> outputs, long fromEpoch) {
    return new Upgrade(
        random.nextBoolean() ? good.jar() : null,
        parameters,
        Map.of(),
        outputs,
        random.nextInt(3),
        null,
        it -> it,
        List.of(),
        fromEpoch,
        false,
        List.of(),
        List.of());
  }

  private Job job(String name, Map<String, String> outputs, Map<String, String> more) {
    Map<String, String> parameters = new TreeMap<>(good.parameters());
    parameters.putAll(more);
    return new Job(
        name,
        good.jar(),
        parameters,
        good.inputs(),
        outputs,
        1 + random.nextInt(2),
        good.epoch(),
        null);
  }

  /** One output goes to that place, and the other to a new folder. */
  private Map<String, String> outputs(String place) {
    return random.nextBoolean()
        ? Map.of("a", place, "b", fresh())
        : Map.of("a", fresh(), "b", place);
  }

  private String fresh() {
    return dir + "/fresh-" + random.nextLong(Long.MAX_VALUE);
  }

  private String oneOf(String... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
