package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.Reply;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "nodes", description = "List the cluster's live nodes.")
public final class NodesCommand implements Callable<Integer> {
  /** A node, and the pipelines that it {@code leads}. */
  record Row(
      String address,
      String id,
      int cores,
      double load,
      boolean controller,
      boolean draining,
      @Nullable String sick,
      List<String> leads) {
    @Override
    public String toString() {
      return "%s  cores: %d  load: %d%%%s%s%s%s"
          .formatted(
              address,
              cores,
              Math.round(100 * load),
              controller ? "  controller" : "",
              draining ? "  draining" : "",
              leads.isEmpty() ? "" : "  leads " + String.join(", ", leads),
              sick == null ? "" : "  sick: " + sick);
    }
  }

  @Mixin StoreOption storeOption;
  @Mixin FormatOption format;

  @Override
  public Integer call() throws IOException {
    try (Store store = storeOption.open();
        var client = ClusterClient.connectToLook(store)) {
      Reply.Cluster cluster = client.overview();
      for (Member node : cluster.nodes()) {
        List<String> leads =
            cluster.leaders().entrySet().stream()
                .filter(leader -> leader.getValue().equals(node))
                .map(Map.Entry::getKey)
                .filter(pipeline -> !cluster.resting().contains(pipeline))
                .sorted()
                .toList();
        Terminal.print(
            format.of(
                new Row(
                    node.address(),
                    node.id(),
                    node.cores(),
                    cluster.loads().getOrDefault(node.id(), 0.0),
                    node.equals(cluster.controller()),
                    cluster.draining().contains(node.id()),
                    cluster.sick().get(node.id()),
                    leads)));
      }
    }
    return Exit.OK;
  }
}
