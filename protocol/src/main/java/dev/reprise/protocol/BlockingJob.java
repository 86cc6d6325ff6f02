package dev.reprise.protocol;

import dev.reprise.host.Thrown;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's blocking work of one kind: one piece at a time, with a growing pause after failures.
 */
public final class BlockingJob {
  private static final Logger LOG = LoggerFactory.getLogger(BlockingJob.class);
  private static final long SLOW_MILLIS = 5_000;
  private static final long PAUSE_MILLIS = 1_000;

  private final Context context;
  private final String purpose;
  private final long longestPauseMillis;
  private final Runnable wake;
  private boolean running;
  private boolean resting;
  private boolean quoting;
  private long begunAt;
  private long failingSince;
  private int failures;
  private @Nullable Exception failure;

  /** What the piece that is under way does instead, once it has been cancelled. */
  private AtomicReference<@Nullable Runnable> ifCancelled = new AtomicReference<>();

  /** {@code wake} runs whenever a piece ends or the job becomes idle. */
  public BlockingJob(Context context, String purpose, Runnable wake) {
    this(context, purpose, PAUSE_MILLIS, wake);
  }

  /**
   * After two minutes of failures, its pauses grow further with their length, up to the longest.
   */
  public BlockingJob(Context context, String purpose, long longestPauseMillis, Runnable wake) {
    this.longestPauseMillis = longestPauseMillis;
    this.context = context;
    this.purpose = purpose;
    this.wake = wake;
  }

  /** Says whether failures from now on may quote records, whose words then stay out of the log. */
  public void mayQuoteRecords(boolean may) {
    quoting = may;
  }

  public boolean running() {
    return running;
  }

  /** For how long the present piece has been under way, or 0. */
  public long runningMillis() {
    return running ? context.now() - begunAt : 0;
  }

  public boolean idle() {
    return !running && !resting;
  }

  /** What the last piece threw, or null if it succeeded. */
  public @Nullable Exception failure() {
    return failure;
  }

  public @Nullable String problem() {
    return failure == null ? null : "can't " + purpose + ": " + failure;
  }

  /** Says so if a piece has been under way for long, which no failure may ever show. */
  public @Nullable String delay() {
    long millis = runningMillis();
    return millis > SLOW_MILLIS
        ? "has been trying to %s for %d s".formatted(purpose, millis / 1_000)
        : null;
  }

  /** Makes the job idle at once. If a piece is running, {@code ended} is all that follows it. */
  public void cancel(Runnable ended) {
    ifCancelled.set(ended);
    running = false;
    resting = false;
    failures = 0;
    failure = null;
  }

  public <T> void run(Environment.Work<T> work, Consumer<T> done) {
    running = true;
    begunAt = context.now();
    var instead = new AtomicReference<@Nullable Runnable>();
    ifCancelled = instead;
    context.env.io(
        work,
        result -> {
          if (cancelled(instead.get())) {
            return;
          }
          running = false;
          failures = 0;
          failure = null;
          done.accept(result);
          wake.run();
        },
        thrown -> {
          if (cancelled(instead.get())) {
            return;
          }
          failingSince = failures == 0 ? context.now() : failingSince;
          long beyondAMinute = context.now() - failingSince - 60_000;
          long longest = Math.clamp(beyondAMinute / 60, PAUSE_MILLIS, longestPauseMillis);
          running = false;
          resting = true;
          failure = thrown;
          context.trouble();
          Throwable logged = quoting ? Thrown.withoutRecords(thrown) : thrown;
          if (thrown instanceof RuntimeException) {
            LOG.error("A leader can't {}", purpose, logged);
          } else if (failures == 0) {
            LOG.warn("A leader can't {}, and will keep trying: {}", purpose, logged.toString());
          }
          context.env.schedule(
              Context.backOff(25, failures++, longest),
              () -> {
                if (instead.get() == null) {
                  resting = false;
                  wake.run();
                }
              });
          wake.run();
        });
  }

  private static boolean cancelled(@Nullable Runnable instead) {
    if (instead != null) {
      instead.run();
    }
    return instead != null;
  }
}
