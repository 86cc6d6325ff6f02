package dev.reprise.cli;

import dev.reprise.host.Threads;
import dev.reprise.incident.audit.Sampler.Sampled;
import dev.reprise.protocol.Sampling;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Samples one pipeline at a time, in turn, of those that have listed new events. So a node spends
 * the same whether it leads one pipeline or hundreds, and nothing on those that are idle.
 */
final class BackgroundAudit implements Sampling, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundAudit.class);

  /** How many of the latest epochs may still be waiting to be listed. */
  private static final int RECENT_EPOCHS = 4;

  interface Runner {
    /** Gives up once {@code busy}, and returns null. */
    @Nullable List<Sampled> sample(String pipeline, long epoch, BooleanSupplier busy)
        throws IOException, InterruptedException;
  }

  private static final class Pipeline {
    final List<Object> code;
    final Map<String, Result> results = new TreeMap<>();
    long offered;

    Pipeline(List<Object> code) {
      this.code = code;
    }
  }

  private final Map<String, Pipeline> pipelines = new LinkedHashMap<>();
  private final LinkedHashMap<String, Long> waiting = new LinkedHashMap<>();
  private final Runner runner;
  private final BooleanSupplier busy;
  private final Thread thread;

  BackgroundAudit(Duration interval, Runner runner, BooleanSupplier busy) {
    this.runner = runner;
    this.busy = busy;
    this.thread = Threads.shared("reprise-audit").newThread(() -> run(interval));
    if (interval.isPositive()) {
      thread.start();
    }
  }

  @Override
  public void offer(String name, History history) {
    for (Epoch epoch : history.epochs().reversed().stream().limit(RECENT_EPOCHS).toList()) {
      if (epoch.status() == Epoch.Status.LISTED && epoch.sizes().events() > 0) {
        Submission submission = history.version(epoch.attempt()).submission();
        offer(name, epoch.number(), List.of(submission.code(), submission.parameters()));
        return;
      }
    }
  }

  synchronized void offer(String name, long epoch, List<Object> code) {
    Pipeline pipeline =
        pipelines.compute(
            name, (_, was) -> was != null && was.code.equals(code) ? was : new Pipeline(code));
    if (epoch > pipeline.offered) {
      pipeline.offered = epoch;
      waiting.put(name, epoch);
    }
  }

  @Override
  public synchronized List<Result> results(String name) {
    Pipeline pipeline = pipelines.get(name);
    return pipeline == null ? List.of() : List.copyOf(pipeline.results.values());
  }

  private void run(Duration interval) {
    try {
      while (true) {
        Thread.sleep(interval);
        sampleNext();
      }
    } catch (InterruptedException _) {
      // The node is stopping.
    }
  }

  void sampleNext() throws InterruptedException {
    Map.Entry<String, Long> next;
    Pipeline pipeline;
    if (busy.getAsBoolean()) {
      return;
    }
    synchronized (this) {
      next = waiting.pollFirstEntry();
      if (next == null) {
        return;
      }
      pipeline = Objects.requireNonNull(pipelines.get(next.getKey()));
    }
    try {
      List<Sampled> samples = runner.sample(next.getKey(), next.getValue(), busy);
      if (samples == null) {
        putBack(next.getKey(), next.getValue());
      } else {
        samples.forEach(sample -> note(next.getKey(), pipeline, sample));
      }
    } catch (IOException e) {
      LOG.warn(
          "Epoch {} of {} could not be sampled: {}", next.getValue(), next.getKey(), e.toString());
    }
  }

  private synchronized void putBack(String name, long epoch) {
    waiting.putIfAbsent(name, epoch);
  }

  private synchronized void note(String name, Pipeline pipeline, Sampled sample) {
    if (sample.divergence() != null) {
      LOG.warn(
          "{}[{}] of {} does not replay in epoch {}; `reprise status` says what differs",
          sample.operator(),
          sample.task(),
          name,
          sample.epoch());
    }
    pipeline.results.compute(sample.operator(), (_, before) -> plus(before, sample));
  }

  /** A later sample that matches does not clear a divergence; only new code does. */
  private static Result plus(@Nullable Result before, Sampled sample) {
    Result was = before != null ? before : new Result(sample.operator(), 0, 0, 0, 0, 0, null, null);
    boolean diverged = sample.divergence() != null;
    boolean replaces = diverged || was.diverged() == 0;
    return new Result(
        sample.operator(),
        was.samples() + (sample.skipped() == null ? 1 : 0),
        was.events() + sample.events(),
        was.diverged() + (diverged ? 1 : 0),
        replaces ? sample.epoch() : was.epoch(),
        replaces ? sample.task() : was.task(),
        replaces ? sample.divergence() : was.divergence(),
        sample.skipped());
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
