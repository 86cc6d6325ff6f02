package dev.reprise.cluster.leader;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.cluster.protocol.BlockingJob;
import dev.reprise.cluster.protocol.Context;
import dev.reprise.cluster.protocol.Environment;
import dev.reprise.cluster.protocol.Seating;
import dev.reprise.runtime.connect.Connectors;
import dev.reprise.runtime.connect.OutputUrl;
import dev.reprise.runtime.sink.CommittedParts;
import dev.reprise.runtime.sink.ConnectorSink;
import dev.reprise.runtime.sink.Destination;
import dev.reprise.runtime.sink.FolderSink;
import dev.reprise.runtime.sink.OutgoingPart;
import dev.reprise.runtime.sink.PartSink;
import dev.reprise.runtime.sink.PublishingNodes;
import dev.reprise.store.Parallel;
import dev.reprise.store.Store;
import dev.reprise.store.StoreIdentity;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives committed epochs' staged output to its sinks, an epoch at a time and in order. Any leader
 * may try an epoch any number of times: see {@link Sink#publish}. It leaves the bytes to the nodes
 * that made them, as far as the sink allows.
 */
final class Publisher {
  /** With this many epochs unpublished, no further one ends. */
  private static final int BACKLOG_EPOCHS = 8;

  /** A full backlog that does not move for this long stops the tasks, which go on staging. */
  private static final long STALL_MILLIS = 30_000;

  private static final long PREPARE_AGAIN_MILLIS = 30_000;

  /** A sink may come from the pipeline's jar, so an upgrade opens it again. */
  private record Target(String output, String url, StoredObject code) {}

  private final Context context;
  private final Manifest manifest;
  private final BlockingJob job;

  /** Only the job's work touches these. */
  private final Map<Target, PartSink> sinks = new ConcurrentHashMap<>();

  private @Nullable String identity;

  /** The version whose folders have been claimed, or tried. */
  private @Nullable Version prepared;

  private long prepareAgainAt = Long.MAX_VALUE;
  private boolean opened;
  private long published;
  private long movedAt;

  Publisher(Context context, Manifest manifest, Runnable wake) {
    this.context = context;
    this.manifest = manifest;
    job = new BlockingJob(context, "publish its output", wake);
  }

  /** The last epoch whose output is out. */
  long published() {
    return published;
  }

  boolean backlogFull(History history) {
    return history.lastEpoch() - published >= BACKLOG_EPOCHS;
  }

  boolean stalled(History history) {
    return backlogFull(history) && context.now() - movedAt > STALL_MILLIS;
  }

  @Nullable String problem() {
    return job.problem();
  }

  @Nullable String delay() {
    return job.delay();
  }

  void step(History history) {
    published = Math.max(published, history.published());
    if (published == history.lastEpoch()) {
      movedAt = context.now();
      if (history.ended()) {
        close();
      } else if (job.idle()
          && history.state() == History.State.ACTIVE
          && (!history.version().equals(prepared) || context.now() >= prepareAgainAt)) {
        opened = true;
        prepared = history.version();
        job.run(
            () -> prepareFolders(history),
            all -> prepareAgainAt = all ? Long.MAX_VALUE : context.now() + PREPARE_AGAIN_MILLIS);
      }
    } else if (job.idle()) {
      Epoch epoch = history.epoch(published + 1).orElseThrow();
      opened = true;
      job.run(
          () -> publish(history, epoch),
          number -> {
            published = Math.max(published, number);
            movedAt = context.now();
          });
    }
  }

  /** Closes the sinks, unless they are in use. The job wakes its owner to call this again. */
  void close() {
    if (opened && !job.running()) {
      opened = false;
      job.run(
          () -> {
            closeAllBut(Set.of());
            return true;
          },
          _ -> {});
    }
  }

  private void closeAllBut(Collection<Target> kept) throws IOException {
    for (var sink : Map.copyOf(sinks).entrySet()) {
      if (!kept.contains(sink.getKey())) {
        sinks.remove(sink.getKey());
        sink.getValue().close();
      }
    }
  }

  /**
   * Claims them at once, so that the store knows each folder long before its first file, and nodes
   * can write there from the first epoch's start. Returns whether it has them all.
   */
  private boolean prepareFolders(History history) {
    Submission submission = history.version().submission();
    boolean all = true;
    for (var output : new TreeMap<>(submission.outputs()).entrySet()) {
      var target = new Target(output.getKey(), output.getValue(), submission.code());
      try {
        if (Connectors.isFolder(target.url)) {
          use(history, submission, target, PartSink::prepare);
        }
      } catch (IOException | IllegalArgumentException _) {
        // It is reported if it ever has output.
        all = false;
      }
    }
    return all;
  }

  private long publish(History history, Epoch epoch) throws IOException {
    Submission submission = history.version(epoch.attempt()).submission();
    Store store = context.env.store();
    if (identity == null) {
      identity = submission.id() != null ? submission.id() : StoreIdentity.shortOf(store);
    }
    String publisher = submission.name() + "-" + identity;
    Plan plan = history.version(epoch.attempt()).plan();
    List<TaskSnapshot> snapshots =
        epoch.number() == history.lastEpoch() ? history.snapshots() : manifest.snapshots(epoch);
    Map<String, List<OutgoingPart>> parts =
        OutgoingPart.of(submission.name(), plan, epoch, snapshots);
    List<Target> targets = new ArrayList<>();
    for (var output : new TreeMap<>(submission.outputs()).entrySet()) {
      String name = output.getKey();
      Version to = history.destination(epoch, name);
      targets.add(
          new Target(
              name, requireNonNull(to.submission().outputs().get(name)), to.submission().code()));
      if (OutputUrl.parse(output.getValue()).atOnce()) {
        parts.remove(name);
      } else if (parts.containsKey(name) && to.firstAttempt() > epoch.attempt()) {
        parts.put(name, OutgoingPart.registeredAsIn(to.plan(), name, parts.get(name)));
      }
    }
    closeAllBut(targets);
    targets.removeIf(target -> !parts.containsKey(target.output));
    PublishingNodes publishers =
        context.errands.publishers(history.nodes(), places(history, plan, snapshots));
    Parallel.forEach(
        context.env.threads(),
        targets,
        target -> {
          var to = new Destination(submission.name(), target.output, target.url);
          var output =
              CommittedParts.of(
                  to, publisher, history, epoch.number(), requireNonNull(parts.get(target.output)));
          use(
              history,
              history.destination(epoch, target.output).submission(),
              target,
              sink -> sink.publish(output, publishers));
        });
    return epoch.number();
  }

  /** Where the task that staged each part now runs. */
  private static Map<StoredObject, Integer> places(
      History history, Plan plan, List<TaskSnapshot> snapshots) {
    List<Integer> ofTask =
        Seating.placeOfTask(Math.max(1, history.nodes().size()), history.vacancies(), plan);
    Map<StoredObject, Integer> places = new HashMap<>();
    for (TaskSnapshot task : snapshots) {
      task.staged()
          .forEach(part ->
              places.put(
                  part.object(), ofTask.get(plan.tasks(task.operator()).get(task.index()).id())));
    }
    return places;
  }

  /** A sink that fails is opened again, with its secrets as they then are. */
  private void use(
      History history, Submission submission, Target target, Parallel.Action<PartSink> call)
      throws IOException {
    PartSink kept = sinks.remove(target);
    PartSink sink = kept != null ? kept : open(history, submission, target);
    try {
      call.apply(sink);
    } catch (IOException | RuntimeException e) {
      try (sink) {
        throw e;
      }
    }
    sinks.put(target, sink);
  }

  private PartSink open(History history, Submission submission, Target target) throws IOException {
    Environment env = context.env;
    var to = new Destination(submission.name(), target.output, target.url);
    return Connectors.isFolder(target.url)
        ? new FolderSink(
            env.outputs(),
            env.open(OutputUrl.parse(target.url).url()),
            to,
            inherited(history, target),
            env.threads())
        : new ConnectorSink(env.outputs(), env::sink, submission, to, env.threads());
  }

  /** Whether an earlier release may have published to the place. */
  private static boolean inherited(History history, Target target) {
    return history.versions().stream()
        .anyMatch(version ->
            version.plan().operators().stream().allMatch(operator -> operator.rules() == 0)
                && version.submission().outputs().containsValue(target.url));
  }
}
