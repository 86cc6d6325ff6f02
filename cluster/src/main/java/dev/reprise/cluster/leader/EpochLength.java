package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Submission;
import java.util.List;

/**
 * Ends an epoch early once it holds enough work, for a pipeline that was given no length.
 *
 * <p>After a failure the open epoch runs again with only the spare capacity to catch up, so what
 * must be bounded is the time that it would take its busiest node, and not the time that it took.
 */
final class EpochLength {
  static final long WORK_MILLIS = 2_000;

  /** A pipeline with a backlog has no freshness to lose, and gets out of it sooner with these. */
  static final long BACKLOG_WORK_MILLIS = 15_000;

  /** A live input's backlog may be brief, so its first epochs are shorter, and grow with it. */
  private static final long FIRST_BACKLOG_WORK_MILLIS = 5_000;

  /** Each retained epoch costs every reader of the manifest, so a retention has about this many. */
  private static final int STEADY_EPOCHS = 25_920;

  /** That many more may be spent on a busy spell, and are saved up again in quiet ones. */
  private static final int SPARE_EPOCHS = 8_640;

  /** The few epochs that may wait for a sink must last through its outage. */
  private static final int MOST_UNPUBLISHED = 2;

  private double workMillis;
  private boolean backlog;
  private boolean live;

  /** The work of the epochs in a row that have ended with a backlog. */
  private double backlogMillis;

  private long countedEpoch = -1;
  private long shortestMillis;

  /** The share of its time for which a node's part of the pipeline has been held up by work. */
  static double load(Member node, List<OperatorGauge> gauges) {
    double ofCores = gauges.stream().mapToDouble(OperatorGauge::busy).sum() / node.cores();
    return Math.min(
        1, gauges.stream().mapToDouble(OperatorGauge::busiest).reduce(ofCores, Math::max));
  }

  void worked(double millis, List<OperatorGauge> gauges) {
    workMillis += millis;
    backlog = gauges.stream().anyMatch(OperatorGauge::behind);
    live = gauges.stream().anyMatch(gauge -> gauge.behind() && gauge.live());
  }

  void epochEnded() {
    backlogMillis = backlog ? backlogMillis + workMillis : 0;
    workMillis = 0;
  }

  private double enoughWork() {
    if (!backlog) {
      return WORK_MILLIS;
    }
    return live
        ? Math.clamp(backlogMillis, FIRST_BACKLOG_WORK_MILLIS, BACKLOG_WORK_MILLIS)
        : BACKLOG_WORK_MILLIS;
  }

  /** Whether the open epoch, which has lasted for {@code millis}, is to end now. */
  boolean enough(History history, long millis) {
    Submission submission = history.version().submission();
    if (submission.epochMillis() != Submission.BY_WORK
        || workMillis < enoughWork()
        || history.lastEpoch() - history.published() > MOST_UNPUBLISHED) {
      return false;
    }
    if (countedEpoch != history.lastEpoch()) {
      countedEpoch = history.lastEpoch();
      shortestMillis = shortest(history.epochs(), submission.retention().millis());
    }
    return millis >= shortestMillis;
  }

  /** A leaky bucket, filled from the manifest so that a new leader finds the same. */
  static long shortest(List<Epoch> retained, long retentionMillis) {
    double steadyMillis = (double) retentionMillis / STEADY_EPOCHS;
    double spent = 0;
    long last = 0;
    for (Epoch epoch : retained) {
      spent = Math.max(0, spent - Math.max(0, epoch.commitMillis() - last) / steadyMillis) + 1;
      last = epoch.commitMillis();
    }
    return spent < SPARE_EPOCHS ? 0 : Math.round(steadyMillis);
  }
}
