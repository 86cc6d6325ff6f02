package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.protocol.Reply;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "level",
    description = {
      "Show the cluster's feature level, or raise it once every node has a new release.",
      "Until then, the nodes write the earlier release's formats, and can be rolled back to it. A"
          + " level can't be lowered."
    },
    footer = {"", "Examples:", "  reprise level", "  reprise level --raise 8"})
public final class LevelCommand implements Callable<Integer> {
  /** {@code nodes} has the highest level that each supports, by address. */
  record Levels(int level, Map<String, Integer> nodes) {
    static Levels of(Reply.Cluster cluster) {
      Map<String, Integer> nodes = new TreeMap<>();
      cluster
          .nodes()
          .forEach(node ->
              nodes.put(
                  node.address(), cluster.newestLevels().getOrDefault(node.id(), cluster.level())));
      return new Levels(cluster.level(), nodes);
    }

    @Override
    public String toString() {
      var text = new StringBuilder("The cluster is at feature level " + level + ".");
      nodes.forEach((node, newest) -> text.append("\n  " + node + " supports up to " + newest));
      int common = nodes.values().stream().min(Integer::compare).orElse(level);
      if (common > level) {
        text.append(
            "\nTo give up the way back to the earlier release: reprise level --raise " + common);
      }
      return text.toString();
    }
  }

  @Option(names = "--raise", paramLabel = "LEVEL", description = "Go to this level, for good.")
  @Nullable Integer wanted;

  @Mixin StoreOption storeOption;
  @Mixin FormatOption format;

  @Override
  public Integer call() throws IOException {
    try (Store store = storeOption.open();
        var client = ClusterClient.connect(store)) {
      Reply.Cluster cluster = wanted == null ? client.overview() : client.raiseLevel(wanted);
      if (wanted != null && wanted < cluster.level()) {
        throw new IllegalArgumentException(
            "the cluster is at feature level %d, which can't be lowered"
                .formatted(cluster.level()));
      }
      Terminal.print(format.of(Levels.of(cluster)));
    }
    return Exit.OK;
  }
}
