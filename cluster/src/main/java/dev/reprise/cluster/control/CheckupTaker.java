package dev.reprise.cluster.control;

import dev.reprise.protocol.Checkup;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage.Condition;
import dev.reprise.runtime.ProcessorWatch;
import org.jspecify.annotations.Nullable;

/**
 * This node's side of {@link NodeHealth}: it watches its processors, and takes the checkups that
 * the controller asks for.
 */
final class CheckupTaker {
  private final Context context;
  private final Runnable finished;
  private long round;
  private @Nullable Checkup checkup;
  private boolean examining;
  private ProcessorWatch.@Nullable Reading processor;
  private boolean looking;

  CheckupTaker(Context context, Runnable finished) {
    this.context = context;
    this.finished = finished;
  }

  Condition condition() {
    return new Condition(context.troubled(), round, checkup, processor);
  }

  void tick() {
    if (!looking) {
      looking = true;
      context.env.watchProcessor(reading -> {
        looking = false;
        processor = reading;
        if (reading != null && Ailment.starves(reading, context.patience)) {
          finished.run();
        }
      });
    }
  }

  void examine(long asked) {
    if (asked == 0) {
      checkup = null;
    } else if (asked != round && !examining) {
      round = asked;
      checkup = null;
      examining = true;
      context.env.examine(
          result -> {
            examining = false;
            checkup = result;
            finished.run();
          },
          () -> examining = false);
    }
  }
}
