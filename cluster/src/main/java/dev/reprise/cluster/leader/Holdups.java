package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts into words what a running attempt is waiting for, from its operators' gauges. */
record Holdups(Plan plan, List<OperatorGauge> gauges) {
  private static final double SATURATED = 0.95;
  private static final long STUCK_MILLIS = 5_000;
  private static final long OVERDUE_MILLIS = 2_000;

  /**
   * The one that matters most, or null.
   *
   * @param late the nodes that have yet to end {@code epoch}
   * @param overdueMillis for how long the barrier after that epoch's has been due
   */
  @Nullable String first(long epoch, List<Member> late, long overdueMillis) {
    for (OperatorGauge gauge : gauges) {
      if (gauge.stuckMillis() > STUCK_MILLIS) {
        String held =
            plan.isSource(gauge.operator())
                ? said(Stream.of(gauge))
                    .filter(it -> !OperatorGauge.isNotice(it))
                    .findAny()
                    .orElse(null)
                : null;
        return "%s has been on one batch for %d s: %s"
            .formatted(
                gauge.operator(),
                gauge.stuckMillis() / 1_000,
                Objects.requireNonNullElse(
                    held, "its code may loop or block, or wait for the store"));
      }
    }
    return !late.isEmpty() && overdueMillis > OVERDUE_MILLIS
        ? "epoch " + epoch + " is waiting for " + overloaded() + late
        : heldInput();
  }

  private String overloaded() {
    return gauges.stream()
        .filter(it -> it.busiest() >= SATURATED)
        .findFirst()
        .map(it -> it.operator() + ", which is overloaded, on ")
        .orElse("");
  }

  /**
   * What holds a source comes first, since it may also be why an operator waits. Every source is
   * named, as what one says may last for long.
   */
  private @Nullable String heldInput() {
    List<String> ofSources = holdups(true).distinct().toList();
    return ofSources.isEmpty()
        ? holdups(false).findFirst().orElse(null)
        : String.join("; also ", ofSources);
  }

  private Stream<String> holdups(boolean ofSources) {
    return said(gauges.stream().filter(it -> plan.isSource(it.operator()) == ofSources))
        .filter(it -> !OperatorGauge.isNotice(it));
  }

  /** What an input tells of its past, which matters less than any other problem. */
  static @Nullable String notice(List<OperatorGauge> gauges) {
    return said(gauges.stream()).filter(OperatorGauge::isNotice).findFirst().orElse(null);
  }

  private static Stream<String> said(Stream<OperatorGauge> gauges) {
    return gauges.flatMap(it -> Stream.ofNullable(it.held()));
  }
}
