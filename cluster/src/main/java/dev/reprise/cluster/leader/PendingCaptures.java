package dev.reprise.cluster.leader;

import static dev.reprise.protocol.Context.SILENCE_MILLIS;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage;
import dev.reprise.protocol.Member;
import dev.reprise.protocol.WantedLogs;
import dev.reprise.runtime.Report;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskLog;
import dev.reprise.store.manifest.Version;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether each committed epoch is listed or a gap. An epoch stays pending for as long as
 * the nodes that have its logs are heard from, whatever has become of its attempt or its leader.
 *
 * <p>Any later leader may list an epoch that the manifest has as pending. So its logs are given up
 * only by a durable {@link Entry.Gap}, or before its commit has ever been proposed.
 */
final class PendingCaptures {
  /** How long a silent node has to come back with its logs, unless a client is waiting. */
  private static final long ABSENCE_MILLIS = 20_000;

  /** Logs may wait for as long as the capture would have been kept, and at least this long. */
  private static final long LEAST_WAIT_MILLIS = 3_600_000;

  /** What is known of one attempt's logs. */
  private static final class Logs {
    final Map<Long, Map<Member, Report.Recorded>> reports = new HashMap<>();

    /** Why each of these epochs will be a gap. */
    final Map<Long, String> lost = new HashMap<>();

    final Map<Member, Long> heardAt = new HashMap<>();
    final long since;
    int nodes = Integer.MAX_VALUE;
    long lastProposed;

    Logs(long since) {
      this.since = since;
    }
  }

  private final Context context;
  private final String pipeline;
  private final Map<Long, Logs> attempts = new HashMap<>();

  /** The nodes that wait to hear that they may drop what they hold. */
  private final Set<Member> offering = new LinkedHashSet<>();

  private @Nullable WantedLogs wanted;
  private boolean forfeiting;

  PendingCaptures(Context context, String pipeline) {
    this.context = context;
    this.pipeline = pipeline;
  }

  /** A gap for every operator, for the same reason. */
  private static Entry.Gap gap(Version version, long epoch, String reason) {
    Map<String, String> reasons = new TreeMap<>();
    for (Plan.Operator operator : version.plan().operators()) {
      boolean recorded = version.submission().capture().contains(operator.name());
      reasons.put(operator.name(), recorded ? reason : "capture is off");
    }
    return new Entry.Gap(epoch, reasons);
  }

  /** Takes the manifest's newest history, and forgets what that has settled. */
  void adopt(History history) {
    WantedLogs now = WantedLogs.of(history);
    if (now.equals(wanted)) {
      return;
    }
    wanted = now;
    forfeiting &= !now.pending().isEmpty();
    attempts.forEach((attempt, logs) -> {
      logs.reports.keySet().removeIf(epoch -> !now.includes(attempt, epoch));
      logs.lost.keySet().removeIf(epoch -> !now.includes(attempt, epoch));
    });
    attempts
        .keySet()
        .removeIf(attempt ->
            attempt < now.liveAttempt()
                && now.pending().stream().noneMatch(run -> run.attempt() == attempt));
    offering.forEach(node -> context.env.send(node, new ControlMessage.LogsWanted(pipeline, now)));
    offering.clear();
  }

  /** As of the last history. */
  WantedLogs wanted() {
    return Objects.requireNonNull(wanted);
  }

  /** Says that an epoch which is about to begin will have no logs. */
  void unrecorded(long attempt, long epoch, String why) {
    logs(attempt).lost.put(epoch, why);
  }

  /** Says that a node of an attempt with so many is alive, and has whatever logs it had. */
  void heard(long attempt, Member node, int nodes) {
    Logs logs = logs(attempt);
    logs.nodes = nodes;
    logs.heardAt.put(node, context.now());
  }

  void add(long attempt, Member node, Report.Recorded report) {
    if (wanted != null && wanted.includes(attempt, report.epoch())) {
      Logs logs = logs(attempt);
      logs.reports.computeIfAbsent(report.epoch(), _ -> new LinkedHashMap<>()).put(node, report);
      report.abandoned().values().forEach(why -> logs.lost.putIfAbsent(report.epoch(), why));
    }
  }

