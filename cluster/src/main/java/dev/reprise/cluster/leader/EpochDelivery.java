package dev.reprise.cluster.leader;

import static java.util.Objects.requireNonNull;

import dev.reprise.cluster.leader.OutputSinks.Target;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.ReadSince;
import dev.reprise.connect.Servers;
import dev.reprise.connect.sink.CommittedParts;
import dev.reprise.connect.sink.Destination;
import dev.reprise.connect.sink.ForeignEpoch;
import dev.reprise.connect.sink.OutgoingPart;
import dev.reprise.connect.sink.PublishingNodes;
import dev.reprise.connect.sink.Receipt;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Seating;
import dev.reprise.runtime.planning.UpgradeCheck;
import dev.reprise.store.Parallel;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Deliveries.Delivery;
import dev.reprise.store.manifest.Deliveries.Habit;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Parent;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's tries at giving one committed epoch to its sinks. */
final class EpochDelivery {
  private static final Logger LOG = LoggerFactory.getLogger(EpochDelivery.class);

  private static final Pattern ENDPOINT = Pattern.compile("[?&]endpoint=([^&]*)");

  private static final long HANDOVER_MILLIS = 10_000;

  private record Handover(Destination from, long begunMillis) {}

  private final Context context;
  private final Manifest manifest;
  private final Epoch epoch;
  private final Deliveries before;
  private final Set<Destination> original;

  /** The outputs of which nobody can have been given this epoch yet. */
  private final Set<String> fresh = ConcurrentHashMap.newKeySet();

  /** Those whose sinks must take it, whoever gives it, since they have another of its number. */
  private final Set<String> owed = ConcurrentHashMap.newKeySet();

  private final Map<String, Habit> habits = new ConcurrentHashMap<>();
  private final Set<Destination> handedOver = ConcurrentHashMap.newKeySet();

  /** One that is under way, to a connector's place from which the epoch has been redirected. */
  private final AtomicReference<@Nullable Handover> leaving = new AtomicReference<>();

  /**
   * {@code own} says whether this leader committed the epoch.
   *
   * @param original the places that the pipeline was submitted with, if this leader has led it ever
   *     since, so that its store has not been restored
   */
  EpochDelivery(
      Context context,
      Manifest manifest,
      History history,
      Epoch epoch,
      Deliveries before,
      boolean own,
      Set<Destination> original) {
    this.original = original;
    this.context = context;
    this.manifest = manifest;
    this.epoch = epoch;
    this.before = before;
    for (Target target : targets(history)) {
      if (own) {
        fresh.add(target.output());
      }
      if (before.of(target.output()).owedEpoch() == epoch.number()) {
        owed.add(target.output());
      }
    }
  }

  long epoch() {
    return epoch.number();
  }

  /** Where each of its outputs goes. */
  List<Target> targets(History history) {
    return targets(history, epoch);
  }

  static List<Target> targets(History history, Epoch epoch) {
    List<Target> targets = new ArrayList<>();
    for (String name :
        new TreeSet<>(history.version(epoch.attempt()).submission().outputs().keySet())) {
      Submission to = history.destination(epoch, name).submission();
      targets.add(Target.of(to, name, requireNonNull(to.outputs().get(name))));
    }
    return targets;
  }

  /** Whether it has just given up a handover that hangs, so that the try must be abandoned. */
  boolean givesUpHandover() {
    Handover slow = leaving.get();
    if (slow == null || context.env.monotonicMillis() - slow.begunMillis < HANDOVER_MILLIS) {
      return false;
    }
    leaving.compareAndSet(slow, null);
    return handedOver.add(slow.from);
  }

  /** A try that may still be running has been given up. */
  void abandonTry() {
    fresh.clear();
  }

  /** The record while the epoch is unpublished. */
  Deliveries meanwhile() {
    Deliveries record = before;
    for (String output : owed) {
      Delivery was = before.of(output);
      record =
          record.with(
              output, new Delivery(was.epoch(), was.url(), was.epochAtUrl(), was.habit(), epoch()));
    }
    return record;
  }

