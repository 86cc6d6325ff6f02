package dev.reprise.faults;

import dev.reprise.faults.check.Findings;
import dev.reprise.faults.check.ManifestWatch;
import dev.reprise.faults.check.ReplayCheck;
import dev.reprise.store.manifest.MoveCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/** What all rounds of a run did and found. It is thread-safe. */
final class Tally {
  private static final class Kind {
    int count;
    long gaps;
    long mostGaps;
    final List<Recovery> recoveries = new ArrayList<>();
  }

  private final Map<String, Kind> kinds = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final List<String> broken = new ArrayList<>();
  private long epochs;
  private long listed;

  synchronized void fault(String name, long gaps, Optional<Recovery> recovery) {
    Kind kind = kinds.computeIfAbsent(name, _ -> new Kind());
    kind.count++;
    kind.gaps += gaps;
    kind.mostGaps = Math.max(kind.mostGaps, gaps);
    recovery.ifPresent(kind.recoveries::add);
  }

  synchronized void count(String what, long more) {
    counts.merge(what, more, Long::sum);
  }

  synchronized long count(String what) {
    return counts.getOrDefault(what, 0L);
  }

  synchronized void pipeline(ManifestWatch manifest, ReplayCheck replays) {
    if (!manifest.commits().isEmpty()) {
      count("pipelines", 1);
      count("attempts", manifest.history().attempt());
      MoveCounts moves = manifest.history().moves();
      count("moves within an attempt", moves == null ? 0 : moves.count());
      count("lines of input", manifest.commits().lastEntry().getValue().linesRead());
      count("captures, whole or of some operators", manifest.captures().size());
      count("captures that were identical on replay", replays.identical(manifest));
      epochs += manifest.commits().size();
      listed += manifest.settled().values().stream().filter(e -> !ManifestWatch.isGap(e)).count();
    }
  }

  synchronized void round(String name, Findings findings) {
    findings.all().forEach(finding -> broken.add(name + ": " + finding));
  }

  synchronized List<String> broken() {
    return List.copyOf(broken);
  }

  private String table() {
    var text = new StringBuilder();
    String row = "%-32s %5s %5s %5s %6s %12s %12s %12s%n";
    text.append(
        row.formatted(
            "fault", "count", "gaps", "most", "timed", "resumed", "committed", "caught up"));
    kinds.forEach((name, kind) ->
        text.append(
            row.formatted(
                name,
                kind.count,
                kind.gaps,
                kind.mostGaps,
                kind.recoveries.size(),
                seconds(kind.recoveries, Recovery::resumed),
                seconds(kind.recoveries, Recovery::committed),
                seconds(kind.recoveries, Recovery::caughtUp))));
    text.append("Times are the median and the longest, in seconds from the fault.\n\n");
    return text.toString();
  }

  @Override
  public synchronized String toString() {
    var text = new StringBuilder(kinds.isEmpty() ? "" : table());
    counts.forEach((what, count) -> text.append("%,14d %s%n".formatted(count, what)));
    text.append(
        "%,14d epochs, of which %,d (%.2f%%) were listed in full%n%n"
            .formatted(epochs, listed, 100.0 * listed / Math.max(1, epochs)));
    broken.forEach(finding -> text.append(finding).append('\n'));
    return text.append(broken.isEmpty() ? "Every promise held." : "Promises were broken.")
        .toString();
  }

  private static String seconds(List<Recovery> recoveries, ToLongFunction<Recovery> millis) {
    long[] sorted = recoveries.stream().mapToLong(millis).sorted().toArray();
    return sorted.length == 0
        ? "-"
        : "%.2f %.2f".formatted(sorted[sorted.length / 2] / 1e3, sorted[sorted.length - 1] / 1e3);
  }
}
