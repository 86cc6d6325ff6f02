package dev.reprise.cli;

import dev.reprise.cluster.node.Node;
import dev.reprise.replay.Remote;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = {
      "Run one node of a cluster, in the foreground.",
      "Nodes that share a store find each other through it. JVM options come from"
          + " $REPRISE_JAVA_OPTS."
    },
    footer = {
      "",
      "Example:",
      "  reprise node --store s3://streams/prod --dir /var/cache/reprise --listen 192.0.2.7:7400"
    })
final class NodeCommand implements Callable<Integer> {
  private static final Pattern HOST_AND_PORT = Pattern.compile("(.+):([0-9]{1,5})");

  @Mixin StoreOption store;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "A folder of its own, for caches.")
  Path dir;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "Where to listen; port 0 is any free one. Default: ${DEFAULT-VALUE}.")
  String listen = "127.0.0.1:0";

  @Option(
      names = "--advertise",
      paramLabel = "HOST",
      description = "How other nodes reach this one, if not by the host that it listens on.")
  @Nullable String advertise;

  @Mixin NodeLimits limits;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var options =
        new Node.Options(
            store.url(), dir, address(), advertise, limits.memoryBytes(), limits.diskBytes());
    try (Node node = Node.start(options, Remote::serve)) {
      Runtime.getRuntime().addShutdownHook(new Thread(node::close));
      Files.writeString(new LocalNode(dir).addressFile(), node.member().address() + "\n");
      node.awaitStop();
    }
    return Exit.OK;
  }

  private InetSocketAddress address() {
    Matcher parts = HOST_AND_PORT.matcher(listen);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "--listen takes HOST:PORT, such as 127.0.0.1:7400, not '" + listen + "'");
    }
    var address = new InetSocketAddress(parts.group(1), Integer.parseInt(parts.group(2)));
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("--listen names the unknown host " + parts.group(1));
    }
    return address;
  }
}
