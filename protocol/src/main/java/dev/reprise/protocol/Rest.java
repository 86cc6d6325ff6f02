package dev.reprise.protocol;

import dev.reprise.store.manifest.Fence;

/**
 * What the last leader of an ended pipeline leaves with the controller, so that it needs no leader
 * until something of it is due to expire, or a client asks for more than its status.
 *
 * @param untilMillis the time of day at which it needs a leader again
 */
public record Rest(Fence fence, long untilMillis, PipelineStatus status) {
  /** A write that timed out may land this long after, and must then be swept. */
  public static final long LATE_WRITE_MILLIS = 3_600_000;
}
