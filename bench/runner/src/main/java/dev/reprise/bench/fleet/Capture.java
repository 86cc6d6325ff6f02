package dev.reprise.bench.fleet;

import dev.reprise.cli.operate.SubmitCommand;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Upgrade;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "capture",
    description = "Change what the run's pipelines record, keeping their state.")
final class Capture extends FleetBench.Step {
  @Parameters(description = "all, none, or operators.")
  String operators;

  @Override
  int run(Store store) throws IOException {
    var change =
        new Upgrade(
            null,
            Map.of(),
            Map.of(),
            Map.of(),
            0,
            null,
            _ -> SubmitCommand.operators(operators),
            List.of(),
            0,
            false,
            List.of(),
            List.of());
    try (var client = ClusterClient.connect(store)) {
      System.out.println(
          "upgraded=" + eachPipeline(store, name -> client.upgrade(name, change)).size());
    }
    return 0;
  }
}
