package dev.reprise.store.manifest;

import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a pipeline waits for {@code reprise restore}, for its leader and for commands.
 */
public final class AwaitedRestore {
  private AwaitedRestore() {}

  /**
   * Says why it waits, or returns null if it does not.
   *
   * @param home as {@link dev.reprise.store.StoreHome} gives it
   */
  public static @Nullable String reason(
      History history, String home, Collection<Footprint> reported) {
    if (history.pedigree().isCopyAt(home)) {
      return explain(history, "is a copy");
    }
    for (Footprint footprint : reported) {
      if (footprint.awaitsRestore(history)) {
        Stamp stamp = footprint.stamp();
        return explain(
            history,
            "lacks an epoch %d that %s committed".formatted(stamp.epoch(), stamp.pipeline()));
      }
    }
    return null;
  }

  private static String explain(History history, String what) {
    return "the store %1$s, as when it is restored from a backup, so %2$s reads and publishes nothing until you run `reprise restore %2$s`. That says which outputs to redirect, and which inputs must still hold all that came since"
        .formatted(what, history.version().submission().name());
  }
}
