package dev.reprise.protocol;

import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this node is giving up its work. Its heartbeats say so, the roster passes that on, and
 * each leader moves its own pipeline. So a drain outlives a controller, and ends with the process.
 */
public final class Drain {
  private final Context context;
  private final Supplier<List<String>> work;
  private boolean wanted;

  /** {@code work} names the pipelines that this node leads, or has tasks or logs of. */
  public Drain(Context context, Supplier<List<String>> work) {
    this.context = context;
    this.work = work;
  }

  public boolean wanted() {
    return wanted;
  }

  public void begin() {
    context.beginStopping();
    wanted = true;
  }

  /**
   * Whether a node that is to stop has nothing to wait for. If its work has nowhere to go, its
   * leaders end their attempts, and it waits only while {@code capturesWait}.
   */
  public boolean over(BooleanSupplier capturesWait) {
    context.shuttingDown(noOtherNode());
    return context.shuttingDown() ? !capturesWait.getAsBoolean() : work.get().isEmpty();
  }

  /** The answer, or null if it must wait. */
  public @Nullable Reply answer(Request.Drain request, boolean overdue) {
    Roster roster = context.roster();
    if (!request.undo() && roster.members().contains(context.self) && noOtherNode()) {
      wanted = false;
      return new Reply.Refused(
          "no other node could take the work of %s; start one first".formatted(context.self));
    }
    wanted = !request.undo();
    List<String> left = wanted ? work.get() : List.of();
    if (left.isEmpty() && roster.draining().contains(context.self.id()) == wanted) {
      return new Reply.Drained();
    }
    return overdue ? new Reply.Retry(context.self + " still has " + left) : null;
  }

  private boolean noOtherNode() {
    return !context.roster().canDoWithout(context.self);
  }
}
