package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.store.StoredObject;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task's failure, in an epoch that its attempt never committed.
 *
 * @param event the record or timer being handled, if the pipeline's code or input is at fault
 * @param evidence replays to the exception
 * @param ahead where the event lies, until a commit passes it; always null below feature level 6
 * @param firstMillis the time of the first crash of its loop, which the manifest may have dropped;
 *     likewise null below that level
 */
public record Crash(
    long attempt,
    long epoch,
    long timeMillis,
    String operator,
    int task,
    String exception,
    @Nullable String event,
    @Nullable StoredObject evidence,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable EventAhead ahead,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long firstMillis) {
  /** One whose event has no known place. */
  public Crash(
      long attempt,
      long epoch,
      long timeMillis,
      String operator,
      int task,
      String exception,
      @Nullable String event,
      @Nullable StoredObject evidence) {
    this(attempt, epoch, timeMillis, operator, task, exception, event, evidence, null, null);
  }

  /** Whether the pipeline has got past it. Later attempts may commit epochs short of its event. */
  public boolean isOver(long lastEpoch) {
    return epoch <= lastEpoch && ahead == null;
  }

  public Crash withoutRecords() {
    return new Crash(
        attempt,
        epoch,
        timeMillis,
        operator,
        task,
        QuotedRecords.classOf(exception),
        null,
        evidence,
        ahead,
        firstMillis);
  }

  Crash with(@Nullable EventAhead nowAhead) {
    return new Crash(
        attempt,
        epoch,
        timeMillis,
        operator,
        task,
        exception,
        event,
        evidence,
        nowAhead,
        firstMillis);
  }

  /** When its loop began. */
  public long stuckSince() {
    return Objects.requireNonNullElse(firstMillis, timeMillis);
  }

  /** The same, as one of a loop that began then. */
  public Crash inLoopSince(long millis) {
    return new Crash(
        attempt, epoch, timeMillis, operator, task, exception, event, evidence, ahead, millis);
  }

  boolean repeats(Crash other) {
    return epoch == other.epoch
        && operator.equals(other.operator)
        && exception.equals(other.exception)
        && Objects.equals(event, other.event);
  }
}
