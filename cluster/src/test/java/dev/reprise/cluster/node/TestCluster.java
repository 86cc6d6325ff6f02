package dev.reprise.cluster.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.client.NoCluster;
import dev.reprise.cluster.pipelines.Counting;
import dev.reprise.fixtures.Await;
import dev.reprise.fixtures.PipelineJar;
import dev.reprise.protocol.Patience;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Nodes in this JVM, with real sockets and a directory store. */
final class TestCluster implements AutoCloseable {
  private static final int WORDS = 101;

  /** No test here injects silence, so only a busy machine could. */
  static final Patience PATIENT = new Patience(120_000);

  /** Tests read and change what a closed node has left, so it must have finished writing. */
  static final StopLimits UNHURRIED =
      new StopLimits(Duration.ofSeconds(30), Duration.ofSeconds(30), Duration.ofSeconds(30));

  final List<Node> nodes = new ArrayList<>();
  final Store store;
  final ClusterClient client;
  private final Path dir;
  private int started;

  TestCluster(Path dir, int size) throws Exception {
    this.dir = dir;
    store = Stores.open(dir.resolve("store").toString());
    for (int i = 0; i < size; i++) {
      addNode();
    }
    client = ClusterClient.connect(store);
    eventually(() -> liveNodes(client) == size);
  }

  static void eventually(Callable<Boolean> condition) throws Exception {
    Await.eventually("a condition", condition::call);
  }

  /** A wait that fails as soon as a task of the pipeline has crashed, and prints its status. */
  Await watching(String name) {
    return new Await(
        () -> Optional.ofNullable(client.status(name).crash()), () -> client.status(name));
  }

  void addNode() throws IOException {
    nodes.add(
        Node.start(
            Node.Options.local(store.url(), dir.resolve("node-" + started++)).with(PATIENT)));
  }

  void stop(String address) {
    Node node =
        nodes.stream().filter(n -> n.member().address().equals(address)).findAny().orElseThrow();
    nodes.remove(node);
    node.close(UNHURRIED);
  }

  /** A job that reads {@code records} words at {@code rate} a second, from four partitions. */
  Job job(String name, Path jar, int parallelism, int records, int rate) throws IOException {
    Path in = Files.createDirectories(dir.resolve("in-" + records));
    for (int partition = 0; partition < 4; partition++) {
      List<String> lines = new ArrayList<>();
      for (int i = partition; i < records; i += 4) {
        lines.add(line(i));
      }
      Path file = in.resolve(partition + ".jsonl");
      if (!Files.exists(file)) {
        Files.write(file, lines);
      }
    }
    return new Job(
        name,
        jar,
        Map.of(),
        Map.of("words", in + "?rate=" + rate),
        Map.of("counts", outputFolder(name).toString()),
        parallelism,
        Duration.ofMillis(200),
        null);
  }

  static String line(int index) {
    return "{\"word\":\"w" + index % WORDS + "\"}";
  }

  Path outputFolder(String name) {
    return dir.resolve("out-" + name);
  }

  /** What {@link Counting} makes of that input, sorted. */
  static List<String> counts(int records) {
    return IntStream.range(0, records)
        .mapToObj(i -> "{\"word\":\"w" + i % WORDS + "\",\"n\":" + (i / WORDS + 1) + "}")
        .sorted()
        .toList();
  }

  /** A pipeline's published lines, sorted. */
  List<String> output(String name) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path file : filesUnder(outputFolder(name))) {
      if (!file.getFileName().toString().startsWith(".")) {
        try (InputStream in = Files.newInputStream(file)) {
          InputStream plain = file.toString().endsWith(".gz") ? new GZIPInputStream(in) : in;
          lines.addAll(new String(plain.readAllBytes(), UTF_8).lines().toList());
        }
      }
    }
    return lines.stream().sorted().toList();
  }

  Path jar(Class<? extends PipelineDefinition> definition) throws Exception {
    return PipelineJar.of(dir, definition);
  }

  /** Unlike {@link Files#walk}, this does not fail when a sink removes a draft or its folder. */
  static List<Path> filesUnder(Path folder) throws IOException {
    List<Path> files = new ArrayList<>();
    try (Stream<Path> entries = Files.list(folder)) {
      for (Path entry : entries.toList()) {
        if (Files.isDirectory(entry)) {
          try {
            files.addAll(filesUnder(entry));
          } catch (NoSuchFileException _) {
            // It was empty, and has been pruned.
          }
        } else if (Files.isRegularFile(entry)) {
          files.add(entry);
        }
      }
    }
    return files;
  }

  static int liveNodes(ClusterClient client) throws IOException {
    try {
      return client.nodes().size();
    } catch (NoCluster notElectedYet) {
      return 0;
    }
  }

  @Override
  public void close() {
    client.close();
    nodes.forEach(node -> node.close(UNHURRIED));
    store.close();
  }
}
