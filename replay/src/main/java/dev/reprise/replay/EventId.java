package dev.reprise.replay;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.replay.bundle.Contents;
import dev.reprise.replay.stored.Capture;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Plan;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names one line, record or timer for ever, as in {@code track.3.a1.e7.n912}: operator, task,
 * attempt, epoch, and how many events the task had handled earlier in the epoch.
 */
public record EventId(String operator, int task, long attempt, long epoch, long number) {
  private static final Pattern FORM =
      Pattern.compile("(.+)\\.(\\d{1,9})\\.a(\\d{1,18})\\.e(\\d{1,18})\\.n(\\d{1,18})");

  /** Null if the text is no event's id. */
  public static @Nullable EventId parse(String text) {
    Matcher parts = FORM.matcher(text.strip());
    return parts.matches()
        ? new EventId(
            parts.group(1),
            Integer.parseInt(parts.group(2)),
            Long.parseLong(parts.group(3)),
            Long.parseLong(parts.group(4)),
            Long.parseLong(parts.group(5)))
        : null;
  }

  public static EventId of(LogHeader log, long number) {
    return new EventId(log.operator(), log.task(), log.attempt(), log.epoch(), number);
  }

  public static EventId of(Capture capture, Plan.Task task, long number) {
    Epoch epoch = capture.epoch();
    return new EventId(
        task.operator().name(), task.index(), epoch.attempt(), epoch.number(), number);
  }

  /** The event that a bundle was fetched for. */
  public static EventId of(Contents.Focus focus) {
    EventId event = parse(focus.id());
    if (event != null) {
      return event;
    }
    OutputId output = OutputId.parse(focus.id());
    return new EventId(
        output.operator(), output.task(), output.attempt(), output.epoch(), focus.event());
  }

  @Override
  public String toString() {
    return operator + "." + task + ".a" + attempt + ".e" + epoch + ".n" + number;
  }
}
