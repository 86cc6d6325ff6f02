package dev.reprise.cluster.control;

import dev.reprise.protocol.Checkup;
import dev.reprise.protocol.Context;
import dev.reprise.protocol.ControlMessage.Condition;
import org.jspecify.annotations.Nullable;

/** This node's side of {@link NodeHealth}: it takes the checkups that the controller asks for. */
final class CheckupTaker {
  private final Context context;
  private final Runnable finished;
  private long round;
  private @Nullable Checkup checkup;
  private boolean examining;

  CheckupTaker(Context context, Runnable finished) {
    this.context = context;
    this.finished = finished;
  }

  Condition condition() {
    return new Condition(context.troubled(), round, checkup);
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
