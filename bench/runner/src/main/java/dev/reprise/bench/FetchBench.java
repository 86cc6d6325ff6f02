package dev.reprise.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.groupingBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.reprise.capture.log.LogIndex;
import dev.reprise.capture.log.Mark;
import dev.reprise.fixtures.Minio;
import dev.reprise.store.Checked;
import dev.reprise.store.Json;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.TaskLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Times the way from an output line to its verified replay, over a slow link to MinIO. */
@Command(
    name = "bench/fetch",
    showDefaultValues = true,
    sortOptions = false,
    description =
        "Record parcel-eta on MinIO, then time find, fetch and replay of sample lines"
            + " over a slow link, each in a new JVM, with the cluster down and with a node up.")
public final class FetchBench implements Callable<Integer> {
  private static final String NAME = "eta";

  @Option(
      names = "--in",
      required = true,
      paramLabel = "DIR",
      description = "From 'bench/yardstick gen'.")
  Path in = Path.of("");

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "Follow the input at N scans a second for one epoch; 0 reads it all at full speed.")
  long rate;

  @Option(names = "--epoch", paramLabel = "TIME", description = "Time between commits.")
  String epochLength = "30s";

  @Option(names = "--parallelism", paramLabel = "N", description = "Tasks for each operator.")
  int parallelism = 4;

  @Option(names = "--mbit", paramLabel = "N", description = "The link's speed in Mbit/s.")
  double mbit = 100;

  @Option(names = "--round-trip", paramLabel = "MS", description = "The link's round trip.")
  int roundTrip = 30;

  @Option(names = "--samples", paramLabel = "N", description = "Lines of each kind.")
  int samples = 3;

  @Option(names = "--up-only", description = "Leave out the times with the cluster down.")
  boolean upOnly;

  @Option(names = "--work", paramLabel = "DIR", description = "Where to put 550 bytes a scan.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean help;

  /** One command's output, time and traffic. */
  private record Timed(String output, double seconds, long bytes) {}

  private final Random random = new Random(1);

  public static void main(String[] arguments) {
    System.exit(new CommandLine(new FetchBench()).execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    var work = new Workspace(parent, false);
    try (var minio = Minio.start(work.dir().resolve("minio"))) {
      String url = minio.url("store");
      Epoch epoch = record(work, url);
      Map<String, List<String>> lines = sample(work.output(), epoch);
      printUnfiltered(url, epoch);
      var link = new SlowLink(mbit, Duration.ofMillis(roundTrip));
      int port = link.forward(loopback(1, 0), loopback(1, minio.port()));
      var laptop =
          new Laptop(link, Minio.url("store", port), epoch, work.dir().resolve("a.bundle"));
      if (!upOnly) {
        laptop.time("down", lines, false);
      }
      Process node = startNode(work, url, link);
      try {
        laptop.time("up", lines, false);
        laptop.time("up", Map.of("scan_id_only", List.copyOf(lines.values()).getFirst()), true);
      } finally {
        node.destroyForcibly().waitFor();
      }
    }
    return 0;
  }

  private static InetSocketAddress loopback(int host, int port) {
    return new InetSocketAddress("127.0.0." + host, port);
  }

  /** Runs the pipeline, and returns its largest fully captured epoch. */
  private Epoch record(Workspace work, String url) throws Exception {
    Programs.run(
        Programs.command(
            "reprise", "cluster", "up", "--dir", work.cluster(), "--nodes", 1, "--store", url));
    Path jar = Programs.inHome("examples/parcel-eta/target/parcel-eta.jar");
    var submit = Programs.command("reprise", "submit", jar, "--name", NAME, "--store", url);
    submit.addAll(rate == 0 ? List.of("--wait") : List.of());
    submit.addAll(
        List.of(
            "--in=scans=" + in + (rate == 0 ? "" : "?follow=true&rate=" + rate),
            "--epoch=" + epochLength,
            "--parallelism=" + parallelism));
    for (String output : List.of("estimates", "stalled", "lanes")) {
      submit.add("--out=" + output + "=" + work.output().resolve(output));
    }
    Programs.run(submit);
    awaitFirstEpoch(url);
    if (rate > 0) {
      Programs.run(Programs.command("reprise", "cancel", NAME, "--store", url));
    }
    Programs.run(Programs.command("reprise", "cluster", "down", "--dir", work.cluster()));
    try (Store store = Stores.open(url)) {
      Epoch epoch =
          new Manifest(store, NAME)
              .read().epochs().stream()
                  .filter(it -> it.operators().containsAll(List.of("track", "estimate", "lanes")))
                  .max(Comparator.comparingLong(it -> it.sizes().events()))
                  .orElseThrow(() -> new IOException("no epoch was captured"));
      System.out.printf(
          Locale.ROOT,
          "epoch=%d seconds=%.1f events=%d log_mb=%d output_mb=%d operators=%s%n",
          epoch.number(),
          (epoch.commitMillis() - epoch.startMillis()) / 1e3,
          epoch.sizes().events(),
          epoch.sizes().logBytes() / 1_000_000,
          epoch.sizes().outputBytes() / 1_000_000,
          String.join(",", epoch.operators()));
      return epoch;
    }
  }

  private static void awaitFirstEpoch(String url) throws IOException, InterruptedException {
    try (Store store = Stores.open(url)) {
      var manifest = new Manifest(store, NAME);
      History history = manifest.read();
      while (history.published() == 0 || !history.pending().isEmpty()) {
        Thread.sleep(200);
        history = manifest.refresh(history);
      }
    }
  }

  /** A laptop must read every segment that was written while the pipeline was behind. */
  private static void printUnfiltered(String url, Epoch epoch) throws IOException {
    long segments = 0;
    long filters = 0;
    try (Store store = Stores.open(url)) {
      for (TaskLog log : new Manifest(store, NAME).capture(epoch).logs()) {
        List<Mark> marks = LogIndex.decode(Checked.read(store, log.index())).decodeMarks();
        segments += Math.max(0, marks.size() - 1);
        filters += marks.isEmpty() ? 0 : marks.getLast().filters();
      }
    }
    System.out.printf("segments=%d without_filters=%d%n", segments, segments - filters);
  }

  /** An idle node that clients reach only through the link, and that reads the store directly. */
  private static Process startNode(Workspace work, String url, SlowLink link) throws Exception {
    int port;
    try (var free = new ServerSocket(0, 1, loopback(1, 0).getAddress())) {
      port = free.getLocalPort();
    }
    link.forward(loopback(2, port), loopback(1, port));
    var command =
        Programs.command("reprise", "node", "--store", url, "--dir", work.dir().resolve("node"));
    command.addAll(List.of("--listen=127.0.0.1:" + port, "--advertise=127.0.0.2"));
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder
        .redirectOutput(work.dir().resolve("node.log").toFile())
        .environment()
        .putAll(Minio.environment());
    Process node = builder.start();
    Thread.sleep(Duration.ofSeconds(3));
    Programs.run(Programs.command("reprise", "nodes", "--store", url));
    return node;
  }

  private Map<String, List<String>> sample(Path out, Epoch epoch) throws IOException {
    List<List<String>> depots = byKey(someLines(out.resolve("estimates"), epoch), "depot");
    List<List<String>> lanes = byKey(someLines(out.resolve("lanes"), epoch), "depot", "dest");
    Map<String, List<String>> lines = new LinkedHashMap<>();
    lines.put("ordinary_depot", pick(depots.stream().map(List::getFirst).toList()));
    lines.put("hottest_depot", pick(depots.getFirst()));
    lines.put("parcel", pick(someLines(out.resolve("stalled"), epoch)));
    lines.put("ordinary_lane", pick(lanes.stream().map(List::getFirst).toList()));
    return lines;
  }

  /** Lines from all through an epoch's files. */
  private List<String> someLines(Path folder, Epoch epoch) throws IOException {
    List<String> some = new ArrayList<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.sorted().toList()) {
        if (file.toString().contains("-e" + Layout.number(epoch.number()) + "-")) {
          try (Stream<String> all = Files.lines(file)) {
            all.filter(_ -> random.nextInt(1000) == 0).forEach(some::add);
          }
        }
      }
    }
    Collections.shuffle(some, random);
    return some;
  }

  /** The busiest key first. */
  private static List<List<String>> byKey(List<String> lines, String... fields) {
    return lines.stream()
        .collect(groupingBy(line -> Stream.of(fields).map(it -> field(line, it)).toList()))
        .values()
        .stream()
        .sorted(Comparator.comparingInt(same -> -same.size()))
        .toList();
  }

  /** A short input has no stalled parcels before its last epoch. */
  private List<String> pick(List<String> lines) {
    if (lines.isEmpty()) {
      return lines;
    }
    return random.ints(samples, 0, lines.size()).mapToObj(lines::get).toList();
  }

  private static String field(String json, String name) {
    try {
      return Json.parse(json.getBytes(UTF_8), JsonNode.class).path(name).asText();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private record Laptop(SlowLink link, String url, Epoch epoch, Path bundle) {
    void time(String cluster, Map<String, List<String>> lines, boolean byFragment)
        throws Exception {
      Instant at = Instant.ofEpochMilli((epoch.startMillis() + epoch.commitMillis()) / 2);
      for (var kind : lines.entrySet()) {
        for (String line : kind.getValue()) {
          String text = byFragment ? line.substring(0, line.indexOf(',') + 1) : line;
          Timed find =
              run(
                  "find", NAME, "--store", url, "--match", text, "--at", at, "--limit", 1,
                  "--json");
          Timed fetch =
              run(
                  "fetch",
                  NAME,
                  "--store",
                  url,
                  "--output",
                  field(find.output, "id"),
                  "-o",
                  bundle);
          Timed replay = run("replay", bundle, "--print");
          if (!replay.output.lines().toList().contains(line)) {
            throw new IOException("the replay did not print " + line);
          }
          System.out.printf(
              Locale.ROOT,
              "cluster=%s line=%s total_s=%.2f find_s=%.2f fetch_s=%.2f replay_s=%.2f"
                  + " find_kb=%d fetch_kb=%d bundle_kb=%d outputs=%d%n",
              cluster,
              kind.getKey(),
              find.seconds + fetch.seconds + replay.seconds,
              find.seconds,
              fetch.seconds,
              replay.seconds,
              find.bytes / 1000,
              fetch.bytes / 1000,
              Files.size(bundle) / 1000,
              replay.output.lines().count());
        }
      }
    }

    private Timed run(Object... arguments) throws IOException, InterruptedException {
      Path errors = bundle.resolveSibling("stderr");
      var builder = new ProcessBuilder(Programs.command("reprise", arguments));
      builder.redirectError(errors.toFile()).environment().putAll(Minio.environment());
      long bytes = link.bytes();
      long start = System.nanoTime();
      Process process = builder.start();
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      if (process.waitFor() != 0) {
        throw new IOException(builder.command() + " failed: " + Files.readString(errors));
      }
      return new Timed(output, (System.nanoTime() - start) / 1e9, link.bytes() - bytes);
    }
  }
}
