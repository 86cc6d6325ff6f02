package dev.reprise.cluster.control;

import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Submission;
import org.jspecify.annotations.Nullable;

/** What any request must satisfy, whatever the state of its pipeline. */
final class RequestRules {

  private static final long LONGEST_EPOCH_MILLIS = 86_400_000;

  private RequestRules() {}

  /** Why the request can't be met, or null. */
  static @Nullable String refusal(Request.OfPipeline request) {
    return switch (request) {
      case Request.Submit submit -> refusal(submit.submission(), submit.plan());
      case Request.AutoScale auto -> auto.scaling().flaw();
      case Request.Keep keep when keep.hold().fromMillis() > keep.hold().toMillis() ->
          "the range to hold ends before it starts";
      case Request.Purge purge when purge.fromMillis() > purge.toMillis() ->
          "the range to purge ends before it starts";
      default -> null;
    };
  }

  private static @Nullable String refusal(Submission submission, Plan plan) {
    String badName = Submission.refusalOfName(submission.name());
    if (badName != null) {
      return badName;
    } else if (submission.epochMillis() < 0 || submission.epochMillis() > LONGEST_EPOCH_MILLIS) {
      return "an epoch lasts from a millisecond to a day";
    } else if (submission.freshnessMillis() < 0
        || submission.freshnessMillis() > LONGEST_EPOCH_MILLIS) {
      return "the freshness is from a millisecond to a day";
    } else if (submission.retention().millis() < 1 || submission.retention().budgetBytes() < 1) {
      return "the retention and the capture budget must be above zero";
    }
    return plan.flaw();
  }
}
