package dev.reprise.bench;

import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.fixtures.Minio;
import dev.reprise.fixtures.Throttle;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Runs a pipeline on node processes, and times it from submission until all is published and
 * settled.
 */
final class ClusterRun {
  private static final String NAME = RunOptions.PIPELINE;

  /** Longer than submitting takes. */
  private static final Duration FIRST_LOOK = Duration.ofSeconds(8);

  private static final Duration LAST_LIVE_WORK = Duration.ofSeconds(5);

  private final Bench options;
  private final Workspace work;
  private final Cores cores;
  private final long events;
  private final List<Usage> usages = new ArrayList<>();
  private @Nullable Throttle link;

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
    String[] launcher = cores.others().pin(List.of()).toArray(String[]::new);
    Path dir = work.dir().resolve("minio");
    try (var minio =
        options.store == Bench.StoreKind.MINIO
            ? Minio.start(dir, launcher)
            : Minio.startTls(dir, launcher)) {
      minio.keepTrashEmpty(launcher);
      if (options.storeLimit == null && options.loseStore == null) {
        return run(in, minio.url("store"));
      }
      try (var link = new Throttle(minio.port())) {
        this.link = link;
        if (options.storeLimit != null) {
          link.limit(options.storeLimit * 1e6);
        }
        return run(in, Minio.url("store", link.port()));
      }
    }
  }

  private Figures run(Path in, String url) throws Exception {
    var up =
        Programs.reprise(
            options.checkout,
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
    var tally = new EpochTally(options.run.capture);
    String otherBytes = "";
    double seconds;
    if (options.checkout != null) {
      Cores aside = Cores.allowed().count() > cores.count() ? cores.others() : cores;
      seconds =
          time(
              new CommandDriver(options.checkout, url, aside, options.run.capture), in, url, tally);
    } else {
      try (Store store = Stores.open(url);
          var client = ClusterClient.connect(store)) {
        client.nodes(); // Connecting is part of start-up.
        var manifest = new Manifest(store, NAME);
        seconds = time(new ClientDriver(client, manifest), in, url, tally);
        otherBytes = options.drain ? "" : otherBytes(manifest.read().epochs());
      }
    }
    Programs.run(Programs.reprise(options.checkout, "cluster", "down", "--dir", work.cluster()));
    report(tally, otherBytes);
    if (options.audit) {
      long start = System.nanoTime();
      Programs.run(cores.pin(Programs.reprise(options.checkout, "audit", NAME, "--store", url)));
      System.out.printf(
          Locale.ROOT,
          "audit=identical%s audit_s=%.2f%n",
          tally.gaps() == 0 ? "" : "_where_listed",
          (System.nanoTime() - start) / 1e9);
    }
    return new Figures(
        seconds,
        usages.stream().mapToDouble(Usage::cpuSeconds).sum(),
        usages.stream().mapToLong(Usage::peakRssMib).sum(),
        tally.gaps());
  }

  /** Runs the job until its input ends, or else until its topics have been fed. */
  private void complete(Driver driver, Path in, String store)
      throws IOException, InterruptedException {
    Job job = job(in);
    if (options.suiteJob == null || !options.suiteJob.isLive()) {
      driver.complete(job);
      return;
    }
    Thread.ofPlatform()
        .daemon()
        .start(
            new FutureTask<>(() -> {
              driver.complete(job);
              return job;
            }));
    while (!Files.exists(in.resolve(SuiteJob.FED))) {
      Thread.sleep(100);
    }
    // A pipeline that is still behind after this lacks output, which its check will show.
    Thread.sleep(LAST_LIVE_WORK);
    for (String command : List.of("stop", "cancel")) {
      Programs.runQuietly(Programs.reprise(options.checkout, command, NAME, "--store", store));
    }
  }

  private Job job(Path in) throws IOException {
    SuiteJob suiteJob = options.suiteJob;
    if (suiteJob != null) {
      return options.run.job(
          Programs.inHome("bench/ordinary/target/ordinary-with-libraries.jar"),
          Map.of("job", suiteJob.name()),
          suiteJob.inputUrls(in),
          suiteJob.outputUrls());
    }
    boolean reference = options.nexmark == null;
    String jar =
        reference
            ? "examples/%1$s/target/%1$s.jar".formatted(options.pipeline)
            : "bench/nexmark/target/nexmark.jar";
    // A checkout from before a pipeline was written runs our jar of it.
    return options.run.job(
        options.checkout != null && Files.exists(options.checkout.resolve(jar))
            ? options.checkout.resolve(jar)
            : Programs.inHome(jar),
        reference ? Map.of() : Map.of("query", String.valueOf(options.nexmark)),
        Map.of(
            reference ? options.pipeline.input() : "events",
            in + (options.rate == null ? "" : "?rate=" + options.rate)),
        reference ? options.pipeline.outputs() : List.of("results"),
        work);
  }

  private double time(Driver driver, Path in, String store, EpochTally tally) throws Exception {
    for (int number = 0; number < options.run.nodes; number++) {
      usages.add(new Usage(work.node(number)));
    }
    long start = System.nanoTime();
    var end =
        new FutureTask<>(() -> {
          complete(driver, in, store);
          return System.nanoTime();
        });
    Thread.ofPlatform().daemon().start(end);
    if (options.run.killAfter != null && driver instanceof ClientDriver own) {
      if (endsWithin(end, options.run.killAfter)) {
        throw new IOException("the run ended before a node was killed; lower --kill-after");
      }
      kill(usages, own.client().status(NAME));
    }
    if (options.loseStore != null && link != null) {
      loseStore(link, options.loseStore, driver, end);
    }
    Instant purged = Instant.EPOCH;
    for (Duration wait = FIRST_LOOK; !endsWithin(end, wait); wait = Duration.ofSeconds(2)) {
      driver.checkHealth();
      measure();
      if (options.drain) {
        tally.add(driver.epochs());
        Instant settled = tally.settledUntil().orElse(purged);
        if (settled.isAfter(purged)) {
          driver.purge(settled);
          purged = settled;
        }
      }
    }
    measure();
    tally.add(driver.epochs());
    return (end.get() - start) / 1e9;
  }

  private static void loseStore(Throttle link, Duration time, Driver driver, FutureTask<?> end)
      throws Exception {
    for (Duration wait = FIRST_LOOK; !endsWithin(end, wait); wait = Duration.ofSeconds(1)) {
      if (!driver.epochs().isEmpty()) {
        link.down(true);
        Thread.sleep(time);
        link.down(false);
        System.out.printf("store_lost_s=%d%n", time.toSeconds());
        return;
      }
    }
    throw new IOException("the run ended before the store was lost; give it more input");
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

  private void report(EpochTally tally, String otherBytes) {
    System.out.printf(
        "nodes=%d store=%s ", options.run.nodes, options.store.name().toLowerCase(Locale.ROOT));
    tally.print();
    if (options.storeLimit != null) {
      System.out.printf(
          Locale.ROOT, "until_last_commit_s=%.2f%n", tally.untilLastCommit().toMillis() / 1e3);
    }
    // With gaps, the logs of some events would be shared among all, and look small.
    System.out.printf(
        Locale.ROOT,
        "%s=%.1f%s%n",
        tally.gaps() == 0 ? "log_bytes_per_event" : "log_bytes_with_gaps_per_event",
        tally.logBytes() / (double) events,
        otherBytes);
  }

  private String otherBytes(List<Epoch> epochs) {
    long stateBytes =
        epochs.getLast().sizes().stateBytes()
            + epochs.stream().mapToLong(epoch -> epoch.sizes().supersededBytes()).sum();
    return String.format(
        Locale.ROOT,
        " state_bytes_per_event=%.1f output_bytes_per_event=%.1f",
        stateBytes / (double) events,
        epochs.stream().mapToLong(epoch -> epoch.sizes().outputBytes()).sum() / (double) events);
  }
}
