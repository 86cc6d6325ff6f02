package dev.reprise.faults.rig;

import dev.reprise.fixtures.FreePorts;
import dev.reprise.fixtures.Minio;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Node processes whose store is spread over several MinIO servers. Nodes and commands reach each
 * server through its front, where a scenario makes trouble, and the harness has a way round that.
 */
public final class ShardedCluster implements AutoCloseable {
  private final List<Minio> servers = new ArrayList<>();
  private final List<StoreProxy> fronts = new ArrayList<>();
  private final List<StoreProxy> bypasses = new ArrayList<>();
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final int frontPort = FreePorts.take();
  private final int bypassPort = FreePorts.take();
  private final Cli cli;

  /** Starts the servers and the nodes. */
  public ShardedCluster(int nodeCount, int serverCount, Path folder, List<String> nodeOptions)
      throws IOException, InterruptedException {
    Path data = Files.createDirectories(folder.resolve("data"));
    Path logs = Files.createDirectories(folder.resolve("logs"));
    for (int number = 1; number <= serverCount; number++) {
      Minio minio = Minio.start(data.resolve("server-" + number));
      var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), minio.port());
      InetAddress host = InetAddress.ofLiteral("127.0.0." + number);
      servers.add(minio);
      fronts.add(new StoreProxy(new InetSocketAddress(host, frontPort), address));
      bypasses.add(new StoreProxy(new InetSocketAddress(host, bypassPort), address));
    }
    Map<String, String> environment = new HashMap<>(Minio.environment());
    environment.put("REPRISE_STORE", place("store").forNodes());
    cli = new Cli(environment, data);
    for (int number = 0; number < nodeCount; number++) {
      String address = "127.0.0.1:" + FreePorts.take();
      Path disk = data.resolve("node-" + number);
      List<Object> words = new ArrayList<>(List.of("node", "--dir", disk, "--listen", address));
      words.addAll(nodeOptions);
      Path log = logs.resolve("node-" + number + ".log");
      nodes.add(new NodeProcess(cli.command(List.of(), words), address, disk, log));
      nodes.getLast().start();
    }
  }

  /** A folder that is spread over the servers. */
  public Place place(String folder) {
    String url =
        "s3://%s/%s?endpoint=http://127.0.0.{1...%d}:"
            .formatted(Minio.BUCKET, folder, servers.size());
    return new Place(url + frontPort, url + bypassPort);
  }

  public Cli cli() {
    return cli;
  }

  public List<StoreProxy> fronts() {
    return fronts;
  }

  public List<NodeProcess> nodes() {
    return nodes;
  }

  /** Ends every process. The files stay. */
  @Override
  public void close() throws IOException {
    nodes.parallelStream().forEach(NodeProcess::kill);
    for (int server = 0; server < servers.size(); server++) {
      fronts.get(server).close();
      bypasses.get(server).close();
      servers.get(server).close();
    }
  }
}
