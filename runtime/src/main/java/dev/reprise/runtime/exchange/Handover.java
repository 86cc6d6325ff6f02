package dev.reprise.runtime.exchange;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.connect.source.SourceIntake;
import dev.reprise.effects.UserMetrics;
import dev.reprise.engine.task.IdleWatermark;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * All that a task which moves knows beyond its snapshot. With it, the task's neighbours and its
 * logs go on as if it had only paused. It is never stored, since a restart begins all tasks afresh.
 *
 * @param barrier the one at which it left
 * @param readingPosition the highest that it has had, which its timers' results take
 * @param clock null below feature level 8
 * @param outlets in the order of its routes
 * @param keyed null for a source
 * @param source null for a keyed task
 */
public record Handover(
    Barrier barrier,
    long watermark,
    long emittedWatermark,
    long readingPosition,
    Tally tally,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Clock clock,
    List<Outlet.Said> outlets,
    @Nullable OfKeyed keyed,
    @Nullable OfSource source) {
  /** What it has counted in the attempt, for its gauge. */
  public record Tally(long events, long remakes, UserMetrics.Values own) {}

  /**
   * Its clocks, neither of which may fall.
   *
   * @param stoppedMillis how far the one that leaves out stops was behind at {@code millis}
   */
  public record Clock(long millis, long stoppedMillis) {}

  /** What a keyed task has heard, and whether it stamps its results. */
  public record OfKeyed(Inbox.Heard heard, boolean stamping) {}

  /**
   * How a source's partitions stand in time.
   *
   * @param barriersWanted how many of the next barriers it is to ask for
   * @param inputs what its last barrier told it, or null if it must open from that one's commit
   * @param unheld whether nothing holds event time back for it, so that all sources wait for it
   */
  public record OfSource(
      SourceIntake.Unsaved partitions,
      long lastWatermark,
      IdleWatermark.Remembered onceIdle,
      int barriersWanted,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Map<String, InputProgress> inputs,
      @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean unheld) {}
}
