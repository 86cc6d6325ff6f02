package dev.reprise.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.NoCluster;
import dev.reprise.cluster.node.EarlierRelease;
import dev.reprise.protocol.Member;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The nodes under one folder. It is locked while this is open, so that commands on it take turns.
 */
final class LocalCluster implements AutoCloseable {
  /** What {@code cluster up} remembers. A limit of 0 is the node's default. */
  record Settings(String store, int nodes, long memoryBytes, long diskBytes, long logDiskBytes) {
    Settings on(String otherStore) {
      return new Settings(otherStore, nodes, memoryBytes, diskBytes, logDiskBytes);
    }

    List<String> nodeOptions() {
      var options = new ArrayList<>(List.of("--store", store));
      if (memoryBytes > 0) {
        options.add("--memory=" + memoryBytes);
      }
      if (diskBytes > 0) {
        options.add("--disk=" + diskBytes);
      }
      if (logDiskBytes > 0) {
        options.add("--log-disk=" + logDiskBytes);
      }
      return options;
    }
  }

  private interface Condition {
    boolean holds() throws IOException;
  }

  private static final String OWN_STORE = "store";
  private static final String IN_THE_FOLDER = "storeIsInTheFolder";
  static final String SETTINGS = "cluster.json";

  private static final Duration START_LIMIT = Duration.ofMinutes(2);

  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(30);

  private final Path dir;
  private final FileChannel lock;

  LocalCluster(Path dir) throws IOException {
    this.dir = Files.createDirectories(dir).toRealPath();
    lock = FileChannel.open(this.dir.resolve("lock"), CREATE, WRITE);
    lock.lock();
  }

  Optional<Settings> settings() throws IOException {
    Path file = dir.resolve(SETTINGS);
    if (!Files.exists(file)) {
      return Optional.empty();
    }
    byte[] bytes = Files.readAllBytes(file);
    Settings stored = Json.parse(bytes, Settings.class);
    boolean own =
        Json.parse(bytes, JsonNode.class).path(IN_THE_FOLDER).asBoolean()
            || stored.store.equals(OWN_STORE);
    return Optional.of(own ? stored.on(dir.resolve(OWN_STORE).toString()) : stored);
  }

  /**
   * A store in the folder is marked, so that it moves with that. Earlier releases go by its path.
   */
  void remember(Settings settings) throws IOException {
    Path given = Path.of(settings.store);
    Path above = given.getParent();
    boolean own =
        given.endsWith(OWN_STORE)
            && above != null
            && Files.exists(above)
            && Files.isSameFile(above, dir);
    ObjectNode stored = Json.MAPPER.valueToTree(settings);
    Files.write(dir.resolve(SETTINGS), Json.bytes(stored.put(IN_THE_FOLDER, own)));
  }

  List<LocalNode> nodes(int count) {
    return IntStream.range(0, count)
        .mapToObj(n -> new LocalNode(dir.resolve("node-" + n)))
        .toList();
  }

  List<LocalNode> running() throws IOException {
    var running = new ArrayList<LocalNode>();
    for (LocalNode node : nodes(settings().map(Settings::nodes).orElse(0))) {
      if (node.process().isPresent()) {
        running.add(node);
      }
    }
    return running;
  }

  /** Starts the nodes that are not running, and returns them once all have joined the cluster. */
  List<LocalNode> up(Settings settings, Store store) throws IOException, InterruptedException {
    EarlierRelease.refuseIfRunning(store);
    remember(settings);
    List<LocalNode> nodes = nodes(settings.nodes());
    Map<LocalNode, Process> started = new LinkedHashMap<>();
    for (LocalNode node : nodes) {
      if (node.process().isEmpty()) {
        started.put(node, node.start(settings.nodeOptions()));
      }
    }
    if (!await(START_LIMIT, () -> haveJoined(nodes, started, store))) {
      throw new IOException(
          "the nodes have not formed a cluster in two minutes; see " + dir.resolve("node-*/log"));
    }
    return List.copyOf(started.keySet());
  }

  /**
   * Asks the nodes to stop, kills those that have not in 30 seconds, and returns how many there
   * were.
   */
  int down() throws IOException, InterruptedException {
    List<LocalNode> nodes = running();
    stop(nodes);
    return nodes.size();
  }

  /** A node that is asked to stop drains itself first. */
  void restart(LocalNode node, Settings settings, Store store)
      throws IOException, InterruptedException {
    EarlierRelease.refuseIfRunning(store);
    stop(List.of(node));
    up(settings, store);
  }

  private void stop(List<LocalNode> nodes) throws IOException, InterruptedException {
    for (LocalNode node : nodes) {
      node.process().ifPresent(ProcessHandle::destroy);
    }
    while (!await(DRAIN_LIMIT, () -> Collections.disjoint(running(), nodes))) {
      for (LocalNode node : nodes) {
        node.process().ifPresent(ProcessHandle::destroyForcibly);
      }
    }
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private static boolean haveJoined(
      List<LocalNode> nodes, Map<LocalNode, Process> started, Store store) throws IOException {
    for (var start : started.entrySet()) {
      if (!start.getValue().isAlive()) {
        throw new IOException(
            "a node stopped as it started. Its log ends:\n" + start.getKey().endOfLog());
      }
    }
    var addresses = new ArrayList<String>();
    for (LocalNode node : nodes) {
      addresses.add(node.address());
    }
    if (addresses.contains("")) {
      return false;
    }
    try (var client = ClusterClient.connect(store)) {
      return client.nodes().stream().map(Member::address).toList().containsAll(addresses);
    } catch (NoCluster _) {
      return false;
    }
  }

  private static boolean await(Duration limit, Condition condition)
      throws IOException, InterruptedException {
    Instant deadline = Instant.now().plus(limit);
    while (!condition.holds()) {
      if (Instant.now().isAfter(deadline)) {
        return false;
      }
      Thread.sleep(25);
    }
    return true;
  }
}
