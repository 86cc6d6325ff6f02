package dev.reprise.bench;

import dev.reprise.cluster.client.ClusterClient;
import dev.reprise.cluster.client.Job;
import dev.reprise.cluster.protocol.PipelineStatus;
import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.Throttle;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * Runs parcel-eta on node processes, and times it from submission until all is published and
 * settled.
 */
final class ClusterRun {
  private static final String NAME = RunOptions.PIPELINE;

  private final Bench options;
  private final Workspace work;
  private final Cores cores;
  private final long events;
  private final List<Usage> usages = new ArrayList<>();

  ClusterRun(Bench options, Workspace work, Cores cores, long events) {
    this.options = options;
    this.work = work;
    this.cores = cores;
    this.events = events;
  }

  Figures run(Path in) throws Exception {
    if (options.store == Bench.StoreKind.DIR) {
      return run(in, work.dir().resolve("store").toString());
    }
    try (var minio =
        Minio.start(
            work.dir().resolve("minio"), cores.others().pin(List.of()).toArray(String[]::new))) {
      if (options.storeLimit == null) {
        return run(in, minio.url("store"));
      }
      try (var link = new Throttle(minio.port())) {
        link.limit(options.storeLimit * 1e6);
        return run(in, Minio.url("store", link.port()));
      }
    }
  }

  private Figures run(Path in, String url) throws Exception {
    var up =
        Programs.command(
            "reprise",
            "cluster",
            "up",
            "--dir",
            work.cluster(),
            "--nodes",
            options.run.nodes,
            "--store",
            url);
    if (options.disk != null) {
      up.add("--disk=" + options.disk);
    }
    if (options.memory != null) {
      up.add("--memory=" + options.memory);
    }
    Programs.run(cores.pin(up));
    try (Store store = Stores.open(url)) {
      double seconds;
      try (var client = ClusterClient.connect(store)) {
        seconds = time(client, job(in));
      }
      Programs.run(Programs.command("reprise", "cluster", "down", "--dir", work.cluster()));
      long gaps = report(new Manifest(store, NAME).read());
      if (options.audit) {
        long start = System.nanoTime();
        Programs.run(cores.pin(Programs.command("reprise", "audit", NAME, "--store", url)));
        System.out.printf(
            Locale.ROOT, "audit=identical audit_s=%.2f%n", (System.nanoTime() - start) / 1e9);
      }
      return new Figures(
          seconds,
          usages.stream().mapToDouble(Usage::cpuSeconds).sum(),
          usages.stream().mapToLong(Usage::peakRssMib).sum(),
          gaps);
    }
  }

  private Job job(Path in) throws IOException {
    boolean reference = options.nexmark == null;
    return options.run.job(
        Programs.inHome(
            reference
                ? "examples/%1$s/target/%1$s.jar".formatted(options.pipeline)
                : "bench/nexmark/target/nexmark.jar"),
        reference ? Map.of() : Map.of("query", String.valueOf(options.nexmark)),
        Map.of(
            reference ? options.pipeline.input() : "events",
            in + (options.rate == null ? "" : "?rate=" + options.rate)),
        reference ? options.pipeline.outputs() : List.of("results"),
        work);
  }

  private double time(ClusterClient client, Job job) throws Exception {
    client.nodes(); // Connecting is part of start-up.
    for (int number = 0; number < options.run.nodes; number++) {
      usages.add(new Usage(work.node(number)));
    }
    long start = System.nanoTime();
    client.submit(job);
    var end =
        new FutureTask<>(() -> {
          client.await(NAME);
          return System.nanoTime();
        });
    Thread.ofPlatform().daemon().start(end);
    if (options.run.killAfter != null) {
      if (endsWithin(end, options.run.killAfter.minusNanos(System.nanoTime() - start))) {
        throw new IOException("the run ended before a node was killed; lower --kill-after");
      }
      kill(usages, client.status(NAME));
    }
    while (!endsWithin(end, Duration.ofSeconds(3))) {
      PipelineStatus status = client.status(NAME);
      if (status.crash() != null) {
        throw new IOException("a task failed: " + status.crash());
      }
      measure();
    }
    measure();
    return (end.get() - start) / 1e9;
  }

  private static boolean endsWithin(FutureTask<?> task, Duration time)
      throws InterruptedException, ExecutionException {
    try {
      task.get(time.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    }
  }

  private void measure() throws IOException {
    for (Usage usage : usages) {
      usage.measure();
    }
  }

  /** Kills the first node that has tasks. */
  static void kill(List<Usage> usages, PipelineStatus status) throws IOException {
    for (Usage usage : usages) {
      if (status.nodes().contains(usage.node().address())) {
        usage.kill();
        System.out.printf(
            "killed=%s in_epoch=%d was_leader=%b%n",
            usage.node().dir().getFileName(),
            status.epoch() + 1,
            usage.node().address().equals(status.leader()));
        return;
      }
    }
    throw new IOException("no node had tasks yet; raise --kill-after");
  }

  /** Prints what the manifest says of the run, and returns its gaps. */
  private long report(History history) {
    List<Epoch> epochs = history.epochs();
    List<String> wanted = history.version().submission().capture();
    // An epoch starts at the barrier that ends the one before, unless a failure came between.
    List<Long> commitMillis =
        IntStream.range(1, epochs.size())
            .filter(i -> epochs.get(i).attempt() == epochs.get(i - 1).attempt())
            .mapToObj(i -> epochs.get(i - 1).commitMillis() - epochs.get(i).startMillis())
            .sorted()
            .toList();
    System.out.printf(
        Locale.ROOT,
        "nodes=%d store=%s capture=%s attempts=%d epochs=%d listed=%d%n",
        options.run.nodes,
        options.store.name().toLowerCase(Locale.ROOT),
        options.run.capture,
        history.attempt(),
        epochs.size(),
        epochs.stream().filter(epoch -> epoch.status() == Epoch.Status.LISTED).count());
    if (!commitMillis.isEmpty()) {
      System.out.printf(
          "barrier_to_commit_ms_p50=%d barrier_to_commit_ms_max=%d%n",
          commitMillis.get(commitMillis.size() / 2), commitMillis.getLast());
    }
    if (options.storeLimit != null) {
      // The run's own time also counts the wait for its last logs, which delays no record.
      long millis = epochs.getLast().commitMillis() - epochs.getFirst().startMillis();
      System.out.printf(Locale.ROOT, "until_last_commit_s=%.2f%n", millis / 1e3);
    }
    long stateBytes =
        epochs.getLast().sizes().stateBytes()
            + epochs.stream().mapToLong(epoch -> epoch.sizes().supersededBytes()).sum();
    System.out.printf(
        Locale.ROOT,
        "log_bytes_per_event=%.1f state_bytes_per_event=%.1f output_bytes_per_event=%.1f%n",
        epochs.stream().mapToLong(epoch -> epoch.sizes().logBytes()).sum() / (double) events,
        stateBytes / (double) events,
        epochs.stream().mapToLong(epoch -> epoch.sizes().outputBytes()).sum() / (double) events);
    List<Epoch> gaps =
        epochs.stream().filter(epoch -> !epoch.operators().containsAll(wanted)).toList();
    gaps.forEach(gap -> System.out.println("  gap in epoch " + gap.number() + ": " + gap.gaps()));
    return gaps.size();
  }
}
