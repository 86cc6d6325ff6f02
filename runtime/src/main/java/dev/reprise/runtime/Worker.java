package dev.reprise.runtime;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.connect.Source;
import dev.reprise.capture.recorder.LogDisk;
import dev.reprise.capture.recorder.Recorder;
import dev.reprise.connect.sink.NodeOutputs;
import dev.reprise.connect.sink.OutputMemory;
import dev.reprise.host.Threads;
import dev.reprise.runtime.exchange.DriverClock;
import dev.reprise.state.StateEngine;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.WarmRuns;
import dev.reprise.store.upload.UploadQueue;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs tasks on one node, which share its memory, its disk cache and its queue of uploads. */
public final class Worker implements AutoCloseable {
  /** What a node may use, besides its heap. */
  public record Limits(long stateBytes, long recorderBytes, long outputBytes, long diskBytes) {}

  private static final Executor INTERRUPTERS =
      Executors.newCachedThreadPool(Threads.shared("reprise-interrupt"));

  final Store store;
  final StateEngine state;
  final Recorder recorder;
  final UploadQueue uploads;

  final OutputMemory output;
  private final NodeOutputs outputs;

  /** Where tasks are interrupted. A test may delay that. */
  volatile Executor interrupters = INTERRUPTERS;

  /** Times how long inputs are quiet, and their grace to wake. A test may bring its own. */
  volatile DriverClock clock = DriverClock.SYSTEM;

  /** Counts the processor time that a core gets. A test may play a slow host. */
  volatile LongSupplier coreNanos = CoreClock::nanos;

  /**
   * How long one record may wait for timers before a barrier passes it. It is long, since a trial
   * can't start where records are held. A test may shorten it.
   */
  volatile long longestWaitForTimersNanos = 2_000_000_000;

  final Set<RunningTasks> running = ConcurrentHashMap.newKeySet();

  /** A worker whose logs wait only in memory. */
  public Worker(Store store, @Nullable Path cacheDir, Limits limits) {
    this(store, cacheDir, limits, LogDisk.NONE);
  }

  public Worker(Store store, @Nullable Path cacheDir, Limits limits, LogDisk logDisk) {
    this.store = store;
    this.state = new StateEngine(store, cacheDir, limits.stateBytes, limits.diskBytes);
    state.paceCompaction();
    this.recorder = new Recorder(limits.recorderBytes, logDisk);
    this.uploads = new UploadQueue(store);
    this.outputs =
        new NodeOutputs(store, Stores::open, cacheDir, () -> System.nanoTime() / 1_000_000);
    this.output = new OutputMemory(limits.outputBytes, outputs.kept);
  }

  /**
   * Gets ready to take batches. It runs none of the pipeline's code and does not block.
   *
   * @param neighbours null if all the tasks are here, and will stay
   * @param reports is called from any thread, and must not block
   * @throws IllegalStateException if it has no tasks yet, and this node would refuse any that came
   */
  public LocalTasks deploy(
      Assignment assignment,
      Supplier<PipelineDefinition> code,
      @Nullable Neighbours neighbours,
      Consumer<Report> reports) {
    String refusal = Watchdog.ONE.heap.refusal(assignment.submission());
    if (refusal != null && assignment.tasks().isEmpty()) {
      throw new IllegalStateException(refusal);
    }
    Neighbours others = neighbours == null ? alone(assignment) : neighbours;
    var tasks = new RunningTasks(this, assignment, code, others, reports, null);
    running.add(tasks);
    return tasks;
  }

  /** The same for a {@link Rehearsal}, whose tasks are all here and read these samples. */
  LocalTasks rehearse(
      Assignment assignment,
      Supplier<PipelineDefinition> code,
      Map<String, Source> samples,
      Consumer<Report> reports) {
    var tasks = new RunningTasks(this, assignment, code, alone(assignment), reports, samples);
    running.add(tasks);
    return tasks;
  }

  private static Neighbours alone(Assignment assignment) {
    return Neighbours.of(
        0,
        Collections.nCopies(assignment.plan().tasks().size(), 0),
        seat -> {
          throw new IllegalArgumentException("there is no node in seat " + seat);
        });
  }

  /** Whether other work could take so many cores without delaying any task. */
  public boolean canSpare(int cores) {
    double busy =
        running.stream().flatMap(it -> it.gauges().stream()).mapToDouble(OperatorGauge::busy).sum();
    return running.isEmpty() || Carriers.CORES - busy >= cores;
  }

  public boolean hasTasks() {
    return !running.isEmpty();
  }

  /** Whether tasks of this pipeline are running this jar here. */
  public boolean runs(Submission submission) {
    return running.stream()
        .map(tasks -> tasks.assignment.submission())
        .anyMatch(it -> it.name().equals(submission.name()) && it.code().equals(submission.code()));
  }

  /** Whether the store has just refused a write for lack of space. */
  public boolean storeFull() {
    return uploads.storeFull();
  }

  /** Whether state or output is held up for lack of space in the store. */
  public boolean awaitsRoom() {
    return uploads.awaitsRoom();
  }

  /** The fraction of this node's room for logs that waiting ones have taken. */
  public double logRoomUsed() {
    return recorder.roomUsed();
  }

  /** As {@link StateEngine#diskUsed}. */
  public double stateDiskUsed() {
    return state.diskUsed();
  }

  /** As {@link StateEngine#warmRuns}. */
  public WarmRuns warmRuns(WarmRuns.Purpose purpose) {
    return state.warmRuns(purpose);
  }

  public NodeOutputs outputs() {
    return outputs;
  }

  /** As {@link UploadQueue#bytesUnderWay}. */
  public long bytesUnderWay(long mostOfEach) {
    return uploads.bytesUnderWay(mostOfEach);
  }

  /** As {@link UploadQueue#congested}. */
  public boolean congested() {
    return uploads.congested();
  }

  /** Closes every deployment, and waits for its tasks to stop. */
  @Override
  public void close() {
    var stopping = Set.copyOf(running);
    stopping.forEach(RunningTasks::close);
    stopping.forEach(tasks -> tasks.stopped().join());
    recorder.close();
    state.close();
    outputs.close();
    uploads.close();
  }

  /** Closes, and also waits for the uploads that had begun, as {@link UploadQueue#awaitEnd}. */
  public void awaitEnd() {
    close();
    uploads.awaitEnd();
  }
}
