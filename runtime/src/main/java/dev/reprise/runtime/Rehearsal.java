package dev.reprise.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.stream.Collectors.toMap;
import static java.util.stream.Collectors.toSet;

import dev.reprise.api.connect.Source;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.runtime.exchange.Barrier;
import dev.reprise.store.DirectoryStore;
import dev.reprise.store.FileTrees;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a whole pipeline on this node, on some of its captured input, only so that the JVM compiles
 * it. It has its own store and outputs in a scratch folder, and opens none of the real ones.
 *
 * <p>Each round after the first starts from the first's first snapshot, so that restoring state is
 * compiled too.
 */
public final class Rehearsal {
  /** About how many it keeps busy, the compiler's included. */
  public static final int CORES = 3;

  private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
  private static final long SAMPLE_BYTES =
      Math.min(24 << 20, Runtime.getRuntime().maxMemory() / 64);
  private static final Worker.Limits LIMITS = new Worker.Limits(64 << 20, 32 << 20, 32 << 20, 0);
  private static final int PARALLELISM = 2;
  private static final long EPOCH_MILLIS = 200;
  private static final long LOOK_MILLIS = 20;
  private static final long LONGEST_MILLIS = 10_000;

  /** The compiler counts as done once it works for less than this share of a round. */
  private static final double QUIET = 0.4;

  private final PipelineCode code;
  private final Submission submission;
  private final Plan plan;
  private final Path scratch;
  private final BooleanSupplier wanted;
  private final Map<String, Source> samples = new HashMap<>();
  private final long begunAt = millis();
  private List<TaskSnapshot> restore = List.of();
  private long firstEpoch = 1;
  private long events;

  /** The code must be confined. The rehearsal ends soon after it is no longer {@code wanted}. */
  public Rehearsal(
      PipelineCode code, Submission real, Plan plan, Path scratch, BooleanSupplier wanted) {
    this.code = code;
    var sample = List.of(new Plan.Partition("sample", 0));
    this.plan = plan.reshaped(PARALLELISM, it -> plan.isSource(it.name()) ? sample : List.of());
    this.scratch = scratch;
    this.wanted = wanted;
    submission =
        new Submission(
            real.name(),
            real.code(),
            real.parameters(),
            inScratch(real.inputs()),
            inScratch(real.outputs()),
            EPOCH_MILLIS,
            real.capture());
  }

  private Map<String, String> inScratch(Map<String, String> urls) {
    String folder = scratch.resolve("output").toAbsolutePath().toString();
    return urls.keySet().stream().collect(toMap(name -> name, _ -> folder));
  }

  private static long millis() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  /**
   * Blocks until the compiler has little left to do, and returns how many events were handled.
   *
   * @param engineIsCold whether to go on even once the classes can't be kept
   */
  public long run(Store captures, History history, boolean engineIsCold)
      throws IOException, InterruptedException {
    for (String source : submission.inputs().keySet()) {
      long share = SAMPLE_BYTES / submission.inputs().size();
      samples.put(source, CapturedInput.of(captures, history, source, share));
    }
    var compiler = ManagementFactory.getCompilationMXBean();
    try (var store = new DirectoryStore(FileTrees.createPrivate(scratch).resolve("store"))) {
      var worker = new Worker(store, null, LIMITS);
      try {
        for (int round = 1; goesOn(); round++) {
          long start = millis();
          long compiled = compiler.getTotalCompilationTime();
          boolean ended = play(worker, round);
          LOG.debug(
              "Round {}: {} to {} ms, {} events",
              round,
              start - begunAt,
              millis() - begunAt,
              events);
          if (!ended
              || events == 0
              || compiler.getTotalCompilationTime() - compiled < QUIET * (millis() - start)
              || !(engineIsCold || code.isAsNew())) {
            break;
          }
        }
      } finally {
        worker.awaitEnd();
      }
    } finally {
      FileTrees.delete(scratch);
    }
    return events;
  }

  private boolean goesOn() {
    return wanted.getAsBoolean() && millis() - begunAt < LONGEST_MILLIS;
  }

  /** Runs the tasks until they have stopped, and says whether they reached the samples' end. */
  private boolean play(Worker worker, int attempt) throws InterruptedException {
    Set<String> capture = Set.copyOf(submission.capture());
    Set<Integer> all = plan.tasks().stream().map(Plan.Task::id).collect(toSet());
    var assignment = new Assignment(submission, plan, attempt, firstEpoch, restore, all, capture);
    var reports = new LinkedBlockingQueue<Report>();
    LocalTasks tasks = worker.rehearse(assignment, code, samples, reports::add);
    try (tasks) {
      tasks.start();
      long epoch = firstEpoch;
      long barrierAt = millis() + EPOCH_MILLIS;
      while (goesOn()) {
        if (millis() >= barrierAt) {
          tasks.inject(new Barrier(epoch, capture));
          barrierAt = Long.MAX_VALUE;
        }
        Report report = reports.poll(LOOK_MILLIS, MILLISECONDS);
        if (report instanceof Report.Failed || report instanceof Report.Drained) {
          return report instanceof Report.Drained;
        } else if (report instanceof Report.Checkpointed done) {
          tasks.committedBefore(++epoch);
          barrierAt = millis() + EPOCH_MILLIS;
          keepIfFirst(done);
        }
      }
      return false;
    } finally {
      tasks.stopped().join();
      events += tasks.work().stream().mapToLong(TaskWork::events).sum();
    }
  }

  private void keepIfFirst(Report.Checkpointed done) {
    if (restore.isEmpty() && done.snapshots().stream().anyMatch(it -> !it.runs().isEmpty())) {
      restore = done.snapshots();
      firstEpoch = done.epoch() + 1;
    }
  }
}
