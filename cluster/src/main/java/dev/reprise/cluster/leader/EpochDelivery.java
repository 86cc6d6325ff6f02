package dev.reprise.cluster.leader;

import static java.util.Objects.requireNonNull;

import dev.reprise.cluster.leader.OutputSinks.Target;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.sink.CommittedParts;
import dev.reprise.connect.sink.ForkPrerequisites;
import dev.reprise.connect.sink.OutgoingPart;
import dev.reprise.connect.sink.PartSink;
import dev.reprise.connect.sink.PublishingNodes;
import dev.reprise.connect.sink.RewindPart;
import dev.reprise.protocol.Context;
import dev.reprise.store.Parallel;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.PublishedFile;
import dev.reprise.store.manifest.Seats;
import dev.reprise.store.manifest.Stamp;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Gives committed epochs to one output's sink. It leaves the bytes to the nodes that made them, as
 * far as the sink allows.
 */
final class EpochDelivery {

  /**
   * What came of a delivery.
   *
   * @param reachedSink false if the epochs had no records of tasks or of a repair for it
   * @param batchInterval as {@link PartSink#batchInterval}
   * @param tidyingMillis as {@link PartSink#tidyingMillis}
   */
  record Delivered(
      Deliveries after,
      boolean reachedSink,
      @Nullable Duration batchInterval,
      long tidyingMillis) {}

  private final Context context;
  private final Manifest manifest;
  private final RestoreGuard guard;
  private final CommitNotes notes;
  private final OldEpochCheck oldEpochs;
  private final QuietCheck quiet;
  private final String output;

  EpochDelivery(Context context, Manifest manifest, RestoreGuard guard, String output) {
    this.context = context;
    this.manifest = manifest;
    this.guard = guard;
    this.output = output;
    notes = new CommitNotes(context.env, guard);
    oldEpochs = new OldEpochCheck(context.env);
    quiet = new QuietCheck(context.env);
  }

  /** Where each of an epoch's outputs goes. */
  static List<Target> targets(History history, Epoch epoch) {
    List<Target> targets = new ArrayList<>();
    for (String name :
        new TreeSet<>(history.version(epoch.attempt()).submission().outputs().keySet())) {
      Submission to = history.destination(epoch, name).submission();
      targets.add(Target.of(to, name, history.pedigree()));
    }
    return targets;
  }

  /**
   * Blocks until some consecutive epochs that go to one URL are out: all if its sink takes batches,
   * and otherwise the first.
   */
  Delivered run(
      History history,
      List<Epoch> offered,
      Deliveries before,
      boolean farAhead,
      boolean moreComes,
      OutputSinks sinks)
      throws IOException {
    List<Target> targets = targets(history, offered.getFirst());
    Target target =
        targets.stream().filter(it -> it.output().equals(output)).findFirst().orElseThrow();
    long since = history.version(offered.getFirst().attempt()).firstAttempt();
    sinks.clearAllBut(
        history.versions().stream()
            .filter(later -> later.firstAttempt() >= since)
            .flatMap(later -> later.submission().outputs().values().stream())
            .toList());
    sinks.closeAllBut(targets);

    Epoch first = offered.getFirst();
    Amendment amendment = history.amendment(first.number());
    boolean anchors = amendment.anchors(output);
    // An upgrade may have changed the kind of the sink.
    List<Epoch> epochs =
        offered.size() > 1 && !anchors && batchInterval(history, target, sinks) != null
            ? offered.stream()
                .takeWhile(it ->
                    targets(history, it).equals(targets)
                        && !history.amendment(it.number()).anchors(output))
                .toList()
            : List.of(first);
    Epoch last = epochs.getLast();
    List<TaskSnapshot> snapshots = snapshots(history, last);
    Map<String, List<OutgoingPart>> ofLast = parts(history, last, snapshots);
    List<List<OutgoingPart>> own =
        new ArrayList<>(
            Parallel.map(
                context.env.threads(),
                epochs.subList(0, epochs.size() - 1),
                it -> parts(history, it, snapshots(history, it)).getOrDefault(output, List.of())));
    own.add(ofLast.getOrDefault(output, List.of()));

    Footprint commit = notes.footprint(history, last, snapshots);
    boolean noted = notes.leave(history, commit, target, targets, ofLast.keySet(), farAhead, sinks);
    // Only a sink that says which epoch it has can show a loss.
    boolean evenIfEmpty =
        anchors && !target.makesFiles() && batchInterval(history, target, sinks) != null;
    List<CommittedParts> given = new ArrayList<>();
    Deliveries after = before;
    for (int i = 0; i < epochs.size(); i++) {
      Epoch epoch = epochs.get(i);
      List<OutgoingPart> parts = own.get(i);
      boolean gives = !parts.isEmpty() || evenIfEmpty;
      if (gives) {
        oldEpochs.refuseUnlessAllowed(history, epoch, output);
        given.add(
            given.isEmpty()
                ? partsFor(history, target, epoch, before, parts, noted)
                : given.getFirst().followedBy(history, epoch, parts));
      }
      after =
          after
              .after(
                  epoch.number(), output, target.url(), gives, history.epochs().getFirst().number())
              .atLevel(context.level.get());
    }
    if (given.isEmpty()) {
      boolean ends =
          last.number() == history.lastEpoch()
              && (!moreComes || history.drained() || history.stopped());
      quiet.run(history, target, last, before, ends, sinks);
      return new Delivered(after, false, null, 0);
    }

    Epoch newest = history.epoch(given.getLast().epoch()).orElseThrow();
    Stamp stamp =
        newest.equals(last) ? commit.stamp() : Stamp.of(context.env.store(), history, newest);
    var footprint = new Footprint(stamp.forOutput(output), commit.read());
    Seats seats = history.seatsIn(last);
    PublishingNodes publishers =
        context.errands.publishers(
            seats.owning(), places(seats, history.version(last.attempt()), snapshots));
    Epoch oldest = history.epoch(given.getFirst().epoch()).orElseThrow();
    String committedUrl =
        requireNonNull(history.version(oldest.attempt()).submission().outputs().get(output));
    List<Amendment.Prerequisite> needed =
        anchors || before.of(output).epoch() > 0
            ? amendment.prerequisitesOf(output)
            : ForkPrerequisites.ofUnanchored(context.env.store(), history, output, target.url())
                .stream()
                .toList();
    var tidying = new AtomicLong();
    sinks.use(
        history,
        target,
        sink -> {
          guard.checkPlace(history, target.to(), sink);
          sink.checkHas(given.getFirst(), committedUrl, needed);
          if (sink.batchInterval() == null) {
            sink.publish(given.getFirst(), footprint, publishers);
            tidying.set(sink.tidyingMillis());
          } else {
            sink.publishAll(given, footprint, publishers);
            // The place may have failed over since it was asked, and no epoch of its own would show
            // that.
            sink.checkHas(given.getFirst(), committedUrl, needed);
          }
        });
    return new Delivered(after, !anchors, batchInterval(history, target, sinks), tidying.get());
  }

