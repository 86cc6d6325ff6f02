package dev.reprise.runtime;

import dev.reprise.api.internal.Scripted;
import dev.reprise.connect.OutputUrl;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.store.manifest.Submission;

/**
 * How long a pipeline's records may wait for company at each step: in their input, in a task's
 * outbox, and on a link. Output shows only at a commit, and a barrier takes along all that waits.
 * So the wait costs little freshness, and live input goes in batches as full as a backlog's.
 */
final class Linger {
  /** So many fit in an epoch, and in the lifetime of a script's state. */
  private static final int LINGERS_A_SPAN = 100;

  /** A source looks at a quiet input this often, so no idle partition is noticed any later. */
  private static final long LONGEST_NANOS = 100_000_000;

  private Linger() {}

  /** It is 0 where the wait would show before the commit: in rows sent at once, or on a clock. */
  static long nanos(Submission submission, Dataflow dataflow) {
    if (submission.outputs().values().stream().anyMatch(url -> OutputUrl.parse(url).atOnce())) {
      return 0;
    }
    long spanMillis =
        dataflow.clockTimers().stream()
            .mapToLong(
                it -> it.equals(Scripted.EXPIRY_TIMERS) ? dataflow.shortestLifetimeMillis() : 0)
            .reduce(submission.longestEpochMillis(), Math::min);
    return Math.min(
        Math.min(spanMillis, Integer.MAX_VALUE) * 1_000_000 / LINGERS_A_SPAN, LONGEST_NANOS);
  }

  /** Whether it has a script's operator whose state has a lifetime. */
  static boolean stateExpires(Dataflow dataflow) {
    return dataflow.clockTimers().contains(Scripted.EXPIRY_TIMERS);
  }
}
