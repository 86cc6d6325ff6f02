package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.access.AccessLog;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "rotate-secret",
    description = {
      "Change the cluster's secret, with no stop.",
      "Tokens stay as they are, but the one that `reprise console --metrics-token` prints changes."
    })
public final class RotateSecretCommand implements Callable<Integer> {
  @Mixin StoreOption storeOption;

  @Override
  public Integer call() throws IOException {
    try (Store store = storeOption.open()) {
      TokenCommand.keyringOf(store).changeSecret();
      AccessLog.noteAdministration(store, "change the cluster's secret");
      try (var client = ClusterClient.connectIfRunning(store)) {
        List<Member> silent = client == null ? List.of() : client.greetEveryNode();
        if (!silent.isEmpty()) {
          throw new IOException(
              "the secret has changed, but %s did not answer, and may take the old one until it meets another node"
                  .formatted(silent));
        }
      }
    }
    Terminal.print("The secret has changed, and no node takes the old one.");
    return Exit.OK;
  }
}
