package dev.reprise.effects;

import java.lang.invoke.MethodHandles.Lookup;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands around each static initializer of a pipeline. One runs once, on whichever thread and in
 * whichever event first needs its class, and that is seldom the same in a replay. So it has the
 * pipeline's loader on any thread, and takes nothing from the event's clock and random values.
 */
public final class Initializing {
  private static final ThreadLocal<@Nullable Initializing> INNERMOST = new ThreadLocal<>();

  private final @Nullable Initializing outer = INNERMOST.get();
  private final @Nullable Outside outside = Outside.current();
  private final ContextLoader context;
  private final Class<?> type;

  private Initializing(Class<?> type) {
    this.type = type;
    context = new ContextLoader(type.getClassLoader());
  }

  /** The name of the class that this thread is initialising, or null. */
  static @Nullable String innermost() {
    Initializing running = INNERMOST.get();
    return running == null ? null : running.type.getName();
  }

  public static void begin(Lookup caller) {
    var begun = new Initializing(caller.lookupClass());
    INNERMOST.set(begun);
    if (begun.outside != null) {
      begun.outside.initializerBegan();
    }
  }

  public static void end() {
    Class<?> type = leave();
    // Only a node uses classes again.
    if (type.getClassLoader() instanceof Compartment.Owner owner
        && owner.compartment().hasNeighbours) {
      owner.compartment().residue.initialized(type);
    }
  }

  /** A class whose initializer threw can never be used, though a fresh copy's might. */
  public static void fail() {
    if (leave().getClassLoader() instanceof Compartment.Owner owner) {
      owner.compartment().residue.assume();
    }
  }

  private static Class<?> leave() {
    Initializing ended = Objects.requireNonNull(INNERMOST.get());
    INNERMOST.set(ended.outer);
    ended.context.close();
    if (ended.outside != null) {
      ended.outside.initializerEnded();
    }
    return ended.type;
  }
}
