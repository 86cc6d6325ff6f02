package dev.reprise.cluster.leader;

import dev.reprise.cluster.leader.OutputSinks.Target;
import dev.reprise.connect.Connectors;
import dev.reprise.protocol.BlockingJob;
import dev.reprise.protocol.Context;
import dev.reprise.store.manifest.Deliveries;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.QuotedRecords;
import dev.reprise.store.manifest.Version;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A leader's calls to the sink of one output, which are made one at a time. */
final class OutputPublisher {
  /** Each try leaves something behind in some sinks, such as Kafka's ends of transactions. */
  private static final long LONGEST_PAUSE_MILLIS = 30_000;

  private static final long PREPARE_AGAIN_MILLIS = 30_000;
  private static final Duration LONGEST_BATCH = Duration.ofMinutes(10);

  final String output;
  private final Context context;
  private final RestoreGuard guard;
  private final EpochDelivery delivery;
  private final BlockingJob job;
  private OutputSinks sinks;
  private boolean opened;

  /** The version whose folder has been claimed, or tried. */
  private @Nullable Version prepared;

  private long prepareAgainAt = Long.MAX_VALUE;

  /** The epoch that is being tried, and where all its outputs went when that try began. */
  private @Nullable Epoch trying;

  private List<Target> tried = List.of();

  /** Null unless its sink is known to take many epochs at once. */
  private @Nullable Duration batchInterval;

  private long deliveredAt;
  private long showingMillis;

  OutputPublisher(
      Context context, Manifest manifest, RestoreGuard guard, String output, Runnable wake) {
    this.context = context;
    this.guard = guard;
    this.output = output;
    delivery = new EpochDelivery(context, manifest, guard, output);
    job = new BlockingJob(context, QuotedRecords.PUBLISH, LONGEST_PAUSE_MILLIS, wake);
    sinks = new OutputSinks(context.env);
  }

  boolean idle() {
    return job.idle();
  }

  @Nullable String problem() {
    return job.problem();
  }

  @Nullable String delay() {
    return job.delay();
  }

  long callMillis() {
    return job.runningMillis();
  }

  /** Whether a call is under way that has neither failed before nor taken long. */
  boolean isWorking() {
    return job.running() && problem() == null && delay() == null;
  }

  /** How long its last epoch took to become readable, once its turn had come. */
  long showingMillis() {
    return showingMillis;
  }

  boolean takesBatches() {
    return batchInterval != null;
  }

  /** Whether its sink would rather wait for more epochs. */
  boolean isGathering() {
    var waited = Duration.ofMillis(context.now() - deliveredAt);
    return batchInterval != null
        && waited.compareTo(batchInterval) < 0
        && waited.compareTo(LONGEST_BATCH) < 0;
  }

  /** Gives the sink the first of these epochs, or all if it takes batches. It must be idle. */
  void deliver(
      History history,
      List<Epoch> epochs,
      Deliveries before,
      boolean farAhead,
      boolean moreComes,
      Consumer<Deliveries> done) {
    trying = epochs.getFirst();
    tried = EpochDelivery.targets(history, trying);
    job.mayQuoteRecords(
        tried.stream()
            .anyMatch(it -> it.output().equals(output) && !Connectors.isFolder(it.url())));
    opened = true;
    OutputSinks open = sinks;
    long begunAt = context.env.monotonicMillis();
    job.run(
        () -> delivery.run(history, epochs, before, farAhead, moreComes, open),
        result -> {
          trying = null;
          showingMillis = context.env.monotonicMillis() - begunAt - result.tidyingMillis();
          if (result.reachedSink()) {
            batchInterval = result.batchInterval();
            // One that had to leave epochs for later would never catch up if it waited again.
            if (result.after().of(output).position() == history.lastEpoch()) {
              deliveredAt = context.now();
            }
          }
          done.accept(result.after());
        });
  }

  /** Gives up a call that may never return, if nothing needs it any more. */
  void dropNeedlessCall(History history, boolean epochsWait) {
    if (trying != null && !job.idle() && !EpochDelivery.targets(history, trying).equals(tried)) {
      if (job.running()) {
        abandonCall();
      } else {
        job.cancel(() -> {});
      }
    } else if (trying == null && epochsWait && job.delay() != null) {
      prepareAgainAt = Long.MAX_VALUE;
      abandonCall();
    }
  }

  /** Says that the epochs up to this one are out, whoever published them. */
  void passed(long epoch) {
    if (trying != null && trying.number() <= epoch) {
      trying = null;
    }
  }

  /** Forgets what it knows of its place, as the store has been restored. */
  void startAfresh() {
    prepared = null;
    trying = null;
    abandonCall();
  }

  /**
   * Claims its folder, if it has one, so that the store knows that long before its first file, and
   * nodes can write there from the first epoch's start.
   */
  void prepare(History history) {
    Version version = history.version();
    if (!job.idle()
        || !version.submission().outputs().containsKey(output)
        || (version.equals(prepared) && context.now() < prepareAgainAt)) {
      return;
    }
    opened = true;
    prepared = version;
    OutputSinks open = sinks;
    job.run(
        () -> claim(history, open),
        claimed ->
            prepareAgainAt = claimed ? Long.MAX_VALUE : context.now() + PREPARE_AGAIN_MILLIS);
  }

  private boolean claim(History history, OutputSinks open) {
    try {
      Target target = Target.of(history.version().submission(), output, history.pedigree());
      if (target.makesFiles()) {
        open.use(
            history,
            target,
            sink -> {
              sink.prepare();
              guard.checkPlace(history, target.to(), sink);
            });
      }
      return true;
    } catch (IOException | IllegalArgumentException _) {
      return false; // It is reported if it ever has output.
    }
  }

  /** Closes its sinks, unless they are in use. The job wakes its owner to call this again. */
  void close() {
    closeAfter(_ -> {});
  }

  /**
   * The same for good, after clearing all its places but these. Returns whether that has been done.
   */
  boolean retire(List<String> stillUsed) {
    closeAfter(open -> open.clearAllBut(stillUsed));
    return !opened && !job.running();
  }

  private void closeAfter(Consumer<OutputSinks> first) {
    if (opened && !job.running()) {
      opened = false;
      OutputSinks open = sinks;
      job.run(
          () -> {
            first.accept(open);
            return closeAll(open);
          },
          _ -> {});
    }
  }

  private void abandonCall() {
    OutputSinks old = sinks;
    sinks = new OutputSinks(context.env);
    old.abandon();
    job.cancel(() -> context.env.io(() -> closeAll(old), _ -> {}, _ -> {}));
  }

  private static boolean closeAll(OutputSinks sinks) throws IOException {
    sinks.closeAllBut(Set.of());
    return true;
  }
}