  void offered(ControlMessage.LogsHeld offer) {
    if (wanted != null) {
      heard(offer.attempt(), offer.holder(), offer.nodes());
      offer.reports().forEach(report -> add(offer.attempt(), offer.holder(), report));
      offering.add(offer.holder());
      context.env.send(offer.holder(), new ControlMessage.LogsWanted(pipeline, wanted));
    }
  }

  /**
   * Gives up every capture that is not listed, to make room in the store. Returns the epochs of the
   * live attempt, up to {@code openEpoch}, whose logs may be deleted without waiting for their
   * gaps.
   */
  Set<Long> forfeit(long attempt, long openEpoch) {
    Set<Long> doomed = new TreeSet<>();
    if (wanted != null) {
      forfeiting = !wanted.pending().isEmpty();
      for (long epoch = wanted.lastEpoch() + 1; epoch <= openEpoch; epoch++) {
        logs(attempt).lost.putIfAbsent(epoch, "the store is full");
        if (epoch > logs(attempt).lastProposed) {
          doomed.add(epoch);
        }
      }
    }
    return doomed;
  }

  /** Whether the epoch is the only one whose logs are on their way. */
  boolean awaitsOnly(long attempt, long epoch) {
    Logs logs = logs(attempt);
    return wanted().pending().isEmpty()
        && !logs.lost.containsKey(epoch)
        && logs.reports.getOrDefault(epoch, Map.of()).size() < logs.nodes;
  }

  /** Says that an epoch's commit is about to be written, and so may land at any time. */
  void committing(long attempt, long epoch) {
    logs(attempt).lastProposed = epoch;
  }

  /** The entry that settles one of {@code history}'s pending epochs, or null if it must wait. */
  @Nullable Entry verdict(History history, Epoch epoch, boolean attemptRuns) {
    Version version = history.version(epoch.attempt());
    Logs logs = logs(epoch.attempt());
    Map<Member, Report.Recorded> reports = logs.reports.getOrDefault(epoch.number(), Map.of());
    String lost = logs.lost.get(epoch.number());
    if (lost != null || version.submission().capture().isEmpty()) {
      return gap(version, epoch.number(), String.valueOf(lost));
    } else if (reports.size() == logs.nodes) {
      return judge(version, epoch, reports);
    } else if (forfeiting) {
      return gap(version, epoch.number(), "the store is full");
    }
    boolean awaited = history.ended() || history.drained() || history.stopped();
    long patience = awaited ? SILENCE_MILLIS : ABSENCE_MILLIS;
    if (!attemptRuns && absent(logs, reports.keySet(), context.now() - patience)) {
      return gap(version, epoch.number(), "a node was lost with its logs");
    }
    long longest = Math.max(LEAST_WAIT_MILLIS, version.submission().retention().millis());
    return context.env.wallMillis() - epoch.commitMillis() > longest
        ? gap(version, epoch.number(), "its logs never reached the store")
        : null;
  }

  /** Whether a node that has yet to report has been silent since {@code time}. */
  private static boolean absent(Logs logs, Set<Member> reported, long time) {
    long heard =
        logs.heardAt.entrySet().stream()
            .filter(node -> node.getValue() >= time && !reported.contains(node.getKey()))
            .count();
    return logs.since < time && reported.size() + heard < logs.nodes;
  }

  private static Entry judge(Version version, Epoch epoch, Map<Member, Report.Recorded> reports) {
    List<TaskLog> logs = reports.values().stream().flatMap(it -> it.logs().stream()).toList();
    List<Plan.Operator> recorded =
        version.plan().operators().stream()
            .filter(operator -> version.submission().capture().contains(operator.name()))
            .toList();
    Entry.Gap gap = gap(version, epoch.number(), "its logs were not all recorded");
    for (Plan.Operator operator : recorded) {
      long tasks = logs.stream().filter(log -> log.operator().equals(operator.name())).count();
      if (tasks != operator.parallelism()) {
        return gap;
      }
    }
    List<String> listed = recorded.stream().map(Plan.Operator::name).toList();
    Map<String, String> gaps = new TreeMap<>(gap.reasons());
    listed.forEach(gaps::remove);
    List<StoredObject> objects =
        reports.values().stream().flatMap(report -> report.objects().stream()).toList();
    return new Entry.CaptureListed(epoch.attempt(), epoch.number(), listed, gaps, logs, objects);
  }

  private Logs logs(long attempt) {
    return attempts.computeIfAbsent(attempt, _ -> new Logs(context.now()));
  }
}
