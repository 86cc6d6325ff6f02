package dev.reprise.cli;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Units;
import dev.reprise.cluster.node.Node;
import dev.reprise.console.Console;
import dev.reprise.console.WebServer;
import dev.reprise.effects.RecordedDefaults;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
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

  @Option(
      names = "--metrics",
      paramLabel = "HOST:PORT",
      description = "Serve the cluster's /metrics for Prometheus, and this node's /healthz.")
  @Nullable String metrics;

  @Option(
      names = "--audit-every",
      paramLabel = "TIME",
      defaultValue = "${env:REPRISE_AUDIT_EVERY:-2m}",
      converter = Interval.class,
      description =
          "How often to replay a sample of a capture, if the node is not busy; 0s is never."
              + " Default: $REPRISE_AUDIT_EVERY, or 2m.")
  Duration auditEvery;

  @Mixin NodeLimits limits;

  /** A duration that, unlike the others, may be zero. */
  static final class Interval implements ITypeConverter<Duration> {
    @Override
    public Duration convert(String text) throws Exception {
      return text.equals("0s") ? Duration.ZERO : Reprise.converter(Units::duration).convert(text);
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    RecordedDefaults.leaveAlone();
    var options =
        new Node.Options(
            store.url(),
            dir,
            address("--listen", listen),
            advertise,
            limits.memoryBytes(),
            limits.diskBytes(),
            limits.logDiskBytes());
    var revival = new Revival();
    while (run(options, revival)) {}
    return Exit.OK;
  }

  /** Returns whether another node is to take this one's place. */
  private boolean run(Node.Options options, Revival revival)
      throws IOException, InterruptedException {
    try (var console = new Console();
        var audit =
            new BackgroundAudit(
                auditEvery, new SampleProcess(store.url(), dir), new OwnLoad()::busy);
        Node node = Node.start(options, new QueryProcess(dir, console), audit);
        var _ = metrics == null ? null : serve(console, node, address("--metrics", metrics))) {
      revival.watch(node);
      Files.writeString(new LocalNode(dir).addressFile(), node.member().address() + "\n");
      return revival.outlives(node);
    }
  }

  private static WebServer serve(Console console, Node node, InetSocketAddress address)
      throws IOException {
    var server =
        new WebServer(
            address,
            bearer ->
                node.keyring()
                    .scraper(bearer)
                    .thenApply(caller -> caller.map(it -> console.metricsFor(it, node.store()))));
    LoggerFactory.getLogger(Console.class).info("Serving metrics on port {}", server.port());
    return server;
  }

  private static InetSocketAddress address(String option, String text) {
    Matcher parts = HOST_AND_PORT.matcher(text);
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          option + " takes HOST:PORT, such as 127.0.0.1:7400, not '" + text + "'");
    }
    var address = new InetSocketAddress(parts.group(1), Integer.parseInt(parts.group(2)));
    if (address.isUnresolved()) {
      throw new IllegalArgumentException(option + " names the unknown host " + parts.group(1));
    }
    return address;
  }
}
