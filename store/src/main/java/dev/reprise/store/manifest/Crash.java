package dev.reprise.store.manifest;

import dev.reprise.store.StoredObject;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A task's failure, in an epoch that its attempt never committed.
 *
 * @param event the record or timer being handled, if the pipeline's code or input is at fault
 * @param evidence replays to the exception
 */
public record Crash(
    long attempt,
    long epoch,
    long timeMillis,
    String operator,
    int task,
    String exception,
    @Nullable String event,
    @Nullable StoredObject evidence) {
  boolean repeats(Crash other) {
    return epoch == other.epoch
        && operator.equals(other.operator)
        && exception.equals(other.exception)
        && Objects.equals(event, other.event);
  }
}
