package dev.reprise.replay.bundle;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a bundle holds. Whatever lies outside it is not in the bundle, which is not to say that it
 * was absent in production.
 *
 * @param task the index of the task, in the last epoch if a key moved between tasks
 * @param key as JSON, if the bundle has only this key's events and state
 * @param events how many the bundle has
 * @param output the one that the bundle was fetched for
 * @param crash what the only event threw, in an epoch that never committed
 * @param chain set if the bundle is made of others, and then the operator is that of its output
 * @param edits how events or their data were changed after production, whose code then gave the
 *     outputs and states again
 */
public record Contents(
    String pipeline,
    String operator,
    int task,
    long firstEpoch,
    long lastEpoch,
    @Nullable String key,
    Cut cut,
    long events,
    @Nullable Focus output,
    @Nullable Thrown crash,
    @Nullable Chain chain,
    @Nullable String edits) {

  /** One operator's events, as production recorded them. */
  public Contents(
      String pipeline,
      String operator,
      int task,
      long firstEpoch,
      long lastEpoch,
      @Nullable String key,
      Cut cut,
      long events,
      @Nullable Focus output,
      @Nullable Thrown crash) {
    this(
        pipeline,
        operator,
        task,
        firstEpoch,
        lastEpoch,
        key,
        cut,
        events,
        output,
        crash,
        null,
        null);
  }

  /**
   * A bundle of several operators.
   *
   * @param operators each comes after those that feed it
   * @param limits where the chain stops short, and why
   * @param omitted how many events the chain lacks in its epochs, of each operator that can send
   *     into it and that it lacks any of. Null if that was not counted, as up to release 0.4.0
   * @param depth null up to release 0.6.0
   */
  public record Chain(
      List<String> operators,
      List<String> limits,
      @Nullable Map<String, Long> omitted,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Depth depth) {
    /** In {@link #omitted}, stands for events that were not counted. */
    public static final long UNCOUNTED = Integer.MAX_VALUE;

    /** Whether its keys' state crosses events that it lacks, as in a trace or in release 0.7.0. */
    public boolean skipsEvents() {
      return depth != null && depth.skips;
    }

    /**
     * The limit of a wide chain that lacks an operator's whole tasks. Replay looks for its words.
     */
    public static String onlyProductionsKeys(String operator) {
      return "Across a rescale, an upgrade or a gap, the chain has only the keys that %s had in production, so it can't judge a fix that sends it another."
          .formatted(operator);
    }

    /** The limit of a chain in which a barrier passed records. Replay looks for its words. */
    public static String heldRecords(String operator) {
      return "%s held records over an epoch's end, so the chain can't judge a fix that sends it other records. `reprise try` can."
          .formatted(operator);
    }

    /** The limit of a chain that could not take all dropped lines. */
    public static String lacksDroppedLines(String source, String operator) {
      return "The chain lacks some of the lines of %s that sent %s nothing, so it can't judge code that may let them through. Fetch it with --wide, or judge that code with try."
          .formatted(source, operator);
    }

    /** The same limit for a keyed sender. */
    public static String lacksSilentKeys(String sender, String operator) {
      return "The chain lacks the other keys of %s whose events sent %s nothing, so it can't judge code that may make them send. Fetch it with --wide, or judge that code with try."
          .formatted(sender, operator);
    }
  }

  /**
   * How a chain went back from its event.
   *
   * @param firstCapture the oldest epoch that it could have had
   * @param skips as {@link Chain#skipsEvents}
   * @param partial whether it chose by itself how far to go back, and did not take in all of its
   *     operators' epochs since the pipeline began
   * @param needed by an event's id, the earlier events of its operator without which production's
   *     code gives other outputs, for those events of which that is known
   * @param untried those of them for which it cost too much to leave each earlier event out
   */
  public record Depth(
      long firstCapture,
      boolean skips,
      boolean partial,
      Map<String, List<String>> needed,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) @Nullable List<String> untried) {}

  /** Which events of the task or key the bundle has. */
  public enum Cut {
    WHOLE_EPOCHS,
    SOME_EVENTS
  }

  /** An output's id, and the event of the last epoch that gave it. */
  public record Focus(String id, long event) {}

  /** An exception's class and message. */
  public record Thrown(String type, @Nullable String message) {
    @Override
    public String toString() {
      return message == null ? type : type + ": " + message;
    }
  }

  public static Contents ofTask(
      String pipeline, Plan.Task task, long firstEpoch, long lastEpoch, long events) {
    return new Contents(
        pipeline,
        task.operator().name(),
        task.index(),
        firstEpoch,
        lastEpoch,
        null,
        Cut.WHOLE_EPOCHS,
        events,
        null,
        null);
  }

  /** Part of the same epochs. */
  public Contents part(@Nullable String onlyKey, Cut newCut, long eventsLeft) {
    return new Contents(
        pipeline,
        operator,
        task,
        firstEpoch,
        lastEpoch,
        onlyKey,
        newCut,
        eventsLeft,
        output,
        crash,
        chain,
        edits);
  }

  public Contents fetchedFor(@Nullable Focus focus) {
    return new Contents(
        pipeline,
        operator,
        task,
        firstEpoch,
        lastEpoch,
        key,
        cut,
        events,
        focus,
        crash,
        chain,
        edits);
  }

  public Contents edited(@Nullable String how) {
    return new Contents(
        pipeline,
        operator,
        task,
        firstEpoch,
        lastEpoch,
        key,
        cut,
        events,
        output,
        crash,
        chain,
        how);
  }

  /** Whether the bundle has all that a task consumed, and so can check its watermarks. */
  public boolean wholeTask() {
    return key == null && cut == Cut.WHOLE_EPOCHS;
  }

  public String scope() {
    String subject =
        chain != null
            ? String.join(", ", chain.operators)
            : key == null ? operator + "[" + task + "]" : "key " + key + " of " + operator;
    String epochs =
        firstEpoch == lastEpoch ? "epoch " + lastEpoch : "epochs " + firstEpoch + ".." + lastEpoch;
    String scope =
        subject + " in " + pipeline + ", " + epochs + (edits == null ? "" : " (" + edits + ")");
    if (crash != null) {
      return "the crash of " + scope + ", which never committed";
    }
    return cut == Cut.WHOLE_EPOCHS ? scope : Plurals.of(events, "event") + " of " + scope;
  }
}
