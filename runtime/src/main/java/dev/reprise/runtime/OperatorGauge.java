package dev.reprise.runtime;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.reprise.effects.UserMetrics;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How some tasks of one operator have been doing for the last few seconds.
 *
 * @param events the records and timers that they have handled in this attempt
 * @param busy how many of them were working or waiting for a core, on average
 * @param backPressured how many were waiting for a consumer to take their output, on average
 * @param busiest the share of its time that {@code busiestTask} was busy
 * @param watermark the lowest that they have emitted, which is {@code slowestTask}'s
 * @param stuckMillis the longest that one of them has been busy without finishing a batch
 * @param behind whether a source has a backlog
 * @param idle whether the input of all is idle. Otherwise, the watermark leaves out those whose is
 * @param held what in a source's input keeps the records after it from being read
 * @param live whether it is a source whose input arrives as time passes
 * @param remakes how often in this attempt they have started a call again, to make a record that a
 *     step may have changed
 * @param limited whether it is a source whose {@code rate} keeps records of an unbounded input
 *     waiting. Unlike one that is {@code behind}, it has time to spare
 * @param metrics what their code has given the pipeline's own counters and gauges
 * @param hotKey the key that has a large share of the records of {@code busiestTask}, if that is
 *     saturated
 */
public record OperatorGauge(
    String operator,
    int tasks,
    long events,
    double eventsPerSecond,
    double busy,
    double backPressured,
    double busiest,
    int busiestTask,
    long watermark,
    int slowestTask,
    long stuckMillis,
    boolean behind,
    boolean idle,
    @Nullable String held,
    boolean live,
    long remakes,
    boolean limited,
    UserMetrics.Values metrics,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable HotKey hotKey) {
  /** {@code json} is null if the key is too long to show, or if the reader may not see records. */
  public record HotKey(@Nullable String json, double share) {}

  /** A task that is busy for more of its time than this has work waiting. */
  private static final double SATURATED = 0.9;

  /** One that no rate limits. */
  public OperatorGauge(
      String operator,
      int tasks,
      long events,
      double eventsPerSecond,
      double busy,
      double backPressured,
      double busiest,
      int busiestTask,
      long watermark,
      int slowestTask,
      long stuckMillis,
      boolean behind,
      boolean idle,
      @Nullable String held,
      boolean live) {
    this(
        operator,
        tasks,
        events,
        eventsPerSecond,
        busy,
        backPressured,
        busiest,
        busiestTask,
        watermark,
        slowestTask,
        stuckMillis,
        behind,
        idle,
        held,
        live,
        0,
        false,
        UserMetrics.Values.NONE,
        null);
  }

  OperatorGauge with(boolean byRate, UserMetrics.Values own, @Nullable HotKey hot) {
    return new OperatorGauge(
        operator,
        tasks,
        events,
        eventsPerSecond,
        busy,
        backPressured,
        busiest,
        busiestTask,
        watermark,
        slowestTask,
        stuckMillis,
        behind,
        idle,
        held,
        live,
        remakes,
        byRate,
        own,
        hot);
  }

  /** For a caller who may not read records. */
  public OperatorGauge withoutKey() {
    return hotKey == null ? this : with(limited, metrics, new HotKey(null, hotKey.share()));
  }

  /** Whether its busiest task has work waiting. */
  @JsonIgnore
  public boolean isSaturated() {
    return busiest > SATURATED;
  }

  public boolean hasBacklog() {
    return behind || limited;
  }

  /** Whether a {@code held} tells only of the past, and so may last while all is well. */
  public static boolean isNotice(String held) {
    return held.startsWith("the input went on");
  }

  static @Nullable String graver(@Nullable String held, @Nullable String other) {
    return held == null || (other != null && isNotice(held) && !isNotice(other)) ? other : held;
  }

  /** One gauge for each operator, in the order that they first appear. */
  public static List<OperatorGauge> byOperator(Stream<OperatorGauge> gauges) {
    Map<String, OperatorGauge> merged = new LinkedHashMap<>();
    gauges.forEach(gauge -> merged.merge(gauge.operator, gauge, OperatorGauge::plus));
    return List.copyOf(merged.values());
  }

  private OperatorGauge plus(OperatorGauge other) {
    OperatorGauge hotter = other.busiest > busiest ? other : this;
    boolean lower = other.watermark < watermark;
    OperatorGauge slower = (idle != other.idle ? idle : lower != idle) ? other : this;
    return new OperatorGauge(
        operator,
        tasks + other.tasks,
        events + other.events,
        eventsPerSecond + other.eventsPerSecond,
        busy + other.busy,
        backPressured + other.backPressured,
        hotter.busiest,
        hotter.busiestTask,
        slower.watermark,
        slower.slowestTask,
        Math.max(stuckMillis, other.stuckMillis),
        behind || other.behind,
        idle && other.idle,
        graver(held, other.held),
        live || other.live,
        remakes + other.remakes,
        limited || other.limited,
        metrics.plus(other.metrics),
        hotter.hotKey);
  }
}