  private static @Nullable Duration batchInterval(History history, Target target, OutputSinks sinks)
      throws IOException {
    var interval = new AtomicReference<@Nullable Duration>();
    sinks.use(history, target, sink -> interval.set(sink.batchInterval()));
    return interval.get();
  }

  private List<TaskSnapshot> snapshots(History history, Epoch epoch) throws IOException {
    return epoch.number() == history.lastEpoch() ? history.snapshots() : manifest.snapshots(epoch);
  }

  /** What each output is to get of an epoch. One that gets nothing is left out. */
  private static Map<String, List<OutgoingPart>> parts(
      History history, Epoch epoch, List<TaskSnapshot> snapshots) {
    Version version = history.version(epoch.attempt());
    Submission submission = version.submission();
    Map<String, List<OutgoingPart>> parts =
        OutgoingPart.of(submission.name(), version.plan(), epoch, snapshots);
    List<PublishedFile> files = PublishedFile.of(snapshots);
    for (Target target : targets(history, epoch)) {
      String name = target.output();
      Version to = history.destination(epoch, name);
      if (wasSentAtOnce(submission, epoch, name)) {
        parts.remove(name);
      } else if (parts.containsKey(name) && to.firstAttempt() > epoch.attempt()) {
        parts.put(name, OutgoingPart.registeredAsIn(to.plan(), name, parts.get(name)));
      }
      if (parts.containsKey(name) && Connectors.isFolder(target.url())) {
        parts.put(
            name,
            OutgoingPart.asFiles(parts.get(name), files, it -> it.name(submission.name(), epoch)));
      } else if (parts.containsKey(name) && target.makesFiles()) {
        parts.put(name, OutgoingPart.apartByEncoding(parts.get(name)));
      }
      if (parts.containsKey(name) && rescuesMessages(version, target)) {
        parts.put(name, OutgoingPart.withStagedLines(parts.get(name), target.isFolder()));
      }
      Amendment.Rewind rewind = history.amendment(epoch.number()).rewinds().get(name);
      // A folder to which the output has been redirected has no rows to put back.
      if (rewind != null && !rewind.parts().isEmpty() && !target.makesFiles()) {
        parts.put(name, RewindPart.outgoing(epoch, rewind));
      }
    }
    return parts;
  }

  /**
   * Whether an output's records left as they were made. No task made those of a repair or a rewind.
   */
  static boolean wasSentAtOnce(Submission own, Epoch epoch, String output) {
    return OutputUrl.parse(requireNonNull(own.outputs().get(output))).atOnce()
        && !epoch.isRestored();
  }

  /** Whether messages have been redirected to files, which hold values alone. */
  private static boolean rescuesMessages(Version own, Target target) {
    Map<String, Long> redirected = target.submission().redirected();
    return target.makesFiles()
        && redirected != null
        && redirected.containsKey(target.output())
        && own.plan().operators().stream()
            .flatMap(operator -> operator.ports().stream())
            .anyMatch(port -> port.enveloped() && port.target().equals(target.output()));
  }

  /** {@code noted} says whether an output folder has the commit, and no other history's. */
  private CommittedParts partsFor(
      History history,
      Target target,
      Epoch epoch,
      Deliveries before,
      List<OutgoingPart> parts,
      boolean noted)
      throws IOException {
    var given = CommittedParts.of(context.env.store(), target.to(), history, epoch, before, parts);
    // An earlier release may have given a sink any epoch that it committed, and left no note.
    boolean excused = noted || epoch.token() == null;
    boolean sharedWithLostHistory =
        target.to().republisher() != null
            || (before.of(target.output()).owedEpoch() == epoch.number()
                && target.url().equals(before.of(target.output()).url()));
    return excused && !sharedWithLostHistory ? given.vouchedFor() : given;
  }

  /** By the name of a staged object, the place of a task that wrote to it. */
  private static Map<String, Integer> places(
      Seats seats, Version version, List<TaskSnapshot> snapshots) {
    Map<String, Integer> places = new HashMap<>();
    for (TaskSnapshot task : snapshots) {
      int place = Math.max(0, seats.place(version.plan().tasks(task.operator()).get(task.index())));
      task.staged().forEach(part -> places.put(part.object().name(), place));
    }
    return places;
  }
}
