package dev.reprise.bench.machines;

import static java.util.stream.Collectors.toMap;

import dev.reprise.bench.ClientDriver;
import dev.reprise.bench.EpochTally;
import dev.reprise.bench.machines.MachineMeter.Used;
import dev.reprise.bench.referee.Reference;
import dev.reprise.bench.regions.Regions;
import dev.reprise.cli.operate.SubmitCommand;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;

/** Starts this machine's part of a new cluster, and times the pipeline until all is published. */
record EngineRun(
    MachineBench bench,
    Variant variant,
    Servers servers,
    Team team,
    String name,
    Regions regions,
    RunEnds ends) {
  private static final String PIPELINE = "eta";

  /** Returns whether every epoch was recorded as asked, which only the first machine knows. */
  boolean time() throws IOException, InterruptedException {
    Process engine = variant.flink ? startTaskManager() : startNode();
    try (var meter = new MachineMeter(bench.me, engine)) {
      team.meet("started", "");
      String own = !team.leads() ? "" : variant.flink ? manageFlink() : submit();
      String[] outcome = team.meet("ended", own).getFirst().split(" ", 0);
      long start = Long.parseLong(outcome[0]);
      long end = Long.parseLong(outcome[1]);
      Used used = meter.between(start, end);
      List<Used> all = team.meet("used", used.text()).stream().map(Used::parse).toList();
      if (team.leads()) {
        print((end - start) / 1e3, all);
      }
      return outcome.length == 2;
    } finally {
      engine.destroyForcibly().waitFor();
    }
  }

  private Process start(String role, List<String> command, Map<String, String> environment)
      throws IOException {
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().remove("REPRISE_JAR");
    builder.environment().putAll(environment);
    return builder.redirectOutput(log(role).toFile()).start();
  }

  private Path log(String role) {
    return bench.logs.resolve(name + "-" + role + ".log");
  }

  private Process startNode() throws IOException {
    return start(
        "node",
        List.of(
            variant.checkout == null
                ? MachineBench.program("reprise")
                : variant.checkout.resolve("reprise").toString(),
            "node",
            "--store=" + servers.url(name + "/store"),
            "--memory=" + variant.memory,
            "--dir=" + bench.scratch(),
            "--listen=" + bench.me + ":" + bench.port),
        Map.of("REPRISE_JAVA_OPTS", String.join(" ", variant.javaOptions)));
  }

  /** Returns when it started and ended, and a third word if there were gaps. */
  private String submit() throws IOException, InterruptedException {
    var job =
        new Job(
            PIPELINE,
            Path.of(MachineBench.program("bench/regions/target/parcel-eta-regions.jar")),
            Map.of(),
            Map.of(Reference.PARCEL_ETA.input(), ends.inputUrl()),
            Reference.PARCEL_ETA.outputs().stream()
                .collect(toMap(out -> out, out -> ends.outputUrl(out, variant.compression))),
            variant.tasks * team.size(),
            variant.epoch,
            SubmitCommand.operators(variant.capture));
    try (Store store = Stores.open(servers.url(name + "/store"));
        var client = connect(store)) {
      var manifest = new Manifest(store, PIPELINE);
      var driver = new ClientDriver(client, manifest);
      long start = System.currentTimeMillis();
      driver.complete(job);
      long end = System.currentTimeMillis();
      var tally = new EpochTally(variant.capture);
      tally.add(driver.epochs());
      tally.print();
      List<Epoch> epochs = manifest.read().epochs();
      double scans = (double) bench.scans * team.size();
      System.out.printf(
          "gaps=%d first_epoch_began_s=%.1f last_commit_s=%.1f log_bytes=%.1f output_bytes=%.1f%n",
          tally.gaps(),
          (epochs.getFirst().startMillis() - start) / 1e3,
          (epochs.getLast().commitMillis() - start) / 1e3,
          tally.logBytes() / scans,
          epochs.stream().mapToLong(epoch -> epoch.sizes().outputBytes()).sum() / scans);
      return start + " " + end + (tally.gaps() == 0 ? "" : " gaps");
    }
  }

  private ClusterClient connect(Store store) throws IOException, InterruptedException {
    IOException last = new IOException("not every node joined; see their logs");
    for (int tries = 0; tries < 120; tries++) {
      Thread.sleep(1_000);
      try (var client = ClusterClient.connect(store)) {
        if (client.nodes().size() == team.size()) {
          Thread.sleep(3_000); // A new controller waits for stragglers.
          return ClusterClient.connect(store);
        }
      } catch (IOException e) {
        last = e;
      }
    }
    throw last;
  }

  private Process startTaskManager() throws IOException {
    String heap = "-Xms5g -Xmx5g -Xmn2600m " + String.join(" ", variant.javaOptions);
    return start("flink-worker", flink("flink-worker"), Map.of("YARDSTICK_JAVA_OPTS", heap));
  }

  private String manageFlink() throws IOException, InterruptedException {
    List<String> command = flink("flink-manager");
    command.addAll(List.of("--regions", "" + regions.count(), "--in", bench.input().toString()));
    command.addAll(List.of("--out", Servers.path(name + "/out")));
    if (regions.sharedDepots()) {
      command.add("--shared-depots");
    }
    if (bench.brokers != null) {
      command.addAll(List.of("--kafka", bench.brokers, "--compression", variant.compression));
    }
    String light = "-Xms256m -Xmx512m -Xmn128m -XX:TieredStopAtLevel=1";
    start("flink-manager", command, Map.of("YARDSTICK_JAVA_OPTS", light)).waitFor();
    return Files.readAllLines(log("flink-manager")).stream()
        .filter(line -> line.startsWith("ran "))
        .map(line -> line.substring("ran ".length()))
        .findFirst()
        .orElseThrow(() -> new IOException("Flink failed; see " + log("flink-manager")));
  }

  private List<String> flink(String verb) {
    List<String> words = new ArrayList<>(List.of(MachineBench.program("bench/yardstick"), verb));
    words.addAll(List.of("--manager", bench.machines.getFirst(), "--me", bench.me));
    words.addAll(List.of("--port", "" + bench.port, "--dir", bench.scratch().toString()));
    words.addAll(List.of("--slots", "" + variant.tasks));
    words.addAll(List.of("--parallelism", "" + variant.tasks * team.size()));
    words.addAll(List.of("--epoch", variant.epoch.toMillis() + "ms"));
    words.addAll(List.of("--endpoint", servers.endpoint(team.place())));
    words.addAll(List.of("--checkpoints", Servers.path(name + "/store")));
    if (variant.flinkSettings != null) {
      words.addAll(List.of("--set", variant.flinkSettings));
    }
    return words;
  }

  private void print(double seconds, List<Used> all) {
    double scans = (double) bench.scans * team.size();
    System.out.printf(
        "seconds=%.1f scans_per_s=%.0f for_each_machine=%.0f engine_ns=%.0f machine_ns=%.0f"
            + " sent_bytes=%.1f received_bytes=%.1f%n",
        seconds,
        scans / seconds,
        bench.scans / seconds,
        all.stream().mapToDouble(Used::engine).sum() * 1e9 / scans,
        all.stream().mapToDouble(used -> used.all() - used.idle()).sum() * 1e9 / scans,
        all.stream().mapToLong(Used::sent).sum() / scans,
        all.stream().mapToLong(Used::received).sum() / scans);
    printEach("idle_percent", all, used -> 100 * used.idle() / used.all());
    printEach("stolen_percent", all, used -> 100 * used.stolen() / used.all());
    printEach("engine_cpu_s", all, Used::engine);
    printEach("sent_mb_per_s", all, used -> used.sent() / 1e6 / seconds);
  }

  private static void printEach(String label, List<Used> all, ToDoubleFunction<Used> figure) {
    System.out.println(
        "  "
            + label
            + "="
            + all.stream().map(used -> Math.round(figure.applyAsDouble(used))).toList());
  }
}
