package dev.reprise.engine.run;

import dev.reprise.engine.exchange.Barrier;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.log.LogEntry;
import dev.reprise.engine.source.FolderReader;
import dev.reprise.engine.source.InputUrl;
import dev.reprise.engine.source.Lead;
import dev.reprise.engine.source.RateLimit;
import dev.reprise.engine.source.Sweeps;
import dev.reprise.engine.task.SourceTask;
import dev.reprise.engine.task.Task;
import dev.reprise.store.Store;
import dev.reprise.store.Stores;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Position;
import dev.reprise.store.manifest.Run;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Feeds a source from whichever of its partitions is furthest behind in event time. */
final class SourceRunner extends TaskRunner {
  private static final long SHORTEST_POLL_NANOS = 1_000_000;
  private static final long LONGEST_POLL_NANOS = 100_000_000;
  private static final long BEHIND_AFTER_NANOS = 500_000_000;

  private final Queue<Barrier> barriers = new ConcurrentLinkedQueue<>();
  private final InputUrl input;
  private final Lead lead;
  private final Sweeps sweeps = new Sweeps(System.nanoTime());
  private @Nullable Store folder;
  private long pollNanos = SHORTEST_POLL_NANOS;
  private long nextPollAt = System.nanoTime();

  /** When the task last had to wait for input. */
  private volatile long caughtUpAt = System.nanoTime() - BEHIND_AFTER_NANOS;

  @SuppressWarnings("NullAway.Init") // The task's own thread sets it first.
  private SourceTask task;

  @SuppressWarnings("NullAway.Init") // Likewise.
  private FolderReader reader;

  @SuppressWarnings("NullAway.Init") // Likewise.
  private RateLimit rate;

  SourceRunner(RunningTasks owner, Plan.Task self) {
    super(owner, self);
    String url = owner.assignment.submission().inputs().get(self.operator().name());
    this.input = InputUrl.parse(Objects.requireNonNull(url));
    this.lead = new Lead(self.operator().parallelism());
  }

  @Override
  Task open(Dataflow dataflow) throws IOException {
    List<Plan.Partition> partitions = self.operator().partitions();
    Map<Integer, Position> own = new TreeMap<>();
    for (int p = self.index(); p < partitions.size(); p += self.operator().parallelism()) {
      own.put(p, new Position(p, 0, 0, Long.MIN_VALUE));
    }
    restored().forEach(saved -> saved.positions().forEach(at -> own.replace(at.partition(), at)));
    folder = Stores.open(input.folder());
    reader = new FolderReader(folder, partitions, input.follow());
    rate = new RateLimit((double) input.rate() * own.size() / partitions.size());
    var start = header(Long.MIN_VALUE, Long.MIN_VALUE, List.copyOf(own.values()));
    task = new SourceTask(dataflow, owner.assignment.plan(), start);
    return task;
  }

  void inject(Barrier barrier) {
    barriers.add(barrier);
    wake();
  }

  @Override
  long step(long now) throws IOException {
    Barrier barrier = barriers.poll();
    if (barrier != null) {
      endEpoch(barrier);
      return 0;
    }
    if (task.watermark() == Long.MAX_VALUE) {
      return Long.MAX_VALUE;
    }
    // A followed file may stay quiet for good, so nobody waits for one.
    if (!input.follow() && lead.tooFar(shipper.consumersWatermark())) {
      if (input.rate() > 0) {
        // The slowest task sets the pace, and says for itself whether it is behind.
        rate.forgo(now);
        caughtUpAt = now;
      }
      if (now - nextPollAt >= 0) {
        shipper.askForWatermark(now);
        backOff(now);
        return 0;
      }
      return nextPollAt - now;
    }
    int allowed = rate.allowed(now);
    long wait = allowed == 0 ? Math.max(1, rate.waitNanos(now)) : sweeps.waitNanos(now);
    if (wait == 0 && read(allowed)) {
      return 0;
    }
    caughtUpAt = now;
    return wait == 0 ? sweeps.end(now) : wait;
  }

  /** Returns false if no file has more, which only followed files can do. */
  private boolean read(int maxLines) throws IOException {
    for (Position position : task.unfinished()) {
      if (sweeps.isDone(position.partition())) {
        continue;
      }
      LogEntry.Lines lines = reader.read(position, maxLines);
      if (lines != null) {
        long before = task.outbox().events();
        apply(lines);
        long count = task.outbox().events() - before;
        rate.spend(count);
        sweeps.read(position.partition(), count, reader.caughtUp());
        lead.read(lines.lines().length(), task.watermark());
        pollNanos = SHORTEST_POLL_NANOS;
        return true;
      }
      sweeps.read(position.partition(), 0, true);
    }
    return false;
  }

  private void backOff(long now) {
    nextPollAt = now + pollNanos;
    pollNanos = Math.min(pollNanos * 5 / 4, LONGEST_POLL_NANOS);
  }

  /** Whether it has been a while since the task ran out of input. */
  boolean behind() {
    return hasPartitions() && System.nanoTime() - caughtUpAt >= BEHIND_AFTER_NANOS;
  }

  private boolean hasPartitions() {
    return self.index() < self.operator().partitions().size();
  }

  @Override
  List<Position> positions() {
    return task.positions();
  }

  @Override
  CompletableFuture<List<Run>> snapshotState(long endedEpoch) {
    return CompletableFuture.completedFuture(List.of());
  }

  @Override
  void release() {
    if (folder != null) {
      folder.close();
    }
  }
}
