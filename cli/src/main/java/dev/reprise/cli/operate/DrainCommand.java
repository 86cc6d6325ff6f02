package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "drain",
    description = {
      "Move all work off a node, and wait until it has gone.",
      "Each of its pipelines commits an epoch early and goes on elsewhere, so nothing is rolled"
          + " back. The node takes no work until it restarts."
    },
    footer = {"", "Example:", "  reprise drain 192.0.2.7:7400"})
public final class DrainCommand implements Callable<Integer> {
  @Parameters(paramLabel = "NODE", description = "Its address, as 'reprise nodes' gives it.")
  String address;

  @Option(names = "--undo", description = "Let the node take work again.")
  boolean undo;

  @Mixin StoreOption storeOption;

  @Override
  public Integer call() throws IOException {
    try (Store store = storeOption.open();
        var client = ClusterClient.connect(store)) {
      client.drain(address, undo);
    }
    Terminal.print(address + (undo ? " takes work again." : " has no work, and can be stopped."));
    return Exit.OK;
  }
}
