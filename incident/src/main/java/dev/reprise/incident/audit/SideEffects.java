package dev.reprise.incident.audit;

import dev.reprise.effects.Confined;
import dev.reprise.replay.CannotVerify;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lays a refused call to the task that an audit's thread is replaying, so that others go on. */
public final class SideEffects {
  private static final ScopedValue<List<CannotVerify>> OF_TASK = ScopedValue.newInstance();

  /** One task's replay. */
  interface Replaying<T extends @Nullable Object> {
    T run() throws IOException, CannotVerify;
  }

  private SideEffects() {}

  /** Returns false if this thread is replaying no task, as one that the code has started is not. */
  public static boolean note(CannotVerify refusal) {
    return OF_TASK.isBound() && OF_TASK.get().add(refusal);
  }

  /** Throws the first refusal, whatever the code did after it. */
  static <T extends @Nullable Object> T without(Replaying<T> replay) throws CannotVerify {
    List<CannotVerify> refusals = new ArrayList<>();
    try {
      T result = ScopedValue.where(OF_TASK, refusals).call(replay::run);
      if (refusals.isEmpty()) {
        return result;
      }
    } catch (Exception | Confined.Refused | LinkageError e) {
      if (refusals.isEmpty()) {
        throw e instanceof CannotVerify why
            ? why
            : new CannotVerify(e instanceof Exception plain ? plain : new IOException(e));
      }
    }
    throw refusals.getFirst();
  }
}
