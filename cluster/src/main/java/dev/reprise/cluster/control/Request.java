package dev.reprise.cluster.control;

import dev.reprise.store.manifest.Hold;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;

/**
 * What a client asks, in a {@link Message.Ask} to the controller. Repeating one is always safe: do
 * so from the controller on if the connection closes or no {@link Reply} comes in a few seconds.
 */
public sealed interface Request {
  /** Answered with {@link Reply.Cluster}. */
  record Overview() implements Request {}

  /** Redirected to the node, which answers with {@link Reply.Drained} once it has no work left. */
  record Drain(String address, boolean undo) implements Request {}

  /** Redirected to the pipeline's leader, which answers with {@link Reply.Done} once it holds. */
  sealed interface OfPipeline extends Request {
    String pipeline();
  }

  /**
   * Starts a pipeline whose jar is in the store.
   *
   * @param id random, and the same each time that this request is repeated
   */
  record Submit(String id, Submission submission, Plan plan) implements OfPipeline {
    @Override
    public String pipeline() {
      return submission.name();
    }
  }

  record Status(String pipeline) implements OfPipeline {}

  /** Done as soon as the pipeline has finished or been cancelled, with all its output published. */
  record Await(String pipeline) implements OfPipeline {}

  record Cancel(String pipeline) implements OfPipeline {}

  /** Done once an attempt has started at the new parallelism. */
  record Rescale(String pipeline, int parallelism) implements OfPipeline {}

  /** Replaces any hold on the same range, so one that has already ended releases it. */
  record Keep(String pipeline, Hold hold) implements OfPipeline {}

  /** Expires the epochs that overlap the range; done once their objects are deleted. */
  record Purge(String pipeline, long fromMillis, long toMillis) implements OfPipeline {}
}
