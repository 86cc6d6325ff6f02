package dev.reprise.cli;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.console.Tunnel;
import dev.reprise.console.WebServer;
import dev.reprise.protocol.access.Keyring;
import dev.reprise.store.Store;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.UUID;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "console",
    description = {
      "Open the web console: pipelines, their graphs and epochs, search, and bundles.",
      "It prints a link, and passes your browser's requests to a node until you stop it."
    },
    footer = {
      "",
      "Examples:",
      "  reprise console",
      "  reprise console --metrics-token > /etc/prometheus/reprise.token"
    })
final class ConsoleCommand implements Callable<Integer> {
  /** Not "localhost", which a browser tries first on IPv6, where another process may listen. */
  private static final String LOOPBACK = "127.0.0.1";

  @Mixin StoreOption storeOption;

  @Option(names = "--port", paramLabel = "N", description = "The loopback port. Default: any.")
  int port;

  @Option(
      names = "--metrics-token",
      description = "Only print the bearer token for the nodes' --metrics ports.")
  boolean metricsToken;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Store store = storeOption.open();
        var client = ClusterClient.connect(store)) {
      if (metricsToken) {
        Terminal.print(new Keyring(store).metricsToken());
      } else {
        serve(client);
      }
    }
    return Exit.OK;
  }

  private void serve(ClusterClient client) throws IOException, InterruptedException {
    client.overview();
    // Other users of this machine can reach the port too.
    String pass = UUID.randomUUID().toString();
    var loopback = new InetSocketAddress(InetAddress.ofLiteral(LOOPBACK), port);
    try (var server = new WebServer(loopback, pass, Tunnel.to(client))) {
      Terminal.print("http://" + LOOPBACK + ":" + server.port() + "/?token=" + pass);
      Terminal.note("Open that link in a browser. It works until you press Ctrl-C.");
      Thread.currentThread().join();
    }
  }
}
