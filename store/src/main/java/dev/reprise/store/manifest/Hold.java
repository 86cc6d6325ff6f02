package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the epochs that overlap a time range from expiring, until {@code untilMillis}.
 *
 * @param backup the id of the backup that is copying them, if that is what the hold is for. It then
 *     also keeps the state and the staged output of epochs that have no capture
 */
public record Hold(
    long fromMillis,
    long toMillis,
    long untilMillis,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String backup) {
  public Hold(long fromMillis, long toMillis, long untilMillis) {
    this(fromMillis, toMillis, untilMillis, null);
  }

  /**
   * One that covers no epoch. It keeps the last state of a pipeline that has ended, until that is
   * deleted on purpose.
   */
  public static Hold ofLastState(long untilMillis) {
    return new Hold(0, 0, untilMillis);
  }

  /** Whether either replaces the other. A backup has one hold, whatever its range. */
  public boolean sameRange(Hold other) {
    return Objects.equals(backup, other.backup)
        && (backup != null || (fromMillis == other.fromMillis && toMillis == other.toMillis));
  }

  public boolean covers(Epoch epoch, long nowMillis) {
    return nowMillis < untilMillis && epoch.overlaps(fromMillis, toMillis);
  }

  public boolean covers(Crash crash, long nowMillis) {
    return nowMillis < untilMillis
        && fromMillis <= crash.timeMillis()
        && crash.timeMillis() <= toMillis;
  }
}
