package dev.reprise.console;

import dev.reprise.protocol.PipelineStatus;
import dev.reprise.protocol.PipelineStatus.TaskLoad;
import dev.reprise.runtime.OperatorGauge;
import dev.reprise.runtime.OperatorGauge.HotKey;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The task that holds back a pipeline which is behind.
 *
 * @param tasks all of its operator's, or none if they have yet to be measured
 */
public record Bottleneck(OperatorGauge gauge, List<TaskLoad> tasks) {
  /** Null if the pipeline keeps up, or if all its tasks have time to spare. */
  public static @Nullable Bottleneck of(PipelineStatus status) {
    if (status.behind() == null) {
      return null;
    }
    Map<String, List<TaskLoad>> loads = status.behind().loads();
    return status.operators().stream()
        .filter(OperatorGauge::isSaturated)
        .reduce((first, later) -> first.busiest() > later.busiest() ? first : later)
        .map(it -> new Bottleneck(it, loads.getOrDefault(it.operator(), List.of())))
        .orElse(null);
  }

  /** The inputs whose own {@code rate} holds back a pipeline which is behind, in words. */
  public static List<String> ratesOf(PipelineStatus status) {
    return status.operators().stream()
        .filter(it -> status.behind() != null && it.limited())
        .map(it -> "the input %s is read no faster than its rate= allows".formatted(it.operator()))
        .toList();
  }

  /** The key comes last, so that nothing in it can pass for the rest. */
  public String inWords() {
    int task = gauge.busiestTask();
    HotKey hot = gauge.hotKey();
    return "%s[%s]%s is busy %s of the time%s"
        .formatted(
            gauge.operator(),
            task,
            task < tasks.size() ? " on " + tasks.get(task).node() : "",
            QuantityText.percent(gauge.busiest()),
            hot == null
                ? ""
                : ", and about %s of its records have %s"
                    .formatted(
                        QuantityText.percent(hot.share()),
                        hot.json() == null ? "one key" : "the key " + hot.json()));
  }
}
