package dev.reprise.store.manifest;

import org.jspecify.annotations.Nullable;

/**
 * The bounds within which a pipeline chooses its own parallelism, so that it keeps up with no
 * operator. It is off by default because each change pauses output, and processor time misjudges
 * tasks that wait for lookups. Turn it on for a load that varies severalfold (journal/heirs.md).
 */
public record Scaling(int least, int most) {
  public static final int UNBOUNDED = Integer.MAX_VALUE;

  /** Why no pipeline can have these bounds, or null. */
  public @Nullable String flaw() {
    return least < 1 || most < least
        ? "the bounds of a parallelism must be 1 or more, and the lower must come first"
        : null;
  }
}
