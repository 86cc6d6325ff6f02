package dev.reprise.bench;

import static dev.reprise.bench.StampedParcelEta.EVERY;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.bench.referee.Folders;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.LongBuffer;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One run under an open-loop feed. Every latency counts from when its scan was due. */
@Command(
    name = "bench/latency",
    sortOptions = false,
    abbreviateSynopsis = true,
    showDefaultValues = true,
    usageHelpWidth = 100,
    description = "Append scans to followed files at a fixed rate, and time parcel-eta's output.",
    footer = {"", "Nodes take JVM options from REPRISE_JAVA_OPTS."})
public final class LatencyBench implements Callable<Integer> {
  private static final String NAME = RunOptions.PIPELINE;
  private static final Duration LONGEST_CATCH_UP = Duration.ofMinutes(5);

  @Option(names = "--in", required = true, paramLabel = "DIR", description = "From yardstick gen.")
  Path input;

  @Option(names = "--rate", required = true, paramLabel = "N", description = "Scans a second.")
  long rate;

  @Option(
      names = "--warm-up",
      paramLabel = "TIME",
      defaultValue = "15s",
      description = "Leave this much of the feed out of the totals.")
  Duration warmUp;

  @Mixin RunOptions run = new RunOptions();

  public static void main(String[] args) {
    RunOptions.main(new LatencyBench(), args);
  }

  @Override
  public Integer call() throws Exception {
    Cores cores = run.cores();
    long scans = Json.MAPPER.readTree(Folders.meta(input).toFile()).path("scans").asLong();
    if (rate < 1 || scans * 1000 / rate <= warmUp.toMillis()) {
      throw new IllegalArgumentException("at this --rate, the input must outlast the --warm-up");
    }
    var work = new Workspace(run.parent, false);
    // On a disk, writing a stamp could wait for write-back.
    Path stampFile = Files.createTempFile(Path.of("/dev/shm"), "reprise-stamps-", "");
    stampFile.toFile().deleteOnExit();
    Files.write(stampFile, new byte[(int) Math.ceilDiv(scans, EVERY) * Long.BYTES]);
    LongBuffer stamps = StampedParcelEta.map(stampFile.toString());
    var feeder = new Feeder(input, work.dir().resolve("feed"), scans, rate);
    Job job =
        run.job(
            stampedJar(work.dir().resolve("stamped.jar")),
            Map.of("stamps", stampFile.toString()),
            Map.of("scans", work.dir().resolve("feed") + "?follow=true"),
            RunOptions.OUTPUTS,
            work);
    System.out.printf(
        "scans=%d rate=%d cores=%s nodes=%d parallelism=%d epoch_ms=%d capture=%s%n",
        scans, rate, cores, run.nodes, job.parallelism(), run.epoch.toMillis(), run.capture);

    Programs.run(
        cores.pin(
            Programs.command(
                "reprise", "cluster", "up", "--dir", work.cluster(), "--nodes", run.nodes)));
    String self = Long.toString(ProcessHandle.current().pid());
    new ProcessBuilder("taskset", "-a", "-p", "-c", cores.others().toString(), self)
        .redirectOutput(ProcessBuilder.Redirect.DISCARD)
        .start()
        .waitFor();
    try (Store store = Stores.open(work.cluster().resolve("store").toString());
        var client = ClusterClient.connect(store);
        var arrivals = new Arrivals(job.outputs().values())) {
      client.submit(job);
      Thread.sleep(1000);
      long startMillis = System.currentTimeMillis();
      long start = System.nanoTime();
      List<Long> late = feed(feeder, start, work, client);
      History history = awaitCommit(new Manifest(store, NAME), stamps);
      Programs.run(Programs.command("reprise", "cluster", "down", "--dir", work.cluster()));
      reportOutput(stamps, feeder, start);
      print("feeder_late_ms", late.stream().skip(warmUp.toMillis()).mapToLong(it -> it));
      reportCommits(history, arrivals.lastMillis(), startMillis + warmUp.toMillis());
    }
    if (!run.unchecked) {
      // A followed pipeline never ends, so its last windows and timers stay open.
      OutputCheck.of(input, work.output(), scans, "--prefix").finish();
    }
    return 0;
  }

