package dev.reprise.store.manifest;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;

/**
 * What most readers want to know of a task's runs. Only the count is exact.
 *
 * @param firstKeyGroup no run has a lower
 * @param lastKeyGroup nor a higher
 * @param held false if none is of held records
 */
record RunsOutline(
    int count,
    int firstKeyGroup,
    int lastKeyGroup,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean held) {

  /** It does not read an {@link UnreadRuns}. */
  static RunsOutline of(List<Run> runs) {
    return runs instanceof UnreadRuns unread
        ? unread.outline
        : new RunsOutline(
            runs.size(),
            runs.stream().mapToInt(Run::firstKeyGroup).min().orElse(Integer.MAX_VALUE),
            runs.stream().mapToInt(Run::lastKeyGroup).max().orElse(-1),
            runs.stream().anyMatch(Run::held));
  }

  /** These runs, and so many of some others. */
  RunsOutline plus(int more, RunsOutline others) {
    return new RunsOutline(
        count + more,
        Math.min(firstKeyGroup, others.firstKeyGroup),
        Math.max(lastKeyGroup, others.lastKeyGroup),
        held || others.held);
  }
}