  /** Blocks until the epoch is out, and returns the record as it then is. */
  Deliveries run(History history, OutputSinks sinks) throws IOException {
    Version version = history.version(epoch.attempt());
    Submission submission = version.submission();
    List<TaskSnapshot> snapshots =
        epoch() == history.lastEpoch() ? history.snapshots() : manifest.snapshots(epoch);
    Map<String, List<OutgoingPart>> parts =
        OutgoingPart.of(submission.name(), version.plan(), epoch, snapshots);
    List<Target> targets = targets(history);
    for (Target target : targets) {
      String name = target.output();
      Version to = history.destination(epoch, name);
      if (OutputUrl.parse(requireNonNull(submission.outputs().get(name))).atOnce()) {
        parts.remove(name);
      } else if (parts.containsKey(name) && to.firstAttempt() > epoch.attempt()) {
        parts.put(name, OutgoingPart.registeredAsIn(to.plan(), name, parts.get(name)));
      }
      if (parts.containsKey(name) && rescuesMessages(to, target)) {
        parts.put(name, OutgoingPart.withStagedLines(parts.get(name)));
      }
    }
    Set<String> reached = new TreeSet<>(parts.keySet());
    if (!targets.isEmpty()) {
      handOverFromParent(history, sinks, targets);
      reached.addAll(handOverFromEarlierVersion(history, sinks, targets));
    }
    sinks.clearAllBut(
        history.versions().stream()
            .filter(later -> later.firstAttempt() >= version.firstAttempt())
            .flatMap(later -> later.submission().outputs().values().stream())
            .toList());
    sinks.closeAllBut(targets);
    PublishingNodes publishers =
        context.errands.publishers(history.nodes(), places(history, version, snapshots));
    var files = ReadSince.followedFiles(submission.inputs(), snapshots);
    String read = files.isEmpty() ? null : context.env.noteRead(history, epoch, files);
    Map<String, IOException> failures = new ConcurrentSkipListMap<>();
    Parallel.forEach(
        context.env.threads(),
        targets.stream().filter(target -> parts.containsKey(target.output())).toList(),
        target -> {
          var given = partsFor(history, target, requireNonNull(parts.get(target.output())));
          try {
            give(history, sinks, target, given, read, publishers);
          } catch (IOException e) {
            failures.put(target.output(), e);
          }
        });
    if (!failures.isEmpty()) {
      throw together(List.copyOf(failures.values()));
    }
    return after(targets, parts.keySet(), reached);
  }

  /** An operator should learn of every output that has stopped, and not of one at a time. */
  private static IOException together(List<IOException> failures) {
    List<String> texts = failures.stream().map(IOException::toString).distinct().toList();
    return texts.size() == 1
        ? failures.getFirst()
        : new IOException(String.join("; also ", texts), failures.getFirst());
  }

  /** Whether messages have been redirected to files, which hold values alone. */
  private static boolean rescuesMessages(Version to, Target target) {
    Map<String, Long> redirected = to.submission().redirected();
    return Connectors.isFolder(target.url())
        && redirected != null
        && redirected.containsKey(target.output())
        && to.plan().operators().stream()
            .flatMap(operator -> operator.ports().stream())
            .anyMatch(port -> port.enveloped() && port.target().equals(target.output()));
  }

  private CommittedParts partsFor(History history, Target target, List<OutgoingPart> parts)
      throws IOException {
    Submission submission = target.submission();
    return CommittedParts.of(
        target.to(), publisher(submission.name(), submission.id()), history, epoch, before, parts);
  }

  private String publisher(String name, @Nullable String id) throws IOException {
    return name + "-" + (id != null ? id : StoreIdentity.shortOf(context.env.store()));
  }

