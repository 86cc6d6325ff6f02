package dev.reprise.faults.rig;

import static java.util.Objects.requireNonNull;

import dev.reprise.fixtures.FreePorts;
import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.Throttle;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Node processes and their store, in one folder: {@code data/} is bulky, and {@code logs/} is for
 * people. Nodes reach MinIO through a proxy; the harness and its commands go straight to it.
 */
public final class Cluster implements AutoCloseable {
  /**
   * What a cluster is made of.
   *
   * @param network the number of the cluster's own {@link Network}, or null for loopback
   * @param s3 whether the store is on MinIO, or a directory
   * @param wrapper words that go before each node's command
   * @param nodeOptions words that go after it
   */
  public record Shape(
      int nodes,
      @Nullable Integer network,
      boolean s3,
      List<String> wrapper,
      List<String> nodeOptions) {}

  /** What lies between the nodes and MinIO. Only nodes on loopback can have a throttle. */
  public enum Link {
    PROXY,
    THROTTLE,
    THROTTLE_AND_PROXY
  }

  private static final int PORT = 7000;

  private final Path data;
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final @Nullable Network network;
  private final @Nullable Minio minio;
  private final @Nullable StoreProxy proxy;
  private final @Nullable Throttle throttle;
  private final Cli cli;
  private final Store store;

  /** Starts the store, but no node. */
  public Cluster(Shape shape, Path folder) throws IOException, InterruptedException {
    this(shape, folder, Link.PROXY);
  }

  public Cluster(Shape shape, Path folder, Link link) throws IOException, InterruptedException {
    data = Files.createDirectories(folder.resolve("data"));
    Path logs = Files.createDirectories(folder.resolve("logs"));
    network = shape.network() == null ? null : new Network(shape.network(), shape.nodes());
    InetAddress hub = hub();
    minio = shape.s3() ? Minio.start(shared()) : null;
    proxy =
        minio == null
            ? null
            : new StoreProxy(
                hub, new InetSocketAddress(InetAddress.getLoopbackAddress(), minio.port()));
    throttle =
        minio == null || link == Link.PROXY
            ? null
            : new Throttle(link == Link.THROTTLE ? minio.port() : proxy().address().getPort());
    Map<String, String> environment = new HashMap<>(Minio.environment());
    environment.put("REPRISE_STORE", place("store").direct());
    cli = new Cli(environment, data);
    store = Stores.open(place("store").direct());
    for (int node = 0; node < shape.nodes(); node++) {
      String address =
          network == null
              ? "127.0.0.1:" + FreePorts.take()
              : network.address(node).getHostAddress() + ":" + PORT;
      List<String> wrapper = new ArrayList<>(network == null ? List.of() : network.enter(node));
      wrapper.addAll(shape.wrapper());
      Path disk = data.resolve("node-" + node);
      List<Object> words = new ArrayList<>(List.of("node", "--dir", disk, "--listen", address));
      words.addAll(List.of("--store", place("store").forNodes()));
      words.addAll(shape.nodeOptions());
      Path log = logs.resolve("node-" + node + ".log");
      nodes.add(new NodeProcess(cli.command(wrapper, words), address, disk, log));
    }
  }

  /** The folder that holds the store and the outputs, or MinIO's files. */
  public Path shared() {
    return data.resolve("shared");
  }

  public Path data() {
    return data;
  }

  /** A folder beside the store, and of the same kind. */
  public Place place(String folder) {
    if (minio == null) {
      return Place.of(shared().resolve(folder).toString());
    }
    if (throttle != null) {
      return new Place(Minio.url(folder, throttle.port()), minio.url(folder));
    }
    InetSocketAddress at = proxy().address();
    String viaProxy = Minio.url(folder, at.getPort()).replace("127.0.0.1", at.getHostString());
    return new Place(viaProxy, minio.url(folder));
  }

  public Cli cli() {
    return cli;
  }

  public Store store() {
    return store;
  }

  public boolean onS3() {
    return proxy != null;
  }

  public boolean canPartition() {
    return network != null;
  }

  public StoreProxy proxy() {
    return requireNonNull(proxy, "the directory store has no proxy");
  }

  public Throttle throttle() {
    return requireNonNull(throttle, "this cluster is not throttled");
  }

  /** Where the nodes reach this process. */
  public InetAddress hub() {
    return network == null ? InetAddress.getLoopbackAddress() : network.hub();
  }

  public Network network() {
    return requireNonNull(network, "this cluster is on loopback");
  }

  public List<NodeProcess> nodes() {
    return nodes;
  }

  public List<Integer> all() {
    return IntStream.range(0, nodes.size()).boxed().toList();
  }

  /** The node with this host, or host and port. */
  public int nodeAt(String address) {
    return all().stream()
        .filter(node -> (nodes.get(node).address() + ":").startsWith(address + ":"))
        .findFirst()
        .orElseThrow(() -> new IllegalArgumentException("no node is at " + address));
  }

  /** Starts each node that is down. */
  public void startNodes() throws IOException {
    for (NodeProcess node : nodes) {
      node.start();
    }
  }

  public void killNodes() {
    nodes.parallelStream().forEach(NodeProcess::kill);
  }

  /** Ends every process. The files stay. */
  @Override
  public void close() throws IOException {
    killNodes();
    store.close();
    if (throttle != null) {
      throttle.close();
    }
    if (minio != null) {
      proxy().close();
      minio.close();
    }
    if (network != null) {
      network.close();
    }
  }
}
