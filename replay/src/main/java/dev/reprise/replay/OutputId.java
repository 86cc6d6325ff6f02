package dev.reprise.replay;

import dev.reprise.replay.stored.Capture;
import dev.reprise.store.manifest.Layout;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.StagedPart;
import java.io.IOException;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names one output for ever, as in {@code estimate.3.a1.e7.r0.18204}: operator, task, attempt,
 * epoch, route, and how many outputs the task had sent on that route earlier in the epoch.
 */
public record OutputId(String operator, int task, long attempt, long epoch, int route, long line) {
  private static final Pattern FORM =
      Pattern.compile(
          "(.+)\\.(\\d{1,9})\\.a(\\d{1,18})\\.e(\\d{1,18})\\.r(\\d{1,9})\\.(\\d{1,18})(?:-([0-9a-f]{16}))?");

  public static OutputId parse(String text) {
    Matcher parts = FORM.matcher(text.strip());
    if (EventId.parse(text) != null) {
      throw new IllegalArgumentException(
          text + " is an event and not an output; fetch it with --chain");
    }
    if (!parts.matches()) {
      throw new IllegalArgumentException(
          "'%s' is not an output id; `reprise find` gives ids such as estimate.3.a1.e7.r0.18204"
              .formatted(text));
    }
    return new OutputId(
        parts.group(1),
        Integer.parseInt(parts.group(2)),
        Long.parseLong(parts.group(3)),
        Long.parseLong(parts.group(4)),
        Integer.parseInt(parts.group(5)),
        Long.parseLong(parts.group(6)));
  }

  /** The attempt's token, if the text is an id as a client of {@code sendTo} got it with one. */
  public static @Nullable String tokenIn(String text) {
    Matcher parts = FORM.matcher(text.strip());
    return parts.matches() ? parts.group(7) : null;
  }

  /** The task that wrote this output, or a refusal if the capture has no such output. */
  public Plan.Task task(Capture capture, String pipeline) throws IOException {
    List<Plan.Task> tasks = capture.plan().tasks(operator);
    if (task >= tasks.size()
        || line
            >= capture.staged(tasks.get(task), route).stream().mapToLong(StagedPart::lines).sum()) {
      throw new IllegalArgumentException(pipeline + " has no output " + this);
    }
    return tasks.get(task);
  }

  @Override
  public String toString() {
    return Layout.outputIds(operator, task, attempt, epoch, route) + line;
  }
}