  private void give(
      History history,
      OutputSinks sinks,
      Target target,
      CommittedParts parts,
      @Nullable String read,
      PublishingNodes nodes)
      throws IOException {
    String output = target.output();
    boolean wasFresh = fresh.contains(output);
    boolean wasOwed = owed.contains(output);
    Receipt.Judge judge =
        it -> {
          boolean mustTake = wasOwed || (wasFresh && !it.skippedOnlyRepeats());
          if (it.skipped()
              && (mustTake || wasNeverGiven(history, parts, it))
              && (it.claimed() || !discards(target))) {
            owed.add(output);
            throw ForeignEpoch.skipped(target.to(), epoch());
          }
        };
    var receipt = new Receipt(epoch(), judge);
    try {
      sinks.use(
          history,
          target,
          sink -> {
            sink.noteRead(read);
            sink.publish(parts, nodes, receipt);
            receipt.judge();
          });
    } finally {
      if (receipt.refused()) {
        owed.add(output);
      } else if (receipt.handedOut()) {
        fresh.remove(output);
      }
    }
    if ((wasFresh || wasOwed) && !receipt.skippedOnlyRepeats()) {
      habits.put(output, receipt.skipped() ? Habit.DISCARDS : Habit.READS);
    }
    fresh.remove(output);
    owed.remove(output);
  }

  /** For an epoch that another leader or an earlier try may have given to a sink that skips it. */
  private boolean wasNeverGiven(History history, CommittedParts parts, Receipt receipt)
      throws IOException {
    // An earlier release left no notes, and may have given any epoch that it committed.
    boolean noted =
        !OutputSinks.isFromAnEarlierRelease(history.version(epoch.attempt()))
            || epoch() > before.floor() + 2 * Publisher.BACKLOG_EPOCHS;
    return noted
        && !Connectors.isFolder(parts.to().url())
        && !receipt.keepsTimes()
        && receipt.skippedWhatNoCallRead(context.env.store(), parts);
  }

  /**
   * A sink that notes its epochs and throws them away looks like one that skips. It is believed
   * only if it began so where no other history can have come before.
   */
  private boolean discards(Target target) {
    Habit habit = habit(target);
    return !owed.contains(target.output())
        && (habit == Habit.UNKNOWN
            ? epoch.attempt() == 1 || original.contains(target.to())
            : habit == Habit.DISCARDS);
  }

  private Habit habit(Target target) {
    Delivery was = before.of(target.output());
    return was.url() != null && samePlace(was.url(), target.url()) ? was.habit() : Habit.UNKNOWN;
  }

  /**
   * A sink knows a pipeline by its name, its output's and its options. Where this epoch carries on
   * in a place under others, the old ones get a note, which a restored store finds.
   *
   * @return the outputs under whose names it left one
   */
  private Set<String> handOverFromEarlierVersion(
      History history, OutputSinks sinks, List<Target> targets) throws IOException {
    Set<String> noted = new TreeSet<>();
    for (var earlier : new TreeMap<>(before.outputs()).entrySet()) {
      String url = earlier.getValue().url();
      Target heir = url == null || Connectors.isFolder(url) ? null : heir(targets, url);
      if (url != null && heir != null) {
        Target old = Target.of(heir.submission(), earlier.getKey(), url);
        if (targets.stream().noneMatch(target -> target.to().equals(old.to()))) {
          handOver(history, sinks, old, heir, partsFor(history, old, List.of()));
          noted.add(old.output());
        }
      }
    }
    return noted;
  }

