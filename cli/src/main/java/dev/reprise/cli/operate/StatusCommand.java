package dev.reprise.cli.operate;

import dev.reprise.cli.terminal.Exit;
import dev.reprise.cli.terminal.FormatOption;
import dev.reprise.cli.terminal.StoreOption;
import dev.reprise.cli.terminal.Terminal;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.ClusterStore;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.ServerCheck;
import dev.reprise.store.Store;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "status",
    description = "Show one pipeline, or all of them with those in trouble first.")
public final class StatusCommand implements Callable<Integer> {
  private static final Duration SERVER_PATIENCE = Duration.ofSeconds(2);

  @Parameters(arity = "0..1", paramLabel = "NAME", description = "The pipeline.")
  @Nullable String name;

  @Mixin StoreOption storeOption;
  @Mixin FormatOption format;

  @Override
  public Integer call() throws IOException {
    try (Store store = storeOption.open();
        var _ = new ServerCheck(store, SERVER_PATIENCE, Terminal::note);
        var client = ClusterClient.connectToLook(store)) {
      List<PipelineStatus> all = name == null ? client.status() : List.of(client.status(name));
      all.stream()
          .sorted(Comparator.comparing(it -> it.problem() == null && it.behind() == null))
          .forEach(status -> Terminal.print(format.of(status)));
      if (name != null && !(store instanceof ClusterStore)) { // A token may not allow reading code.
        format.adviseOnJar(store, all.getFirst());
      } else if (all.isEmpty()) {
        Terminal.note("The cluster is up, and has no pipelines. Start one with: reprise submit");
      }
    }
    return Exit.OK;
  }
}
