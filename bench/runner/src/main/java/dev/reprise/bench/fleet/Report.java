package dev.reprise.bench.fleet;

import dev.reprise.bench.traffic.Generated;
import dev.reprise.bench.traffic.Pace;
import dev.reprise.bench.traffic.Traffic;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Position;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** What the manifests say of a stretch of a run. Times are those of the leaders' clocks. */
@Command(name = "report", description = "Give throughput, lag, commit times, gaps and recoveries.")
final class Report extends FleetBench.Step {
  /** Three operators handle each scan. That counts an epoch whose positions have been collected. */
  private static final int EVENTS_A_SCAN = 3;

  /** A restart this long after a fault is not put down to it. */
  private static final long LONGEST_RECOVERY_MILLIS = 60_000;

  /**
   * One committed epoch.
   *
   * @param barrier when it ended; for an attempt's last epoch, when it committed
   * @param lagMillis how far its slowest partition was behind its input then, in event time, or -1
   *     if its snapshots are gone
   * @param committedBefore when the epoch before it committed, if that was in another attempt
   */
  private record Row(
      Epoch epoch,
      long barrier,
      long records,
      long lagMillis,
      boolean whole,
      long committedBefore) {}

  @Option(names = "--pace", required = true)
  Path paceFile;

  @Option(names = "--from", required = true, description = "In epoch milliseconds.")
  long from;

  @Option(names = "--seconds", required = true)
  int seconds;

  @Option(names = "--every", description = "Seconds a row. Default: 60.")
  int every = 60;

  @Option(names = "--faults", split = ",", description = "When each struck, in epoch milliseconds.")
  List<Long> faults = List.of();

  @Override
  int run(Store store) throws IOException {
    Pace pace = Pace.read(paceFile);
    List<List<Row>> pipelines = eachPipeline(store, name -> rows(new Manifest(store, name), pace));
    List<Row> all = pipelines.stream().flatMap(List::stream).toList();
    for (long start = from; start < from + seconds * 1_000L; start += every * 1_000L) {
      print("t=" + (start - from) / 1_000, all, start, start + every * 1_000L);
    }
    print("all", all, from, from + seconds * 1_000L);
    Map<String, Integer> reasons = new TreeMap<>();
    ending(all, from, from + seconds * 1_000L)
        .forEach(row ->
            row.epoch.gaps().values().stream()
                .distinct()
                .forEach(why -> reasons.merge(why.replaceAll("\\d+", "N"), 1, Integer::sum)));
    System.out.printf(
        "pipelines=%d committing=%d state_gb=%.1f gaps=%s%n",
        pipelines.size(),
        pipelines.stream().filter(rows -> !ending(rows, from, Long.MAX_VALUE).isEmpty()).count(),
        pipelines.stream()
                .filter(rows -> !rows.isEmpty())
                .mapToLong(rows -> rows.getLast().epoch.sizes().stateBytes())
                .sum()
            / 1e9,
        reasons);
    printRecoveries(all);
    return 0;
  }

  private List<Row> rows(Manifest manifest, Pace pace) throws IOException {
    History history = manifest.read();
    if (history.state() == History.State.ABSENT) {
      return List.of();
    }
    var submission = history.version().submission();
    Traffic traffic = Generated.traffic(Objects.requireNonNull(submission.inputs().get("scans")));
    List<Row> rows = new ArrayList<>();
    long before = 0;
    long earliest = from - 3 * submission.longestEpochMillis();
    for (Epoch epoch : history.epochs()) {
      List<Position> read;
      try {
        read = epoch.commitMillis() < earliest ? List.of() : positions(manifest, epoch);
      } catch (NoSuchFileException _) {
        read = List.of(); // Its snapshots have been collected.
      }
      long barrier =
          history
              .epoch(epoch.number() + 1)
              .filter(next -> next.attempt() == epoch.attempt())
              .map(Epoch::startMillis)
              .orElse(epoch.commitMillis());
      long records = read.stream().mapToLong(Position::lines).sum();
      long unread =
          read.stream().mapToLong(at -> traffic.time(at.offset())).min().orElse(Long.MAX_VALUE);
      rows.add(
          new Row(
              epoch,
              barrier,
              read.isEmpty() || (before == 0 && epoch.number() > 1)
                  ? epoch.sizes().events() / EVENTS_A_SCAN
                  : records - before,
              read.isEmpty() ? -1 : Math.max(0, pace.arrived(barrier) - unread),
              epoch.status() == Epoch.Status.LISTED && epoch.gaps().isEmpty(),
              history
                  .epoch(epoch.number() - 1)
                  .filter(last -> last.attempt() != epoch.attempt())
                  .map(Epoch::commitMillis)
                  .orElse(0L)));
      before = records;
    }
    return rows;
  }

