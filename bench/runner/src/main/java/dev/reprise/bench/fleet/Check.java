package dev.reprise.bench.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.bench.traffic.Generated;
import dev.reprise.bench.traffic.Tracking;
import dev.reprise.bench.traffic.Traffic;
import dev.reprise.client.ClusterClient;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Works out, with no engine, what the committed input must give, and compares the output. */
@Command(name = "check", description = "Cancel the run's pipelines, and check all their output.")
final class Check extends FleetBench.Step {
  /** Lines in any order: a lost, repeated or changed one alters it. */
  private static final class Digest {
    final LongAdder lines = new LongAdder();
    final LongAdder sum = new LongAdder();

    void add(String line) {
      long hash = 0;
      for (int i = 0; i < line.length(); i++) {
        hash = (hash + line.charAt(i)) * 0x9E3779B97F4A7C15L;
      }
      lines.increment();
      sum.add(Traffic.mix(hash));
    }

    @Override
    public String toString() {
      return lines + " lines with the digest " + sum;
    }
  }

  private record Result(long records, long accounts, long lines, List<String> faults) {}

  @Option(
      names = "--part",
      description = "Check only every Nth pipeline from the Ith: I/N.",
      split = "/")
  int[] part = {0, 1};

  @Override
  int run(Store store) throws IOException {
    try (var client = ClusterClient.connect(store)) {
      eachPipeline(store, name -> mine(name) ? client.cancel(name) : name);
    }
    List<Result> results =
        eachPipeline(
                store,
                name ->
                    mine(name)
                        ? List.of(check(name, new Manifest(store, name).read()))
                        : List.<Result>of())
            .stream()
            .flatMap(List::stream)
            .toList();
    List<String> faults = results.stream().flatMap(result -> result.faults.stream()).toList();
    faults.forEach(System.out::println);
    System.out.printf(
        "pipelines=%d records=%d accounts_gb=%.1f output_lines=%d check=%s%n",
        results.size(),
        results.stream().mapToLong(Result::records).sum(),
        results.stream().mapToLong(Result::accounts).sum() * Tracking.ACCOUNT_BYTES / 1e9,
        results.stream().mapToLong(Result::lines).sum(),
        faults.isEmpty() ? "passed" : "FAILED");
    return faults.isEmpty() ? 0 : 1;
  }

  private boolean mine(String name) {
    return Integer.parseInt(name.substring(run.length() + 1)) % part[1] == part[0];
  }

  private static Result check(String name, History history) throws IOException {
    var submission = history.version().submission();
    Traffic traffic = Generated.traffic(Objects.requireNonNull(submission.inputs().get("scans")));
    List<Position> read =
        history.snapshots().stream().flatMap(task -> task.positions().stream()).toList();
    var delivered = new Digest();
    var charged = new Digest();
    Map<Long, long[]> minutes = new ConcurrentHashMap<>();
    read.parallelStream()
        .forEach(position ->
            expect(traffic, position, delivered, charged)
                .forEach((minute, totals) -> minutes.merge(minute, totals, Check::plus)));

    List<String> faults = new ArrayList<>();
    long lines = 0;
    for (var expected : Map.of("delivered", delivered, "charged", charged).entrySet()) {
      var found = new Digest();
      String url = submission.outputs().get(expected.getKey());
      if (url != null) {
        eachLine(url, found::add);
      }
      lines += found.lines.sum();
      if (!found.toString().equals(expected.getValue().toString())) {
        faults.add(
            "%s: %s has %s, not %s".formatted(name, expected.getKey(), found, expected.getValue()));
      }
    }
    Map<String, Long> unseen = minuteLines(minutes);
    lines += unseen.size();
    Set<String> wrong = ConcurrentHashMap.newKeySet();
    eachLine(
        Objects.requireNonNull(submission.outputs().get("minutes")),
        line -> {
          if (unseen.remove(line) == null) {
            wrong.add(line);
          }
        });
    lines -= unseen.size();
    long watermark =
        history.snapshots().stream()
            .filter(task -> task.operator().equals("depots"))
            .mapToLong(TaskSnapshot::watermark)
            .min()
            .orElse(Long.MIN_VALUE);
    // The last barrier may have come between a window's closing and its turn to be written.
    unseen.values().removeIf(start -> start + 2 * Tracking.MINUTE_MILLIS > watermark);
    wrong.stream().limit(3).forEach(line -> faults.add(name + ": wrong or repeated: " + line));
    unseen.keySet().stream().limit(3).forEach(line -> faults.add(name + ": missing: " + line));
    return new Result(
        read.stream().mapToLong(Position::lines).sum(),
        read.stream().mapToLong(at -> opened(traffic, at)).sum(),
        lines,
        faults);
  }

