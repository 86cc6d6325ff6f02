package dev.reprise.faults;

import static java.util.stream.Collectors.toSet;

import dev.reprise.faults.load.LedgerJob;
import dev.reprise.faults.rig.Cluster;
import dev.reprise.faults.rig.NodeProcess;
import dev.reprise.protocol.Context;
import dev.reprise.store.manifest.Change;
import dev.reprise.store.manifest.Entry;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * How often a pipeline has started again so far. On starved cores the controller moves pipelines to
 * even out load, with or without a fault, and such a move rolls nothing back.
 *
 * @param shifts the attempts that began because a node had more than its share
 * @param newLeaders those that began because the leader changed
 * @param handovers the times that a leader resigned at a barrier, before the newest attempt began
 * @param startedMillis when the newest attempt began
 * @param epoch the last that has committed
 */
record Restarts(
    long attempts,
    long shifts,
    long newLeaders,
    long handovers,
    long failures,
    long startedMillis,
    long epoch) {
  static Restarts of(Cluster cluster, LedgerJob job) throws IOException {
    List<Change> changes =
        job.manifest().changes().values().stream()
            .filter(it -> it.entries().stream().anyMatch(Entry.AttemptStarted.class::isInstance))
            .toList();
    List<Entry.AttemptStarted> starts =
        changes.stream()
            .flatMap(change -> change.entries().stream())
            .filter(Entry.AttemptStarted.class::isInstance)
            .map(Entry.AttemptStarted.class::cast)
            .toList();
    return new Restarts(
        starts.getLast().attempt(),
        starts.stream().filter(Restarts::isShift).count(),
        starts.stream().filter(Restarts::isNewLeaders).count(),
        handovers(cluster, job, changes.getLast().timeMillis()),
        logged(cluster, " of " + job.name() + " failed").size(),
        changes.getLast().timeMillis(),
        job.history().lastEpoch());
  }

  /** The nodes that the next attempt got by a move that was ordered before a fault struck. */
  Set<Integer> movedOnto(Cluster cluster, LedgerJob job, long struckMillis) throws IOException {
    boolean handedOver = handovers(cluster, job, Long.MAX_VALUE) > handovers;
    Set<String> used =
        job.manifest().changes().values().stream()
            .flatMap(change -> change.entries().stream())
            .flatMap(entry ->
                entry instanceof Entry.AttemptStarted start
                        && start.attempt() == attempts + 1
                        && (isShift(start) || (isNewLeaders(start) && handedOver))
                    ? start.nodes().stream()
                    : Stream.empty())
            .collect(toSet());
    List<String> orders =
        logged(cluster, "Moving " + job.name() + " from ").stream()
            .filter(line -> startedMillis <= millisOf(line) && millisOf(line) <= struckMillis)
            .toList();
    return used.stream()
        .filter(node -> orders.stream().anyMatch(line -> line.contains(" to " + node + ",")))
        .map(cluster::nodeAt)
        .collect(toSet());
  }

  /**
   * The nodes that barriers have since named as owners, whether or not their epochs committed. One
   * that had by then been down for longer than it takes to notice should not have been named.
   */
  Set<Integer> swappedOnto(Cluster cluster, LedgerJob job) throws IOException {
    var barrier = Pattern.compile("Epoch (\\d+) of \\S+ moves tasks, .* on \\[(.*?)\\]");
    return logged(cluster, " of " + job.name() + " moves tasks").stream()
        .flatMap(line ->
            barrier
                .matcher(line)
                .results()
                .filter(found -> Long.parseLong(found.group(1)) > epoch)
                .flatMap(found -> Stream.of(found.group(2).split(", ", -1)))
                .map(cluster::nodeAt)
                .filter(node ->
                    !cluster
                        .nodes()
                        .get(node)
                        .wasDown(
                            millisOf(line) - Context.SILENCE_MILLIS - Context.SHORT_SILENCE_MILLIS,
                            millisOf(line))))
        .collect(toSet());
  }

  /** Whether every attempt since then began with a move. */
  boolean onlyMovedSince(Restarts before) {
    long handedOver = Math.min(newLeaders - before.newLeaders, handovers - before.handovers);
    return failures == before.failures
        && attempts - before.attempts == shifts - before.shifts + handedOver;
  }

  private static boolean isShift(Entry.AttemptStarted start) {
    return start.reason().endsWith("had more than its share");
  }

  private static boolean isNewLeaders(Entry.AttemptStarted start) {
    return start.reason().matches("its leader changed( at a planned restart, .*)?");
  }

  private static long handovers(Cluster cluster, LedgerJob job, long untilMillis)
      throws IOException {
    return logged(cluster, "Handing " + job.name() + " over").stream()
        .filter(line -> millisOf(line) <= untilMillis)
        .count();
  }

  private static long millisOf(String line) {
    return Instant.parse(line.substring(0, line.indexOf(' '))).toEpochMilli();
  }

  private static List<String> logged(Cluster cluster, String text) throws IOException {
    List<String> found = new ArrayList<>();
    for (NodeProcess node : cluster.nodes()) {
      try (Stream<String> lines = Files.lines(node.log())) {
        lines.filter(it -> it.contains(text)).forEach(found::add);
      }
    }
    return found;
  }
}