  /** The same for a fork, whose first epoch stands for its parent's state. */
  private void handOverFromParent(History history, OutputSinks sinks, List<Target> targets)
      throws IOException {
    Parent parent = history.version(epoch.attempt()).submission().parent();
    if (parent == null || epoch() != 1) {
      return;
    }
    for (var output : new TreeMap<>(parent.outputs()).entrySet()) {
      // However it is named, a folder knows whether it is the parent's.
      boolean isFolder = Connectors.isFolder(output.getValue());
      List<Target> heirs =
          isFolder
              ? targets.stream().filter(target -> Connectors.isFolder(target.url())).toList()
              : targets.stream()
                  .filter(target -> samePlace(target.url(), output.getValue()))
                  .limit(1)
                  .toList();
      for (Target heir : heirs) {
        var to =
            new Destination(
                parent.name(), output.getKey(), isFolder ? heir.url() : output.getValue());
        handOver(
            history,
            sinks,
            new Target(to, heir.submission()),
            heir,
            CommittedParts.afterEnd(to, publisher(parent.name(), parent.id()), parent));
      }
    }
  }

  private static @Nullable Target heir(List<Target> targets, String url) {
    return targets.stream().filter(target -> samePlace(target.url(), url)).findFirst().orElse(null);
  }

  static boolean samePlace(String url, String other) {
    return Servers.leadToOnePlace(UpgradeCheck.place(url), UpgradeCheck.place(other))
        && endpoint(url).equals(endpoint(other));
  }

  /** Buckets of one name on two servers are two places. */
  private static String endpoint(String url) {
    Matcher option = ENDPOINT.matcher(url);
    return Connectors.isFolder(url) && option.find() ? option.group(1) : "";
  }

  /**
   * The old name's epochs are checked too, unless a redirect has accepted a repeat. Any other
   * failure of a connector is let pass, as its old options may have been changed because they no
   * longer work.
   */
  private void handOver(
      History history, OutputSinks sinks, Target old, Target heir, CommittedParts next)
      throws IOException {
    if (handedOver.contains(old.to())) {
      return;
    }
    boolean redirected = history.destination(epoch, heir.output()).firstAttempt() > epoch.attempt();
    var own = new Handover(old.to(), context.env.monotonicMillis());
    if (redirected && !Connectors.isFolder(old.url())) {
      leaving.set(own);
    }
    try {
      sinks.use(history, old, sink -> sink.handOver(next));
    } catch (ForeignEpoch e) {
      if (!redirected) {
        throw ForeignEpoch.inherited(heir.to(), old.to());
      }
    } catch (IOException | IllegalArgumentException e) {
      if (Connectors.isFolder(old.url())) {
        throw e;
      }
      LOG.warn(
          "The output '{}' of {} can't be told that another carries on in its place, so it may not"
              + " notice if the store is restored from an earlier backup: {}",
          old.output(),
          old.to().pipeline(),
          e.toString());
    } finally {
      leaving.compareAndSet(own, null);
    }
    handedOver.add(old.to());
  }

  private Deliveries after(List<Target> targets, Set<String> given, Set<String> reached) {
    Map<String, Delivery> outputs = new TreeMap<>();
    before
        .outputs()
        .forEach((name, was) ->
            outputs.put(
                name,
                new Delivery(
                    reached.contains(name) ? epoch() : was.epoch(), null, 0, Habit.UNKNOWN, 0)));
    for (Target target : targets) {
      String name = target.output();
      long last = reached.contains(name) ? epoch() : before.of(name).epoch();
      long atUrl = given.contains(name) ? epoch() : before.of(name).epochAt(target.url());
      outputs.put(
          name,
          new Delivery(last, target.url(), atUrl, habits.getOrDefault(name, habit(target)), 0));
    }
    return new Deliveries(before.floor(), outputs);
  }

  /** Where the task that staged each part now runs. */
  private static Map<StoredObject, Integer> places(
      History history, Version version, List<TaskSnapshot> snapshots) {
    List<Integer> ofTask =
        Seating.placeOfTask(
            Math.max(1, history.nodes().size()), history.vacancies(), version.plan());
    Map<StoredObject, Integer> places = new HashMap<>();
    for (TaskSnapshot task : snapshots) {
      int place = ofTask.get(version.plan().tasks(task.operator()).get(task.index()).id());
      task.staged().forEach(part -> places.put(part.object(), place));
    }
    return places;
  }
}
