package dev.reprise.cluster.leader;

import static java.util.Objects.requireNonNull;

import dev.reprise.cluster.leader.OutputSinks.Target;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.connect.Servers;
import dev.reprise.connect.sink.CommittedParts;
import dev.reprise.connect.sink.OutgoingPart;
import dev.reprise.connect.sink.PublishingNodes;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.Seating;
import dev.reprise.store.Parallel;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Footprint;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A leader's tries at giving one committed epoch to its sinks. */
final class EpochDelivery {

  private static final Pattern ENDPOINT = Pattern.compile("[?&]endpoint=([^&]*)");

  private final Context context;
  private final Manifest manifest;
  private final Epoch epoch;
  private final Deliveries before;
  private final RestoreGuard guard;
  private final CommitNotes notes;

  EpochDelivery(
      Context context,
      Manifest manifest,
      RestoreGuard guard,
      CommitNotes notes,
      Epoch epoch,
      Deliveries before) {
    this.context = context;
    this.manifest = manifest;
    this.guard = guard;
    this.notes = notes;
    this.epoch = epoch;
    this.before = before;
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
      targets.add(Target.of(to, name, history.pedigree()));
    }
    return targets;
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

    sinks.clearAllBut(
        history.versions().stream()
            .filter(later -> later.firstAttempt() >= version.firstAttempt())
            .flatMap(later -> later.submission().outputs().values().stream())
            .toList());
    sinks.closeAllBut(targets);
    PublishingNodes publishers =
        context.errands.publishers(history.nodes(), places(history, version, snapshots));
    Footprint commit = notes.footprint(history, epoch, snapshots);
    List<Target> due = targets.stream().filter(it -> parts.containsKey(it.output())).toList();
    boolean noted = notes.leave(history, commit, targets, due, sinks);
    Map<String, IOException> failures = new ConcurrentSkipListMap<>();
    Parallel.forEach(
        context.env.threads(),
        due,
        target -> {
          var given = partsFor(history, target, requireNonNull(parts.get(target.output())), noted);
          try {
            sinks.use(
                history,
                target,
                sink -> {
                  guard.checkPlace(history, target.to(), sink);
                  sink.publish(
                      given,
                      new Footprint(commit.stamp().forOutput(target.output()), commit.read()),
                      publishers);
                });
          } catch (IOException e) {
            failures.put(target.output(), e);
          }
        });
    if (!failures.isEmpty()) {
      throw together(List.copyOf(failures.values()));
    }
    var urls = targets.stream().collect(Collectors.toMap(Target::output, Target::url));
    return before.after(epoch(), urls, parts.keySet(), history.epochs().getFirst().number());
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

  /** {@code noted} says whether an output folder has the commit, and no other history's. */
  private CommittedParts partsFor(
      History history, Target target, List<OutgoingPart> parts, boolean noted) throws IOException {
    var given = CommittedParts.of(context.env.store(), target.to(), history, epoch, before, parts);
    // An earlier release may have given a sink any epoch that it committed, and left no note.
    boolean excused = noted || epoch.token() == null;
    boolean sharedWithLostHistory =
        target.to().republisher() != null
            || (before.of(target.output()).owedEpoch() == epoch()
                && target.url().equals(before.of(target.output()).url()));
    return excused && !sharedWithLostHistory ? given.vouchedFor() : given;
  }

  static boolean samePlace(String url, String other) {
    return Servers.leadToOnePlace(Servers.place(url), Servers.place(other))
        && endpoint(url).equals(endpoint(other));
  }

  /** Buckets of one name on two servers are two places. */
  private static String endpoint(String url) {
    Matcher option = ENDPOINT.matcher(url);
    return Connectors.isFolder(url) && option.find() ? option.group(1) : "";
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
