package dev.reprise.connect.sink;

import dev.reprise.store.manifest.Stamp;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** An output's place has an epoch from another history than the store's. */
public final class ForeignEpoch extends IOException {
  private static final long serialVersionUID = 1;

  private static final String CAUSE = "as when a store is restored from a backup";

  private ForeignEpoch(Destination to, String what) {
    super(
        "the output '%s' %s, %s. To go on, which repeats what was published since then, redirect it to another place: `reprise restore %s --out %s=URL`"
            .formatted(to.output(), what, CAUSE, to.pipeline(), to.output()));
  }

  /** Whether a pipeline's problem is one of these. What a connector throws has lost its type. */
  public static boolean isIn(@Nullable String problem) {
    return problem != null && problem.contains(CAUSE);
  }

  public static ForeignEpoch found(Destination to, long epoch) {
    return new ForeignEpoch(
        to, "already has an epoch %d that this store did not commit".formatted(epoch));
  }

  public static ForeignEpoch marked(Destination to, Stamp stamp) {
    return new ForeignEpoch(
        to,
        "goes where %s has written an epoch %d that this store did not commit"
            .formatted(stamp.pipeline(), stamp.epoch()));
  }

  public static ForeignEpoch skipped(Destination to, long epoch) {
    return new ForeignEpoch(
        to,
        ("passed over epoch %d, which it had never been given. A sink that means to must first call"
             + " `commits().check` with that epoch and its time. Otherwise it has another of that"
             + " number")
            .formatted(epoch));
  }
}