  private static Path stampedJar(Path jar) throws IOException {
    Files.copy(Programs.inHome("examples/parcel-eta/target/parcel-eta.jar"), jar);
    String name = StampedParcelEta.class.getName();
    String entry = "/" + name.replace('.', '/') + ".class";
    try (var zip = FileSystems.newFileSystem(jar);
        var code = Objects.requireNonNull(LatencyBench.class.getResourceAsStream(entry))) {
      Files.createDirectories(zip.getPath(entry).getParent());
      Files.copy(code, zip.getPath(entry));
      Files.writeString(zip.getPath("META-INF/services", PipelineDefinition.class.getName()), name);
    }
    return jar;
  }

  private List<Long> feed(Feeder feeder, long start, Workspace work, ClusterClient client)
      throws Exception {
    List<Usage> usages = new ArrayList<>();
    var feeding = new FutureTask<>(() -> feeder.feed(start));
    Thread.ofPlatform().daemon().start(feeding);
    if (run.killAfter == null) {
      Thread.sleep(warmUp);
    }
    long from = System.nanoTime();
    for (int number = 0; number < run.nodes; number++) {
      usages.add(new Usage(work.node(number)));
    }
    if (run.killAfter != null) {
      Thread.sleep(run.killAfter);
      ClusterRun.kill(usages, client.status(NAME));
    }
    List<Long> late = feeding.get();
    for (Usage usage : usages) {
      usage.measure();
    }
    double cpuSeconds = usages.stream().mapToDouble(Usage::cpuSeconds).sum();
    System.out.printf(
        Locale.ROOT, "cores_busy=%.3f%n", cpuSeconds * 1e9 / (System.nanoTime() - from));
    return late;
  }

  /** Waits until every sampled scan is stamped, in an epoch that is committed and published. */
  private History awaitCommit(Manifest manifest, LongBuffer stamps) throws Exception {
    long deadline = System.nanoTime() + LONGEST_CATCH_UP.toNanos();
    long stampedMillis = Long.MAX_VALUE;
    while (System.nanoTime() < deadline) {
      Thread.sleep(250);
      if (stampedMillis == Long.MAX_VALUE
          && IntStream.range(0, stamps.limit()).allMatch(i -> stamps.get(i) != 0)) {
        stampedMillis = System.currentTimeMillis();
      }
      List<Epoch> epochs = manifest.read().epochs();
      if (!epochs.isEmpty() && epochs.getLast().startMillis() > stampedMillis) {
        return manifest.read();
      }
    }
    throw new IOException("the pipeline did not catch up with its input");
  }

  private void reportOutput(LongBuffer stamps, Feeder feeder, long start) {
    long[] nanos =
        IntStream.range(0, stamps.limit())
            .mapToLong(i -> stamps.get(i) - start - feeder.due((long) i * EVERY))
            .toArray();
    int aSecond = (int) Math.max(1, rate / EVERY);
    for (int from = 0; from < nanos.length; from += aSecond) {
      print("  second " + from / aSecond, LongStream.of(nanos).skip(from).limit(aSecond));
    }
    print("source_to_output_ms", LongStream.of(nanos).skip(warmUp.toMillis() * aSecond / 1000));
  }

  private static void reportCommits(History history, Map<Long, Long> arrived, long fromMillis) {
    List<Epoch> epochs = history.epochs();
    var nanos = LongStream.builder();
    // An epoch starts at the barrier that ends the one before, unless a failure came between.
    for (int i = 1; i < epochs.size(); i++) {
      Epoch ended = epochs.get(i - 1);
      long barrier = epochs.get(i).startMillis();
      Long visible = arrived.get(ended.number());
      if (visible != null && barrier >= fromMillis && ended.attempt() == epochs.get(i).attempt()) {
        nanos.add((visible - barrier) * 1_000_000);
      }
    }
    print("barrier_to_committed_output_ms", nanos.build());
    List<String> wanted = history.version().submission().capture();
    System.out.printf(
        "attempts=%d epochs=%d pending=%d gaps=%d%n",
        history.attempt(),
        epochs.size(),
        epochs.stream().filter(it -> it.status() == Epoch.Status.PENDING).count(),
        epochs.stream()
            .filter(
                it -> it.status() != Epoch.Status.PENDING && !it.operators().containsAll(wanted))
            .count());
  }

  private static void print(String name, LongStream nanos) {
    long[] sorted = nanos.sorted().toArray();
    int n = sorted.length;
    if (n > 0) {
      System.out.printf(
          Locale.ROOT,
          "%s p50=%.1f p99=%.1f p99.9=%.1f max=%.1f samples=%d%n",
          name,
          sorted[n / 2] / 1e6,
          sorted[(int) (n * 0.99)] / 1e6,
          sorted[(int) (n * 0.999)] / 1e6,
          sorted[n - 1] / 1e6,
          n);
    }
  }
}
