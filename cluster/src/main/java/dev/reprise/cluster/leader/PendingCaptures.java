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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether each committed epoch is listed or a gap. An epoch stays pending for as long as
 * the nodes that have its logs are heard from, whatever has become of its attempt or its leader.
 *
 * <p>Any later leader may list an epoch that the manifest has as pending. So its logs are given up
 * only by a durable {@link Entry.Gap}, or before its commit has ever been proposed. Only this
 * leader knows of the latter, so it must not hand such an epoch over.
 */
final class PendingCaptures {
  /** How long a silent node has to come back with its logs, unless a client is waiting. */
  private static final long ABSENCE_MILLIS = 20_000;

  /** Logs may wait for as long as the capture would have been kept, and at least this long. */
  private static final long LEAST_WAIT_MILLIS = 3_600_000;

  /**
   * The nodes that had tasks in one epoch, and so have its logs.
   *
   * @param known all of them if this leader ran the epoch, and otherwise those that have said so
   */
  private record Holders(int count, Set<Member> known, Map<Member, Report.Recorded> reports) {
    static final Holders UNKNOWN = new Holders(Integer.MAX_VALUE, Set.of(), Map.of());

    Holders(int count) {
      this(count, new HashSet<>(), new LinkedHashMap<>());
    }

    boolean allReported() {
      return reports.size() == count;
    }
  }

  /** What is known of one attempt's logs. */
  private static final class Logs {
    final Map<Long, Holders> epochs = new HashMap<>();

    /** Why each of these epochs will be a gap. */
    final Map<Long, String> lost = new HashMap<>();

    /** The last epoch that was being recorded when its logs were given up. */
    long lastForfeited;

    final Map<Member, Long> heardAt = new HashMap<>();
    final long since;
    long lastProposed;

    Logs(long since) {
      this.since = since;
    }

    Holders of(long epoch) {
      return epochs.getOrDefault(epoch, Holders.UNKNOWN);
    }

    void held(long epoch, int count, Member holder) {
      epochs.computeIfAbsent(epoch, _ -> new Holders(count)).known.add(holder);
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
      logs.epochs.keySet().removeIf(epoch -> !now.includes(attempt, epoch));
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

  /** Says which nodes have tasks in an epoch that is about to begin. */
  void opening(long attempt, long epoch, List<Member> nodes) {
    nodes.forEach(node -> logs(attempt).held(epoch, nodes.size(), node));
  }

  /** Says that a node of an attempt is alive, and has whatever logs it had. */
  void heard(long attempt, Member node) {
    logs(attempt).heardAt.put(node, context.now());
  }

  /** A node that had no task in the epoch may report on it too, and that counts for nothing. */
  void add(long attempt, Member node, Report.Recorded report) {
    Logs logs = logs(attempt);
    Holders holders = logs.of(report.epoch());
    if (holders.known.contains(node)) {
      holders.reports.put(node, report);
      report.abandoned().values().forEach(why -> logs.lost.putIfAbsent(report.epoch(), why));
    }
  }

  void offered(ControlMessage.LogsHeld offer) {
    if (wanted != null) {
      heard(offer.attempt(), offer.holder());
      for (var epoch : nodesOfEpochs(offer, wanted).entrySet()) {
        if (wanted.includes(offer.attempt(), epoch.getKey())) {
          logs(offer.attempt()).held(epoch.getKey(), epoch.getValue(), offer.holder());
        }
      }
      offer.reports().forEach(report -> add(offer.attempt(), offer.holder(), report));
      offering.add(offer.holder());
      context.env.send(offer.holder(), new ControlMessage.LogsWanted(pipeline, wanted));
    }
  }

  /** A node of release 0.6.0 had tasks in every epoch of its attempt. */
  private static Map<Long, Integer> nodesOfEpochs(
      ControlMessage.LogsHeld offer, WantedLogs wanted) {
    return offer.nodesOfEpochs() != null
        ? offer.nodesOfEpochs()
        : wanted.pending().stream()
            .flatMap(run -> LongStream.rangeClosed(run.first(), run.last()).boxed())
            .collect(Collectors.toMap(epoch -> epoch, _ -> offer.nodes()));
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
        if (logs(attempt).lost.putIfAbsent(epoch, "the store is full") == null) {
          logs(attempt).lastForfeited = epoch;
        }
        if (epoch > logs(attempt).lastProposed) {
          doomed.add(epoch);
        }
      }
    }
    return doomed;
  }

  /** Whether the open epoch's nodes may report logs that have been deleted. */
  boolean isForfeited(long attempt, long openEpoch) {
    return logs(attempt).lastForfeited >= openEpoch;
  }

  /** Whether the epoch is the only one whose logs are on their way. */
  boolean awaitsOnly(long attempt, long epoch) {
    Logs logs = logs(attempt);
    return wanted().pending().isEmpty()
        && !logs.lost.containsKey(epoch)
        && !logs.of(epoch).allReported();
  }

  /** Says that an epoch's commit is about to be written, and so may land at any time. */
  void committing(long attempt, long epoch) {
    logs(attempt).lastProposed = epoch;
  }

  /**
   * The entry that settles one of {@code history}'s pending epochs, or null if it must wait.
   *
   * @param watched whether a running attempt would notice the loss of any of the epoch's nodes
   */
  @Nullable Entry verdict(History history, Epoch epoch, boolean watched) {
    Version version = history.version(epoch.attempt());
    Logs logs = logs(epoch.attempt());
    Holders holders = logs.of(epoch.number());
    String lost = logs.lost.get(epoch.number());
    if (lost != null || version.submission().capture().isEmpty()) {
      return gap(version, epoch.number(), String.valueOf(lost));
    } else if (holders.allReported()) {
      return judge(version, epoch, holders.reports);
    } else if (forfeiting) {
      return gap(version, epoch.number(), "the store is full");
    }
    boolean awaited = history.ended() || history.drained() || history.stopped();
    long patience = awaited ? SILENCE_MILLIS : ABSENCE_MILLIS;
    if (!watched && absent(logs, holders, context.now() - patience)) {
      return gap(version, epoch.number(), "a node was lost with its logs");
    }
    long longest = Math.max(LEAST_WAIT_MILLIS, version.submission().retention().millis());
    return context.env.wallMillis() - epoch.commitMillis() > longest
        ? gap(version, epoch.number(), "its logs never reached the store")
        : null;
  }

  /** Whether a node that has yet to report has been silent since {@code time}. */
  private static boolean absent(Logs logs, Holders holders, long time) {
    long present =
        holders.known.stream()
            .filter(node ->
                holders.reports.containsKey(node)
                    || logs.heardAt.getOrDefault(node, logs.since) >= time)
            .count();
    return logs.since < time && present < holders.count;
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
