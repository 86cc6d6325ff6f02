package dev.reprise.runtime;

import dev.reprise.api.StateField;
import dev.reprise.connect.OutputUrl;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.Logic;
import dev.reprise.store.manifest.Submission;

/**
 * How long a pipeline's records may wait for company at each step: in their input, in a task's
 * outbox, and on a link. Output shows only at a commit, and a barrier takes along all that waits.
 * So the wait costs little freshness, and live input goes in batches as full as a backlog's.
 */
final class Linger {
  private static final int LINGERS_AN_EPOCH = 100;

  /** A source looks at a quiet input this often, so no idle partition is noticed any later. */
  private static final long LONGEST_NANOS = 100_000_000;

  private Linger() {}

  /** It is 0 where the wait would show before the commit: in rows sent at once, or on a clock. */
  static long nanos(Submission submission, Dataflow dataflow) {
    boolean shows =
        submission.outputs().values().stream().anyMatch(url -> OutputUrl.parse(url).atOnce())
            || dataflow.stages().stream().anyMatch(it -> hasClockTimers(it.logic()));
    long share = Math.min(submission.longestEpochMillis(), Integer.MAX_VALUE) * 1_000_000;
    return shows ? 0 : Math.min(share / LINGERS_AN_EPOCH, LONGEST_NANOS);
  }

  private static boolean hasClockTimers(Logic logic) {
    return logic instanceof Logic.Processed<?, ?, ?, ?> process
        && process.fields().stream()
            .anyMatch(field -> field instanceof StateField.OfTimers<?> it && it.onClock());
  }
}