  /** A partition skips the accounts that it has not opened when its first scan arrives. */
  private static long opened(Traffic traffic, Position read) {
    return Math.min(read.lines(), traffic.accounts() - (read.offset() - read.lines()));
  }

  /** Returns each minute's count and weight for each depot. */
  private static Map<Long, long[]> expect(
      Traffic traffic, Position read, Digest delivered, Digest charged) {
    Map<Long, long[]> minutes = new HashMap<>();
    long opened = opened(traffic, read);
    long minute = 0;
    long[] totals = {};
    for (long number = traffic.accounts(); number < read.offset(); number++) {
      long parcel = traffic.parcel(read.partition(), number);
      int hop = traffic.hop(number);
      if (traffic.time(number) >= minute + Tracking.MINUTE_MILLIS) {
        minute = traffic.time(number) / Tracking.MINUTE_MILLIS * Tracking.MINUTE_MILLIS;
        totals = new long[2 * Traffic.DEPOTS];
        minutes.put(minute, totals);
      }
      int depot = Traffic.depot(parcel, hop);
      totals[2 * depot]++;
      totals[2 * depot + 1] += Traffic.grams(parcel, hop);
      if (hop == Traffic.SCANS_A_PARCEL - 1) {
        long grams = 0;
        for (int each = 0; each <= hop; each++) {
          grams += Traffic.grams(parcel, each);
        }
        if (Tracking.reported(grams)) {
          delivered.add(
              "{\"parcel\":\"HG"
                  + (parcel + Tracking.FIRST_PARCEL)
                  + "\",\"grams\":"
                  + grams
                  + "}");
        }
      }
      long account = traffic.account(read.partition(), number);
      if (account >= 0) {
        long sum =
            account / traffic.partitions() < opened ? Tracking.sum(Tracking.words(account)) : 0;
        charged.add(
            "{\"account\":"
                + account
                + ",\"charges\":"
                + traffic.charges(number)
                + ",\"sum\":"
                + sum
                + "}");
      }
    }
    return minutes;
  }

  private static long[] plus(long[] sums, long[] more) {
    for (int i = 0; i < sums.length; i++) {
      sums[i] += more[i];
    }
    return sums;
  }

  /** Each line, and when its minute starts. */
  private static Map<String, Long> minuteLines(Map<Long, long[]> minutes) {
    Map<String, Long> lines = new ConcurrentHashMap<>();
    minutes.forEach((start, totals) -> {
      for (int depot = 0; depot < Traffic.DEPOTS; depot++) {
        if (totals[2 * depot] > 0) {
          lines.put(
              "{\"depot\":\"D%d\",\"start\":%d,\"scans\":%d,\"grams\":%d}"
                  .formatted(depot, start, totals[2 * depot], totals[2 * depot + 1]),
              start);
        }
      }
    });
    return lines;
  }

  private static void eachLine(String url, Consumer<String> action) throws IOException {
    try (Store folder = Stores.open(url)) {
      Parallel.forEach(
          Thread::startVirtualThread,
          folder.list("", "").stream().filter(file -> file.name().endsWith(".jsonl")).toList(),
          file -> new String(folder.read(file.name()), UTF_8).lines().forEach(action));
    }
  }
}
