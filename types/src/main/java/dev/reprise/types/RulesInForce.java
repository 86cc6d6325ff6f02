package dev.reprise.types;

import org.jspecify.annotations.Nullable;

/**
 * Whether the event that this thread is handling has this release's rules for values, or is being
 * replayed by an earlier one's. All tasks share a class's codec, so it can't be built for either.
 * Between events neither holds.
 */
public final class RulesInForce {
  private static final ThreadLocal<@Nullable Boolean> CURRENT = new ThreadLocal<>();

  /** Spares most processes a look-up for each value. A thread needs to see only its own write. */
  private static boolean anyWereOld;

  private RulesInForce() {}

  public static void enter(boolean current) {
    if (!current) {
      anyWereOld = true;
    }
    CURRENT.set(current);
  }

  public static void leave() {
    CURRENT.set(null);
  }

  static boolean areCurrent() {
    return Boolean.TRUE.equals(CURRENT.get());
  }

  public static boolean areOld() {
    return anyWereOld && Boolean.FALSE.equals(CURRENT.get());
  }
}
