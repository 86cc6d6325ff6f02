package dev.reprise.protocol.access;

import dev.reprise.protocol.Request;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Submission;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * What a caller must be allowed, for one request.
 *
 * @param pipeline a name, {@link #EVERY_PIPELINE}, or null if the right over any will do
 * @param action for the log and for a refusal. It holds no record, key or search term
 */
public record Need(Right right, @Nullable String pipeline, String action) {
  /** Only the empty prefix covers it. */
  public static final String EVERY_PIPELINE = "";

  /** A name such as {@code mine/../theirs} would lead out of its prefix. */
  public static Need over(String pipeline, Right right, String action) {
    return Submission.refusalOfName(pipeline) == null
        ? new Need(right, pipeline, action)
        : ofAdministrator(action + ", with a name that no pipeline can have");
  }

  public static Need ofAdministrator(String action) {
    return new Need(Right.ADMINISTER, EVERY_PIPELINE, action);
  }

  public static Need of(Request request) {
    return switch (request) {
      case Request.Overview _, Request.Pulse _, Request.Unrecognised _ ->
          new Need(Right.SEE_STATUS, null, "see the cluster");
      case Request.Drain it ->
          new Need(
              Right.OPERATE,
              EVERY_PIPELINE,
              (it.undo() ? "undo the drain of " : "drain ") + it.address());
      case Request.RaiseLevel it -> ofAdministrator("raise the feature level to " + it.level());
      case Request.OfPipeline it -> ofPipeline(it, it.pipeline());
    };
  }

  private static Need ofPipeline(Request.OfPipeline request, String name) {
    return switch (request) {
      case Request.Status _, Request.Await _, Request.Trend _ ->
          over(name, Right.SEE_STATUS, "see status");
      case Request.Switch it -> over(name, Right.OPERATE, it.stop() ? "stop" : "resume");
      case Request.Rescale it -> over(name, Right.OPERATE, "rescale to " + it.parallelism());
      case Request.AutoScale _ -> over(name, Right.OPERATE, "rescale by the load");
      case Request.Keep it ->
          over(
              name,
              Right.OPERATE,
              "hold %s until %s"
                  .formatted(
                      range(it.hold().fromMillis(), it.hold().toMillis()),
                      Instant.ofEpochMilli(it.hold().untilMillis())));
      case Request.Submit it -> over(name, Right.DEPLOY, "submit " + code(it.submission()));
      case Request.Upgrade it -> over(name, Right.DEPLOY, "upgrade to " + code(it.submission()));
      case Request.Cancel _ -> over(name, Right.DEPLOY, "cancel");
      case Request.Purge it ->
          over(name, Right.DEPLOY, "purge " + range(it.fromMillis(), it.toMillis()));
      case Request.Forget _ -> over(name, Right.DEPLOY, "free the name");
      case Request.Restore _ -> over(name, Right.ADMINISTER, "restore");
    };
  }

  private static String range(long fromMillis, long toMillis) {
    return Instant.ofEpochMilli(fromMillis) + " to " + Instant.ofEpochMilli(toMillis);
  }

  private static String code(Submission submission) {
    return "the code %.12s".formatted(Layout.hashOfCode(submission.code().name()));
  }

  /** Whether it goes in the log even if it is allowed. */
  public boolean fetchesOrChanges() {
    return pipeline != null && right != Right.SEE_STATUS && right != Right.READ_MANIFEST;
  }
}
