package dev.reprise.cluster.node;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.host.Thrown;
import dev.reprise.protocol.Environment;
import dev.reprise.runtime.Rehearsal;
import dev.reprise.store.Store;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Manifest;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs this node's {@link Rehearsal}s one at a time, and holds their classes for the attempts. */
final class Rehearsals {
  private static final Logger LOG = LoggerFactory.getLogger(Rehearsals.class);
  private static final long TURN_MILLIS = 60_000;
  private static final int RECENT_EPOCHS = 4;

  private record Key(String pipeline, StoredObject jar) {}

  private final class Ordered implements Environment.Compiling {
    final Key key;

    /** Empty if the classes could be told from fresh ones. */
    final CompletableFuture<Optional<LoanedCode>> classes = new CompletableFuture<>();

    volatile boolean wanted = true;
    int holders;

    Ordered(Key key) {
      this.key = key;
    }

    @Override
    public boolean isDone() {
      return classes.isDone();
    }

    @Override
    public void close() {
      synchronized (Rehearsals.this) {
        if (--holders == 0 && ordered.remove(key, this)) {
          wanted = false;
          var _ = classes.thenAccept(loan -> loan.ifPresent(discard));
        }
      }
    }
  }

  private final Store store;
  private final JarCache jars;
  private final Path folder;
  private final long leastRate;
  private final Executor background;
  private final Consumer<LoanedCode> discard;
  private final Map<Key, Ordered> ordered = new HashMap<>();
  private final Semaphore turn = new Semaphore(1, true);
  private volatile boolean engineIsCold = true;

  /**
   * A pipeline that handles under {@code leastRate} events a second is not rehearsed. If it looks
   * busy, it is probably waiting for a core or a server, which compiling would not mend.
   */
  Rehearsals(
      Store store,
      JarCache jars,
      Path folder,
      Executor background,
      Consumer<LoanedCode> discard,
      long leastRate) {
    this.leastRate = leastRate;
    this.store = store;
    this.jars = jars;
    this.folder = folder;
    this.background = background;
    this.discard = discard;
  }

  synchronized Environment.Compiling order(Submission submission, Plan plan) {
    var key = new Key(submission.name(), submission.code());
    Ordered order = ordered.computeIfAbsent(key, Ordered::new);
    if (order.holders++ == 0) {
      background.execute(() -> runInTurn(order, submission, plan));
    }
    return order;
  }

  /** Ends any rehearsal of the code, and gives its classes if they can be had within the time. */
  Optional<LoanedCode> take(String pipeline, StoredObject jar, long millis) {
    engineIsCold = false;
    Ordered order;
    synchronized (this) {
      order = ordered.remove(new Key(pipeline, jar));
    }
    if (order == null) {
      return Optional.empty();
    }
    order.wanted = false;
    return order.classes.completeOnTimeout(Optional.empty(), millis, MILLISECONDS).join();
  }

  private void runInTurn(Ordered order, Submission submission, Plan plan) {
    try {
      if (turn.tryAcquire(TURN_MILLIS, MILLISECONDS)) {
        try {
          if (order.wanted) {
            run(order, submission, plan);
          }
        } finally {
          turn.release();
        }
      }
    } catch (IOException | RuntimeException e) {
      LOG.info("{} will be compiled as it runs: {}", submission.name(), Thrown.describe(e));
    } catch (InterruptedException _) {
      // The node is stopping.
    } finally {
      order.classes.complete(Optional.empty());
    }
  }

  private boolean isFast(Epoch epoch) {
    long millis = epoch.commitMillis() - epoch.startMillis();
    return 1_000 * epoch.sizes().events() >= leastRate * Math.max(1, millis);
  }

  private void run(Ordered order, Submission submission, Plan plan)
      throws IOException, InterruptedException {
    History history = new Manifest(store, submission.name()).read();
    if (history.epochs().reversed().stream().limit(RECENT_EPOCHS).noneMatch(this::isFast)) {
      return;
    }
    var loan = new LoanedCode(jars, submission.code(), PipelineCode::confinedOnNode);
    boolean kept = false;
    try {
      Path scratch = folder.resolve(UUID.randomUUID().toString());
      long events =
          new Rehearsal(loan.code, submission, plan, scratch, () -> order.wanted)
              .run(store, history, engineIsCold);
      LOG.info("Rehearsed {} on {} events", submission.name(), events);
      if (events > 0 && loan.code.isAsNew()) {
        loan.code.endConfinement();
        kept = order.classes.complete(Optional.of(loan));
      }
    } finally {
      if (!kept) {
        loan.close();
      }
    }
  }
}