  private static List<Position> positions(Manifest manifest, Epoch epoch) throws IOException {
    return manifest.snapshots(epoch).stream().flatMap(task -> task.positions().stream()).toList();
  }

  private static List<Row> ending(List<Row> rows, long start, long end) {
    return rows.stream().filter(row -> start <= row.barrier && row.barrier < end).toList();
  }

  private static void print(String label, List<Row> all, long start, long end) {
    double records = 0;
    for (Row row : all) {
      long began = row.epoch.startMillis();
      long overlap = Math.min(end, row.barrier) - Math.max(start, began);
      records += overlap > 0 ? (double) row.records * overlap / (row.barrier - began) : 0;
    }
    List<Row> rows = ending(all, start, end);
    System.out.printf(
        "%-6s records_s=%.0f epochs=%d listed=%d pending=%d expired=%d restarts=%d lag_ms=%s"
            + " commit_ms=%s log_mb_s=%.1f%n",
        label,
        records * 1e3 / (end - start),
        rows.size(),
        rows.stream().filter(Row::whole).count(),
        rows.stream().filter(row -> row.epoch.status() == Epoch.Status.PENDING).count(),
        rows.stream().filter(row -> row.epoch.status() == Epoch.Status.EXPIRED).count(),
        rows.stream().filter(row -> row.committedBefore > 0).count(),
        spread(rows.stream().mapToLong(Row::lagMillis).filter(ms -> ms >= 0)),
        spread(
            rows.stream()
                .mapToLong(row -> row.epoch.commitMillis() - row.barrier)
                .filter(ms -> ms != 0)),
        rows.stream().mapToLong(row -> row.epoch.sizes().logBytes()).sum() / 1e3 / (end - start));
  }

  /** A pipeline that committed after a fault, and then restarted, moved for another reason. */
  private void printRecoveries(List<Row> all) {
    List<Long> millis = new ArrayList<>();
    for (long fault : faults) {
      long next =
          faults.stream()
              .filter(time -> time > fault)
              .min(Long::compare)
              .orElse(fault + LONGEST_RECOVERY_MILLIS);
      List<Row> resumed =
          all.stream()
              .filter(row -> row.committedBefore > 0 && row.committedBefore <= fault + 100)
              .filter(row -> fault <= row.epoch.startMillis() && row.epoch.startMillis() < next)
              .toList();
      resumed.forEach(row -> millis.add(row.epoch.startMillis() - fault));
      System.out.printf(
          "fault t=%d touched=%d resumed_ms=%s lag_at_next_barrier_ms=%s%n",
          (fault - from) / 1_000,
          resumed.size(),
          spread(resumed.stream().mapToLong(row -> row.epoch.startMillis() - fault)),
          spread(resumed.stream().mapToLong(Row::lagMillis).filter(ms -> ms >= 0)));
    }
    if (!faults.isEmpty()) {
      System.out.printf(
          "recoveries=%d resumed_ms=%s%n",
          millis.size(), spread(millis.stream().mapToLong(ms -> ms)));
    }
  }

  /** The median, the 99th percentile and the greatest. */
  private static String spread(LongStream values) {
    long[] sorted = values.sorted().toArray();
    int last = sorted.length - 1;
    return last < 0
        ? "-"
        : sorted[last / 2] + "/" + sorted[Math.ceilDiv(last * 99, 100)] + "/" + sorted[last];
  }
}
