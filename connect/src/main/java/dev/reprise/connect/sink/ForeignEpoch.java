package dev.reprise.connect.sink;

import java.io.IOException;

/** An output's place has an epoch from another history than the store's. */
public final class ForeignEpoch extends IOException {
  private static final long serialVersionUID = 1;

  private ForeignEpoch(Destination to, String what) {
    super(
        ("the output '%s' %s, as when a store is restored from a backup. Check that the inputs"
                + " still hold all that came since the backup. To go on, which repeats what was"
                + " published since then, give it another place: `reprise upgrade %s --out %s=URL"
                + " --redirect %s`")
            .formatted(to.output(), what, to.pipeline(), to.output(), to.output()));
  }

  public static ForeignEpoch found(Destination to, long epoch) {
    return new ForeignEpoch(
        to, "already has an epoch %d that this store did not commit".formatted(epoch));
  }

  /** {@code to} carries on in the place that {@code earlier} had. */
  public static ForeignEpoch inherited(Destination to, Destination earlier) {
    return new ForeignEpoch(
        to,
        "carries on where '%s' of %s has an epoch that this store did not commit"
            .formatted(earlier.output(), earlier.pipeline()));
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
