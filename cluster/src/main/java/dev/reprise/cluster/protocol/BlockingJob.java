package dev.reprise.cluster.protocol;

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

  private final Context context;
  private final String purpose;
  private final Runnable wake;
  private boolean running;
  private boolean resting;
  private long begunAt;
  private int failures;
  private @Nullable Exception failure;

  /** {@code wake} runs whenever a piece ends or the job becomes idle. */
  public BlockingJob(Context context, String purpose, Runnable wake) {
    this.context = context;
    this.purpose = purpose;
    this.wake = wake;
  }

  public boolean running() {
    return running;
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
    long millis = context.now() - begunAt;
    return running && millis > SLOW_MILLIS
        ? "has been trying to %s for %d s".formatted(purpose, millis / 1_000)
        : null;
  }

  public <T> void run(Environment.Work<T> work, Consumer<T> done) {
    running = true;
    begunAt = context.now();
    context.env.io(
        work,
        result -> {
          running = false;
          failures = 0;
          failure = null;
          done.accept(result);
          wake.run();
        },
        thrown -> {
          running = false;
          resting = true;
          failure = thrown;
          context.trouble();
          if (thrown instanceof RuntimeException) {
            LOG.error("A leader can't {}", purpose, thrown);
          } else if (failures == 0) {
            LOG.warn("A leader can't {}, and will keep trying: {}", purpose, thrown.toString());
          }
          context.env.schedule(
              Context.backOff(25, failures++, 1_000),
              () -> {
                resting = false;
                wake.run();
              });
          wake.run();
        });
  }
}
