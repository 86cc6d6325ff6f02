package dev.reprise.faults.load;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.util.stream.Collectors.joining;

import dev.reprise.faults.ledger.LedgerJar;
import dev.reprise.faults.rig.ShardedCluster;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Many small pipelines that all follow one folder, and write to the store's servers. */
public final class Crowd implements AutoCloseable {
  private static final int KEYS = 100;

  private final ShardedCluster cluster;
  private final Store store;
  private final Path input;
  private final List<String> names;
  private final Random random;
  private final Map<String, Long> counts = new HashMap<>();
  private final List<Numbering.Numbered> expected = new ArrayList<>();

  /** Submits the pipelines. Every tenth has three tasks to an operator, and the others have one. */
  public Crowd(ShardedCluster cluster, int size, long seed)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    random = new Random(seed);
    store = Stores.open(cluster.place("store").direct());
    names = IntStream.range(0, size).mapToObj(it -> "p" + it).toList();
    Path scratch = cluster.cli().scratch();
    input = Files.createFile(Files.createDirectories(scratch.resolve("in")).resolve("a.jsonl"));
    Path jar = LedgerJar.write(scratch.resolve("numbering.jar"), Numbering.class);
    String all =
        IntStream.range(0, size)
            .mapToObj(it ->
                """
                ---
                name: %s
                code: "%s"
                parallelism: %d
                inputs: {in: "%s?follow=true"}
                outputs: {out: "%s"}
                """
                    .formatted(
                        names.get(it),
                        jar,
                        it % 10 == 0 ? 3 : 1,
                        input.getParent(),
                        cluster.place("out/" + names.get(it)).forNodes()))
            .collect(joining());
    cluster.cli().run("apply", Files.writeString(scratch.resolve("crowd.yaml"), all)).orThrow();
  }

  public List<String> names() {
    return names;
  }

  /** Appends a line to the input. A few keys get most lines. */
  public synchronized void feed() throws IOException {
    var item = new Numbering.Item(expected.size(), "k" + (int) Math.pow(KEYS, random.nextDouble()));
    Files.writeString(input, Json.MAPPER.writeValueAsString(item) + "\n", APPEND);
    expected.add(new Numbering.Numbered(item.id(), counts.merge(item.key(), 1L, Long::sum)));
  }

  public History history(String name) throws IOException {
    return new Manifest(store, name).read();
  }

  /** Whether a pipeline has committed and published all its input, and settled every capture. */
  public synchronized boolean done(History history) {
    return history.sourceRecords() == expected.size()
        && history.published() == history.lastEpoch()
        && history.pending().isEmpty();
  }

  /** Whether a pipeline's output has each line once, with its right number. */
  public synchronized boolean exact(String name) throws IOException {
    List<Numbering.Numbered> lines = new ArrayList<>();
    try (Store out = Stores.open(cluster.place("out/" + name).direct())) {
      for (Store.Listed file : out.list("", "")) {
        if (!file.name().startsWith(".") && !file.name().startsWith("_")) {
          lines.addAll(
              Json.MAPPER
                  .readerFor(Numbering.Numbered.class)
                  .<Numbering.Numbered>readValues(out.read(file.name()))
                  .readAll());
        }
      }
    }
    lines.sort(Comparator.comparingLong(Numbering.Numbered::id));
    return lines.equals(expected);
  }

  @Override
  public void close() {
    store.close();
  }
}
