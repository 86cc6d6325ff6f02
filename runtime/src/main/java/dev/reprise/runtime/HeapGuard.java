package dev.reprise.runtime;

import dev.reprise.effects.Compartment;
import dev.reprise.effects.Poll;
import dev.reprise.store.manifest.Submission;
import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stops the pipeline that is filling the heap, before the node dies of it and hands it to the next.
 *
 * <p>The JVM clears a softly held ballast just before it would run out, which is both the alarm and
 * the room to act in. {@link Thrashing} that worsens is one too. Nothing says who owns what on a
 * heap, so pipelines are stopped one at a time, the likeliest first, until one takes much of it
 * away. That one is refused here for a while.
 */
final class HeapGuard {
  private static final Logger LOG = LoggerFactory.getLogger(HeapGuard.class);
  private static final long HEAP = Runtime.getRuntime().maxMemory();
  private static final int BALLAST_BYTES = (int) Math.min(HEAP / 8, 64 << 20);
  private static final long ROOMY_BYTES = HEAP / 3 * 2;
  private static final long FIRST_BAR_NANOS = TimeUnit.MINUTES.toNanos(1);
  private static final long LONGEST_BAR_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final int LOOKS = 15;
  private static final int LOOKS_TO_STOP = 2;

  private record Bar(long since, long nanos, String why) {}

  private record Suspect(
      Submission pipeline, WeakReference<RunningTasks> tasks, double suspicion) {}

  private final Set<RunningTasks> running;
  private final Consumer<RunningTasks> stop;

  /** By submission, so that an upgrade with a fix may run at once. */
  private final Map<Submission, Bar> barred = new ConcurrentHashMap<>();

  private final ReferenceQueue<byte[]> cleared = new ReferenceQueue<>();
  private final Thrashing thrashing;
  private @Nullable Reference<byte[]> ballast;

  HeapGuard(Set<RunningTasks> running, Consumer<RunningTasks> stop, Thrashing.Clock clock) {
    this.thrashing = new Thrashing(clock);
    this.running = running;
    this.stop = stop;
  }

  /** Why the pipeline may not run here now, or null. */
  @Nullable String refusal(Submission pipeline) {
    Bar bar = barred.get(pipeline);
    return bar != null && System.nanoTime() - bar.since < bar.nanos ? bar.why : null;
  }

  boolean runsOutWithin(long millis) throws InterruptedException {
    if (ballast == null && !running.isEmpty() && used() < ROOMY_BYTES) {
      ballast = new SoftReference<>(new byte[BALLAST_BYTES], cleared);
      Poll.alarm(ballast);
    }
    // Looking at it keeps the JVM from clearing it for mere age.
    if ((ballast != null && ballast.get() == null) || cleared.remove(millis) != null) {
      boolean news = ballast != null;
      ballast = null;
      return news;
    }
    if (thrashing.worsens(ballast == null ? 0 : BALLAST_BYTES, running.size() > 1)
        && used() > HEAP / 2) {
      if (ballast != null) {
        ballast.clear();
        ballast = null;
      }
      return true;
    }
    return false;
  }

  /** The pipelines' code must be paused. */
  void makeRoom() throws InterruptedException {
    try {
      evictUntilRoomy();
    } finally {
      thrashing.forget();
    }
  }

  private void evictUntilRoomy() throws InterruptedException {
    barred.values().removeIf(bar -> System.nanoTime() - bar.since > 2 * LONGEST_BAR_NANOS);
    for (Suspect suspect : suspects()) {
      System.gc();
      long before = used();
      if (before < ROOMY_BYTES) {
        return;
      }
      thrashing.startAfresh();
      Reference<ClassLoader> code = evict(suspect);
      for (int i = 0; i < LOOKS && !code.refersTo(null); i++) {
        Thread.sleep(20L << Math.min(i, 3));
        System.gc();
        if (i >= LOOKS_TO_STOP && used() > before + BALLAST_BYTES / 4 && isRunning(suspect)) {
          // All other code is paused. Its call will run out in the end, and must not be made again.
          bar(suspect.pipeline, "within one call into the JDK");
          return;
        }
      }
      long freed = before - used();
      if (freed > HEAP / 4) {
        bar(suspect.pipeline, "holding %d of %d MiB".formatted(freed >> 20, HEAP >> 20));
      }
    }
  }

  private static boolean isRunning(Suspect suspect) {
    RunningTasks tasks = suspect.tasks.get();
    return tasks != null && tasks.runners().stream().anyMatch(TaskRunner::computes);
  }

  private List<Suspect> suspects() {
    List<Suspect> suspects = new ArrayList<>();
    for (RunningTasks tasks : running) {
      // Filling a heap takes work, and the collections that it causes make for a long batch.
      double busy =
          tasks.gauges().stream()
              .mapToDouble(gauge -> gauge.busiest() + gauge.stuckMillis() / 100.0)
              .max()
              .orElse(0);
      double offended = barred.containsKey(tasks.assignment.submission()) ? Integer.MAX_VALUE : 0;
      suspects.add(
          new Suspect(tasks.assignment.submission(), new WeakReference<>(tasks), busy + offended));
    }
    suspects.sort(Comparator.comparingDouble(suspect -> -suspect.suspicion));
    return suspects;
  }

  /** Its leader hears of the failure, and has the node let go of the attempt and its classes. */
  private Reference<ClassLoader> evict(Suspect suspect) {
    RunningTasks tasks = suspect.tasks.get();
    if (tasks == null) {
      return new WeakReference<>(null);
    }
    LOG.warn("The heap is full: stopping {} to see whether it is the cause", tasks.pipeline());
    Compartment code = tasks.loader.get() instanceof Compartment.Owner it ? it.compartment() : null;
    if (code != null) {
      code.residue.assume();
    }
    tasks.fail("its node's heap was full");
    stop.accept(tasks);
    if (code != null) {
      code.threads.endNow();
    }
    return tasks.loader;
  }

  void bar(Submission pipeline, String how) {
    Bar last = barred.get(pipeline);
    long nanos = last == null ? FIRST_BAR_NANOS : Math.min(2 * last.nanos, LONGEST_BAR_NANOS);
    String why =
        "the pipeline filled its node's heap, %s, and is kept from running for %d min; keep what grows in keyed state"
            .formatted(how, TimeUnit.NANOSECONDS.toMinutes(nanos));
    LOG.error("{}: {}", pipeline.name(), why);
    barred.put(pipeline, new Bar(System.nanoTime(), nanos, why));
    for (RunningTasks tasks : running) {
      if (tasks.assignment.submission().equals(pipeline)) {
        tasks.fail(why);
        stop.accept(tasks);
      }
    }
  }

  private static long used() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
