package dev.reprise.bench;

import dev.reprise.bench.referee.Folders;
import dev.reprise.client.ClusterClient;
import dev.reprise.client.Job;
import dev.reprise.protocol.PipelineStatus;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Manifest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Measures what should not grow with state, on one node whose state outgrows memory and disk. */
@Command(
    name = "bench/state",
    sortOptions = false,
    abbreviateSynopsis = true,
    showDefaultValues = true,
    usageHelpWidth = 100,
    description = {
      "Fill a day's window with a kilobyte a sensor, feed it steady skewed traffic, kill the node",
      "and erase its disk, fetch one key, rescale, close the window, check the output, and audit."
    })
public final class StateBench implements Callable<Integer> {
  private static final String NAME = "profiles";
  private static final int STEADY_EPOCHS = 8;
  private static final Pattern PAUSE = Pattern.compile("Barrier (\\d+) paused state for (\\d+) us");

  @Option(names = "--sensors", paramLabel = "N", description = "Keys, of a kilobyte each.")
  int sensors = 500_000;

  @Option(names = "--rate", paramLabel = "N", description = "Steady readings a second.")
  int rate = 10_000;

  @Option(names = "--memory", paramLabel = "SIZE", description = "The node's --memory.")
  String memory = "128m";

  @Option(names = "--heap", paramLabel = "SIZE", description = "The node's Java heap.")
  String heap = "160m";

  @Option(names = "--disk", paramLabel = "SIZE", description = "The node's --disk.")
  String disk = "1g";

  @Option(names = "--cores", paramLabel = "N|LIST", description = "As for bench/run.")
  String coreList = "4";

  @Option(names = "--work", paramLabel = "DIR", description = "Needs 5 kB a sensor.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  public static void main(String[] args) {
    System.exit(new CommandLine(new StateBench()).execute(args));
  }

  @Override
  public Integer call() throws Exception {
    new Trial().run();
    return 0;
  }

  private final class Trial {
    final Cores cores = Cores.parse(coreList);
    final Workspace work = new Workspace(parent, false);
    final Path in = work.dir().resolve("in");
    final Readings readings = new Readings(in, sensors);
    final String url = work.dir().resolve("store").toString();
    final Store store = Stores.open(url);
    final Manifest manifest = new Manifest(store, NAME);

    Trial() throws IOException {}

    void run() throws Exception {
      readings.addOneForEachSensor();
      Usage first = startNode();
      Usage second;
      try (var client = ClusterClient.connect(store)) {
        fill(client);
        try (var feed = Executors.newSingleThreadScheduledExecutor()) {
          var feeding = feed.scheduleAtFixedRate(this::feed, 0, 20, TimeUnit.MILLISECONDS);
          steady(client);
          second = killAndResume(client, first);
          fetchOneKey(client);
          rescale(client);
          feeding.cancel(false);
        }
        closeWindow(client);
        second.measure();
        client.cancel(NAME);
        client.await(NAME);
      }
      Programs.run(Programs.command("reprise", "cluster", "down", "--dir", work.cluster()));
      checkOutput();
      Programs.run(Programs.command("reprise", "audit", NAME, "--store", url));
      List<Epoch> epochs = manifest.read().epochs();
      epochs.stream()
          .filter(epoch -> !epoch.gaps().isEmpty())
          .forEach(gap -> System.out.println("  gap in epoch " + gap.number() + ": " + gap.gaps()));
      System.out.printf(
          "check=pass audit=identical peak_rss_mib=%d epochs=%d gaps=%d%n",
          Math.max(first.peakRssMib(), second.peakRssMib()),
          epochs.size(),
          epochs.stream().filter(epoch -> !epoch.gaps().isEmpty()).count());
    }

    Usage startNode() throws IOException, InterruptedException {
      var up =
          Programs.command(
              "reprise", "cluster", "up", "--dir", work.cluster(), "--nodes", 1, "--store", url);
      up.addAll(List.of("--memory=" + memory, "--disk=" + disk));
      String flags =
          "%s -Xmx%s -Xmn32m -Dorg.slf4j.simpleLogger.log.dev.reprise.state.Residency=debug"
              .formatted(System.getenv().getOrDefault("REPRISE_JAVA_OPTS", ""), heap);
      up.addAll(0, List.of("env", "REPRISE_JAVA_OPTS=" + flags));
      Programs.run(cores.pin(up));
      return new Usage(work.node(0));
    }

    void fill(ClusterClient client) throws Exception {
      long start = System.nanoTime();
      client.submit(
          new Job(
              NAME,
              Programs.inHome("bench/profiles/target/profiles.jar"),
              Map.of(),
              Map.of("readings", in + "?follow=true"),
              Map.of("days", work.output().toString()),
              cores.count(),
              Duration.ofSeconds(2),
              null));
      await(client, status -> status.sourceRecords() == sensors);
      System.out.printf(
          "sensors=%d fill_ms=%d state_mib=%d%n",
          sensors,
          millisSince(start),
          manifest.read().epochs().getLast().sizes().stateBytes() >> 20);
    }

