package dev.reprise.cluster.leader;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.cluster.leader.OutputSinks.Target;
import dev.reprise.connect.Connectors;
import dev.reprise.connect.OutputUrl;
import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Pedigree;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Gives committed epochs' staged output to its sinks, an epoch at a time and in order. Any leader
 * may try an epoch any number of times: see {@link Sink#publish}. It leaves the bytes to the nodes
 * that made them, as far as the sink allows.
 */
final class Publisher {
  /** With this many epochs unpublished, no further one ends. */
  static final int BACKLOG_EPOCHS = 8;

  /** One is published while the next waits its turn. */
  private static final int EPOCHS_IN_FLIGHT = 2;

  /** A full backlog that does not move for this long stops the tasks, which go on staging. */
  private static final long STALL_MILLIS = 30_000;

  /** Each try leaves something behind in some sinks, such as Kafka's ends of transactions. */
  private static final long LONGEST_PAUSE_MILLIS = 30_000;

  private static final long PREPARE_AGAIN_MILLIS = 30_000;

  /** A request waits no longer than this for one epoch to be published. */
  private static final long HUNG_MILLIS = 120_000;

  private final Context context;
  private final Manifest manifest;
  private final RestoreGuard guard;
  private final CommitNotes notes;
  private final BlockingJob job;
  private OutputSinks sinks;

  /** The version whose folders have been claimed, or tried. */
  private @Nullable Version prepared;

  private long prepareAgainAt = Long.MAX_VALUE;
  private boolean opened;
  private long published = -1;
  private Deliveries deliveries = History.EMPTY.deliveries();
  private long movedAt;

  /** What the pipeline's timeline was when {@link #deliveries} was read. */
  private String timeline = Pedigree.FIRST_TIMELINE;

  /** The epoch after {@link #published}, once it has been tried, and where that try sent it. */
  private @Nullable EpochDelivery next;

  private List<Target> tried = List.of();

  Publisher(Context context, Manifest manifest, RestoreGuard guard, Runnable wake) {
    this.context = context;
    this.manifest = manifest;
    this.guard = guard;
    notes = new CommitNotes(context.env, guard);
    job = new BlockingJob(context, "publish its output", LONGEST_PAUSE_MILLIS, wake);
    sinks = new OutputSinks(context.env);
    movedAt = context.now();
  }

  /** The last epoch whose output is out. */
  long published() {
    return Math.max(published, 0);
  }

  /** What the manifest should say of the output. */
  Entry.Published entry() {
    return new Entry.Published(published(), deliveries);
  }

  boolean backlogFull(History history) {
    return history.lastEpoch() - published() >= BACKLOG_EPOCHS;
  }

  /** Whether another epoch would only queue behind those that a healthy output has yet to take. */
  boolean isSaturated(History history) {
    return history.lastEpoch() - published() >= EPOCHS_IN_FLIGHT && isHealthy();
  }

  /** Whether epochs wait for every output, and none is taking them. */
  boolean allAreAway(History history) {
    return history.lastEpoch() - published() > EPOCHS_IN_FLIGHT && !isHealthy();
  }

  /** The last epoch that is out in all outputs that keep up. */
  long publishedPromptly(History history) {
    return published();
  }

  private boolean isHealthy() {
    return problem() == null && delay() == null;
  }

  /** Whether no attempt may start until more is published. */
  boolean holdsAttemptsBack(History history) {
    return backlogFull(history) || wouldBeOvertaken(history);
  }

  /** Tasks send to an at-least-once output at once, ahead of any epochs that wait for its place. */
  private static boolean wouldBeOvertaken(History history) {
    List<String> atOnce =
        history.version().submission().outputs().values().stream()
            .filter(url -> OutputUrl.parse(url).atOnce())
            .toList();
    for (Epoch epoch : atOnce.isEmpty() ? List.<Epoch>of() : history.epochs().reversed()) {
      if (epoch.number() <= history.published()) {
        break;
      }
      Submission own = history.version(epoch.attempt()).submission();
      for (Target waiting : EpochDelivery.targets(history, epoch)) {
        if (!own.equals(history.version().submission())
            && !OutputUrl.parse(requireNonNull(own.outputs().get(waiting.output()))).atOnce()
            && atOnce.stream().anyMatch(url -> EpochDelivery.samePlace(url, waiting.url()))) {
          return true;
        }
      }
    }
    return false;
  }

  boolean stalled(History history) {
    return backlogFull(history) && context.now() - movedAt > STALL_MILLIS;
  }

  /** Whether it fails, or has been on one epoch for too long for anyone to wait. */
  boolean stuck() {
    return problem() != null || (delay() != null && context.now() - movedAt > HUNG_MILLIS);
  }

  @Nullable String problem() {
    return job.problem();
  }

  @Nullable String delay() {
    return job.delay();
  }

  void step(History history) {
    if (!history.pedigree().timeline().equals(timeline)) {
      timeline = history.pedigree().timeline();
      published = -1;
      prepared = null;
      abandonCall();
    }
    if (history.published() > published) {
      published = history.published();
      deliveries = history.deliveries();
      next = null;
    }
    if (history.state() == History.State.ABSENT || !guard.allows(history)) {
      movedAt = context.now();
      return;
    }
    if (next != null && !job.idle() && !next.targets(history).equals(tried)) {
      abandonTry();
    } else if (next == null && published < history.lastEpoch() && job.delay() != null) {
      // It hangs on a folder that the epoch may not even need.
      prepareAgainAt = Long.MAX_VALUE;
      abandonCall();
    }
    if (published == history.lastEpoch()) {
      movedAt = context.now();
      if (history.ended()) {
        close(true);
      } else if (job.idle()
          && history.state() == History.State.ACTIVE
          && (!history.version().equals(prepared) || context.now() >= prepareAgainAt)) {
        opened = true;
        prepared = history.version();
        OutputSinks open = sinks;
        job.run(
            () -> prepareFolders(history, open),
            all -> prepareAgainAt = all ? Long.MAX_VALUE : context.now() + PREPARE_AGAIN_MILLIS);
      }
    } else if (job.idle()) {
      tryNext(history);
    }
  }

  private void tryNext(History history) {
    Epoch epoch = history.epoch(published + 1).orElseThrow();
    EpochDelivery delivery =
        next != null ? next : new EpochDelivery(context, manifest, guard, notes, epoch, deliveries);
    next = delivery;
    tried = delivery.targets(history);
    opened = true;
    OutputSinks open = sinks;
    job.run(
        () -> delivery.run(history, open),
        after -> {
          if (delivery.epoch() > published) {
            published = delivery.epoch();
            deliveries = after;
            next = null;
          }
          movedAt = context.now();
        });
  }

  /** The epoch has been redirected, perhaps from a sink that never returns. */
  private void abandonTry() {
    if (job.running()) {
      abandonCall();

    } else {
      job.cancel(() -> {});
    }
  }

  private void abandonCall() {
    OutputSinks old = sinks;
    sinks = new OutputSinks(context.env);
    old.abandon();
    job.cancel(() -> context.env.io(() -> closeAll(old), _ -> {}, _ -> {}));
  }

  /** Closes the sinks, unless they are in use. The job wakes its owner to call this again. */
  void close() {
    close(false);
  }

  private void close(boolean forGood) {
    if (opened && !job.running()) {
      opened = false;
      OutputSinks open = sinks;
      job.run(
          () -> {
            if (forGood) {
              open.clearAllBut(List.of());
            }
            return closeAll(open);
          },
          _ -> {});
    }
  }

  private static boolean closeAll(OutputSinks sinks) throws IOException {
    sinks.closeAllBut(Set.of());
    return true;
  }

  /**
   * Claims them at once, so that the store knows each folder long before its first file, and nodes
   * can write there from the first epoch's start. Returns whether it has them all.
   */
  private boolean prepareFolders(History history, OutputSinks sinks) {
    Submission submission = history.version().submission();
    boolean all = true;
    for (var output : new TreeMap<>(submission.outputs()).entrySet()) {
      try {
        if (Connectors.isFolder(output.getValue())) {
          Target target = Target.of(submission, output.getKey(), history.pedigree());
          sinks.use(
              history,
              target,
              sink -> {
                sink.prepare();
                guard.checkPlace(history, target.to(), sink);
              });
        }
      } catch (IOException | IllegalArgumentException _) {
        // It is reported if it ever has output.
        all = false;
      }
    }
    return all;
  }
}
