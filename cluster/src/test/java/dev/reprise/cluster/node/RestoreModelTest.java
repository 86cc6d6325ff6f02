package dev.reprise.cluster.node;

import static dev.reprise.cluster.node.Restores.refusal;
import static dev.reprise.cluster.node.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.RestoreChoice;
import dev.reprise.client.Upgrade;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds restores to a plain model. Files of one record each arrive and are deleted, the running
 * store is backed up, the pipeline is forked, and any backup is put back. The model knows only
 * which records each backup had published, and how many times each folder has been written to.
 */
@Tag("slow")
class RestoreModelTest {
  private static final int RESTORES = 3;

  /** The first {@code records} were published, when {@code folder} had {@code writes}. */
  private record Saved(Path path, String pipeline, Path folder, int records, int writes) {}

  @TempDir Path dir;
  private final Map<Path, List<String>> expected = new HashMap<>();
  private final List<Saved> backups = new ArrayList<>();
  private Random random;
  private String pipeline = "p";
  private Path folder;
  private int records;
  private int names;

  static LongStream seeds() {
    return LongStream.rangeClosed(1, Long.getLong("restoreSeeds", 3));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void eachPlaceGetsExactlyWhatItsOperatorChose(long seed) throws Exception {
    random = new Random(new SplittableRandom(seed).nextLong());
    folder = newFolder();
    try (var cluster = new TestCluster(dir, 1)) {
      new Table(dir).submitEmpty(cluster.client, folder.toString(), "out");
      arrive(cluster);
      backUp();
      live(cluster);
    }
    for (int round = 0; round < RESTORES; round++) {
      Saved saved = backups.get(random.nextInt(backups.size()));
      Restores.putBack(saved.path, dir, random.nextBoolean());
      if (random.nextBoolean()) {
        Restores.loseDisks(dir);
      }
      try (var cluster = new TestCluster(dir, 1)) {
        restore(cluster, saved);
        live(cluster);
      }
    }
  }

  private void live(TestCluster cluster) throws Exception {
    for (int steps = random.nextInt(6); steps > 0; steps--) {
      switch (random.nextInt(5)) {
        case 0 -> backUp();
        case 1 -> Files.deleteIfExists(file(random.nextInt(records)));
        case 2 -> fork(cluster);
        default -> arrive(cluster);
      }
    }
  }

  private void restore(TestCluster cluster, Saved saved) throws Exception {
    ClusterClient client = cluster.client;
    pipeline = saved.pipeline;
    folder = saved.folder;
    assertThat(client.status(pipeline).problem()).contains("reprise restore");
    boolean used = expected.get(folder).size() > saved.writes;
    int[] deleted =
        IntStream.range(saved.records, records).filter(n -> !Files.exists(file(n))).toArray();
    String asked = refusal(client, pipeline, RestoreChoice.NONE);
    assertThat(asked != null && asked.contains("--republish")).as(asked).isEqualTo(used);
    for (int n : deleted) {
      assertThat(asked).containsAnyOf("" + file(n).getFileName(), "--inputs-whole");
      write(n);
    }
    if (asked != null) {
      assertPlaces();
      boolean redirects = random.nextBoolean();
      folder = redirects ? newFolder() : folder;
      Map<String, String> outputs = redirects ? Map.of("out", "" + folder) : Map.of();
      client
          .restorer()
          .restore(pipeline, new RestoreChoice(outputs, Map.of(), used && !redirects, true, false));
    }
    IntStream.range(saved.records, records).forEach(n -> expected.get(folder).add(row(n)));
    settle(cluster);
  }

  private void arrive(TestCluster cluster) throws Exception {
    write(records);
    expected.get(folder).add(row(records++));
    settle(cluster);
  }

  private void fork(TestCluster cluster) throws Exception {
    String parent = pipeline;
    pipeline = "fork" + names++;
    cluster.client.cancel(parent);
    cluster.client.fork(parent, pipeline, Upgrade.of(null, Map.of(), Map.of()));
    arrive(cluster);
  }

  private void backUp() throws IOException {
    Path path = dir.resolve("backup" + names++);
    Restores.backUp(dir.resolve("store"), path);
    backups.add(new Saved(path, pipeline, folder, records, expected.get(folder).size()));
  }

  /** Waits until the manifest says that all is published. */
  private void settle(TestCluster cluster) throws Exception {
    eventually(() -> Table.rows(folder).size() >= expected.get(folder).size());
    var manifest = new Manifest(cluster.store, pipeline);
    long epoch = manifest.read().lastEpoch();
    eventually(() -> manifest.read().published() > epoch);
    assertPlaces();
  }

  private void assertPlaces() throws IOException {
    for (var place : expected.entrySet()) {
      assertThat(Table.rows(place.getKey())).containsExactlyInAnyOrderElementsOf(place.getValue());
    }
  }

  private Path newFolder() throws IOException {
    Path made = Files.createDirectory(dir.resolve("out" + names++));
    expected.put(made, new ArrayList<>());
    return made;
  }

  private void write(int n) throws IOException {
    Files.move(Files.writeString(dir.resolve("draft"), row(n) + "\n"), file(n));
  }

  private Path file(int n) {
    return dir.resolve("in/f" + n + ".jsonl");
  }

  private static String row(int n) {
    return "{\"n\":" + n + "}";
  }
}