    void feed() {
      try {
        readings.addSkewed(rate / 50);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** The bytes of an epoch are those of every run that its snapshot is the first to name. */
    void steady(ClusterClient client) throws Exception {
      long from = client.status(NAME).epoch() + 2;
      await(client, status -> status.epoch() >= from + STEADY_EPOCHS);
      var seen = new HashSet<String>();
      var bytes = LongStream.builder();
      var commits = LongStream.builder();
      List<Epoch> epochs = manifest.read().epochs();
      for (int i = (int) from - 2; i < from - 1 + STEADY_EPOCHS; i++) {
        long added =
            manifest.snapshots(epochs.get(i)).stream()
                .flatMap(task -> task.runs().stream())
                .filter(run -> seen.add(run.object().name()))
                .mapToLong(run -> run.object().length())
                .sum();
        if (i >= from - 1) {
          bytes.add(added >> 10);
          commits.add(epochs.get(i).commitMillis() - epochs.get(i + 1).startMillis());
        }
      }
      LongStream pauses =
          PAUSE
              .matcher(Files.readString(work.node(0).dir().resolve("log")))
              .results()
              .filter(pause -> Long.parseLong(pause.group(1)) >= from)
              .mapToLong(pause -> Long.parseLong(pause.group(2)));
      System.out.println(spread("barrier_pause_us", pauses));
      System.out.println(spread("barrier_to_commit_ms", commits.build()));
      System.out.println(spread("uploaded_kib_an_epoch", bytes.build()));
    }

    Usage killAndResume(ClusterClient client, Usage node) throws Exception {
      PipelineStatus before = client.status(NAME);
      ProcessHandle process = work.node(0).process().orElseThrow();
      node.kill();
      process.onExit().join();
      Folders.delete(work.node(0).dir());
      long backlog = readings.lines();
      long start = System.nanoTime();
      Usage replacement = startNode();
      await(client, status -> status.attempt() > before.attempt());
      long deployed = millisSince(start);
      await(
          client,
          status -> status.attempt() > before.attempt() && status.sourceRecords() >= backlog);
      System.out.printf(
          "new_attempt_ms=%d backlog_committed_ms=%d%n", deployed, millisSince(start));
      return replacement;
    }

    void fetchOneKey(ClusterClient client) throws Exception {
      long epoch = client.status(NAME).epoch() + 1;
      await(client, status -> status.epoch() >= epoch + 2);
      Path bundle = work.dir().resolve("key.bundle");
      var fetch = Programs.command("reprise", "fetch", NAME, "--store", url, "-o", bundle);
      fetch.addAll(List.of("--operator", NAME, "--epoch", "" + epoch, "--key", "100"));
      long start = System.nanoTime();
      Programs.run(fetch);
      long fetched = millisSince(start);
      Programs.run(Programs.command("reprise", "replay", bundle));
      System.out.printf("fetch_key_ms=%d bundle_bytes=%d%n", fetched, Files.size(bundle));
    }

    void rescale(ClusterClient client) throws Exception {
      int parallelism = cores.count() + 1;
      long start = System.nanoTime();
      client.rescale(NAME, parallelism);
      await(client, status -> status.parallelism() == parallelism);
      long backlog = readings.lines();
      await(client, status -> status.sourceRecords() > backlog);
      System.out.printf("rescale_to_commit_ms=%d%n", millisSince(start));
    }

    void closeWindow(ClusterClient client) throws Exception {
      long start = System.nanoTime();
      readings.endTheDay();
      while (outputLines() < sensors) {
        long published = client.status(NAME).published();
        await(client, status -> status.published() > published);
      }
      System.out.printf("close_window_ms=%d%n", millisSince(start));
    }

    long outputLines() throws IOException {
      long lines = 0;
      for (Path file : outputFiles()) {
        try (Stream<String> all = Files.lines(file)) {
          lines += all.count();
        }
      }
      return lines;
    }

    void checkOutput() throws IOException {
      long lines = 0;
      for (Path file : outputFiles()) {
        for (String line : Files.readAllLines(file)) {
          readings.check(line);
          lines++;
        }
      }
      if (lines != sensors) {
        throw new IOException("the output has " + lines + " lines");
      }
    }

    List<Path> outputFiles() throws IOException {
      try (Stream<Path> files = Files.list(Files.createDirectories(work.output()))) {
        return files.filter(file -> file.toString().endsWith(".jsonl")).toList();
      }
    }

    void await(ClusterClient client, Predicate<PipelineStatus> condition) throws Exception {
      for (var status = client.status(NAME);
          !condition.test(status);
          status = client.status(NAME)) {
        Thread.sleep(20);
        if (status.crash() != null) {
          throw new IOException("a task failed: " + status.crash());
        }
      }
    }
  }

  private static long millisSince(long nanos) {
    return (System.nanoTime() - nanos) / 1_000_000;
  }

  private static String spread(String name, LongStream values) {
    long[] sorted = values.sorted().toArray();
    return String.format(
        Locale.ROOT,
        "%s p50=%d mean=%.0f max=%d",
        name,
        sorted[sorted.length / 2],
        LongStream.of(sorted).average().orElseThrow(),
        sorted[sorted.length - 1]);
  }
}
