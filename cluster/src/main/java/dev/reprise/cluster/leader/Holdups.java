package dev.reprise.cluster.leader;

import dev.reprise.protocol.Member;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.store.manifest.Plan;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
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
        String held = plan.isSource(gauge.operator()) ? gauge.held() : null;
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

  /** What holds a source comes first, since it may also be why an operator waits. */
  private @Nullable String heldInput() {
    return gauges.stream()
        .sorted(Comparator.comparing(it -> !plan.isSource(it.operator())))
        .map(OperatorGauge::held)
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
