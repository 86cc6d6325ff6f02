package dev.reprise.incident.search;

import dev.reprise.replay.OutputId;
import dev.reprise.replay.stored.CommittedOutput;
import dev.reprise.store.BackgroundRead;
import dev.reprise.store.manifest.Encoding;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Whole lines of one task's output, to be searched.
 *
 * @param encoding null for JSON
 * @param ids names a line by its index here. It is asked only if one matches
 */
record OutputPart(
    String operator,
    String output,
    @Nullable Encoding encoding,
    CommittedOutput.Source bytes,
    BackgroundRead.Read<LongFunction<String>> ids) {
  /** Why some of a gap's lines can't be searched. */
  static final String OUT_OF_REACH =
      "as a gap's output can be read only while it is in JSON files where it was published";

  static OutputPart of(Epoch epoch, Plan plan, CommittedOutput.Lines lines) {
    Plan.Task task = plan.tasks(lines.operator()).get(lines.task());
    Plan.Port port = task.operator().ports().get(plan.routes(task).get(lines.route()).port());
    var first =
        new OutputId(
            lines.operator(),
            lines.task(),
            epoch.attempt(),
            epoch.number(),
            lines.route(),
            lines.firstLine());
    return new OutputPart(
        lines.operator(), lines.output(), port.encoding(), lines.bytes(), () -> counting(first));
  }

  /** The ids of consecutive lines. */
  static LongFunction<String> counting(OutputId first) {
    return index ->
        new OutputId(
                first.operator(),
                first.task(),
                first.attempt(),
                first.epoch(),
                first.route(),
                first.line() + index)
            .toString();
  }
}
