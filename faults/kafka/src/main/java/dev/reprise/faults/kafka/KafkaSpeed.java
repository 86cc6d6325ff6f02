package dev.reprise.faults.kafka;

import dev.reprise.bench.referee.Checker;
import dev.reprise.bench.referee.Folders;
import dev.reprise.bench.referee.Options;
import dev.reprise.faults.rig.Cli;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.Machine;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.faults.rig.Wait;
import dev.reprise.store.Json;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Times the reference pipeline from Kafka to Kafka, exactly once, on Reprise and on Flink in turn.
 * The broker has cores of its own, which are counted for neither.
 */
final class KafkaSpeed {
  private static final String NAME = "eta";

  private final Path in;
  private final String cores;
  private final String epoch;

  private KafkaSpeed(Path in, String cores, String epoch) {
    this.in = in;
    this.cores = cores;
    this.epoch = epoch;
  }

  static boolean run(Options options) throws Exception {
    Path in = options.folder("in").toAbsolutePath();
    var speed =
        new KafkaSpeed(
            in,
            options.get("cores", String::valueOf),
            options.get("epoch", "10s", String::valueOf));
    String brokerCores = options.get("broker-cores", String::valueOf);
    int runs = options.get("runs", 3, Integer::parseInt);
    String[] engines = options.get("engines", "reprise,flink", String::valueOf).split(",", 0);
    String compression = options.get("compression", "none", String::valueOf);
    Path dir = options.emptyFolder("dir").toAbsolutePath();
    Path work = options.get("work", dir, Path::of).toAbsolutePath().resolve("run");
    options.done();
    boolean right = true;
    try (var broker =
            new Brokers(
                dir.resolve("broker"), 1, Brokers.Controller.APART, "taskset", "-c", brokerCores);
        var kafka = new Kafka(broker)) {
      var topics = new ParcelTopics(broker, kafka, in);
      topics.load(compression);
      for (int run = 0; run < runs * engines.length; run++) {
        String engine = engines[run % engines.length];
        Files.createDirectories(work);
        topics.createOutputs();
        String figures =
            engine.equals("flink") ? speed.flink(broker, work) : speed.reprise(topics, work);
        Machine.delete(work);
        Checker.Verdict verdict = topics.check(work);
        System.out.println("engine=" + engine + " " + figures + " faults=" + verdict.faults());
        right &= verdict.faults() == 0;
        Machine.delete(work);
        topics.deleteOutputs();
      }
    }
    Machine.delete(dir.resolve("broker"));
    return right;
  }

  /** From the start of `submit` until all is published and every capture is settled. */
  private String reprise(ParcelTopics topics, Path work) throws Exception {
    var shape = new Cluster.Shape(1, null, false, List.of("taskset", "-c", cores), List.of());
    try (var cluster = new Cluster(shape, work)) {
      cluster.startNodes();
      Wait.until(Duration.ofMinutes(1), () -> cluster.cli().run("status").exit() == 0);
      NodeProcess node = cluster.nodes().getFirst();
      List<Object> words = topics.submit(NAME, "", "");
      words.addAll(List.of("--epoch", epoch));
      Duration cpuBefore = node.cpu();
      long start = System.nanoTime();
      cluster.cli().run(words.toArray()).orThrow();
      double wall = (System.nanoTime() - start) / 1e9;
      double cpu = node.cpu().minus(cpuBefore).toMillis() / 1e3;
      long scans = Json.MAPPER.readTree(Folders.meta(in).toFile()).get("scans").asLong();
      var history = new Manifest(cluster.store(), NAME).read();
      return "scans=%d wall_s=%.2f cpu_s=%.2f scans_per_s=%.0f scans_per_cpu_s=%.0f attempts=%d epochs_with_gaps=%d"
          .formatted(
              scans,
              wall,
              cpu,
              scans / wall,
              scans / cpu,
              history.attempt(),
              history.epochs().stream().filter(each -> !each.gaps().isEmpty()).count());
    }
  }

  private String flink(Brokers broker, Path work) throws IOException, InterruptedException {
    var command =
        new ProcessBuilder(
            "taskset",
            "-c",
            cores,
            Cli.HOME.resolve("bench/yardstick").toString(),
            "flink",
            "--kafka",
            broker.address(),
            "--in",
            in.toString(),
            "--out",
            work.toString(),
            "--epoch",
            epoch);
    Process flink = command.redirectError(ProcessBuilder.Redirect.INHERIT).start();
    List<String> lines = flink.inputReader().lines().toList();
    if (flink.waitFor() != 0) {
      throw new IOException("Flink failed: " + lines);
    }
    return lines.getLast();
  }
}
