package dev.reprise.connect.sink;

import dev.reprise.connect.OutputUrl;
import dev.reprise.store.Location;
import dev.reprise.store.manifest.Amendment;
import dev.reprise.store.manifest.Deliveries;
import org.jspecify.annotations.Nullable;

/**
 * Stops an output whose place lacks an epoch that the manifest says it must have. A place may lose
 * what it had confirmed, as a database does that fails over to a late replica.
 */
final class LossCheck {
  private LossCheck() {}

  /** {@code has} is the last of the pipeline's own epochs in the place, or 0. */
  static void refuseIfBehind(CommittedParts next, long has) throws LostEpoch {
    Destination to = next.to();
    Deliveries.Delivery earlier = next.earlier().of(to.output());
    long surely = has > 0 ? earlier.epochImpliedBy(has, to.url()) : earlier.epochAt(to.url());
    // A folder's claim tells a new one from a replica.
    long given =
        OutputUrl.parse(to.url()).makesFiles()
            ? surely
            : Math.max(surely, earlier.epochPerhapsAt(to.url()));
    if (has < given) {
      String doubt =
          has < surely ? "" : ", unless its new URL leads to a new place of the same name";
      refuseUnlessExcused(to, given, earlier.urlOf(given), "epoch " + given, has, doubt);
    }
  }

  /**
   * Checks one prerequisite of an epoch.
   *
   * @param committedUrl the output's URL as the epoch committed
   * @param has the last epoch that the place has from the prerequisite's publisher, or 0
   */
  static void refuseIfLacking(
      CommittedParts next, String committedUrl, Amendment.Prerequisite needed, long has)
      throws LostEpoch {
    boolean movedAway = has == 0 && !Location.of(committedUrl).mayBe(Location.of(next.to().url()));
    if (!needed.isMetBy(has) && !movedAway) {
      String lost = "epoch %d of %s".formatted(needed.epoch(), needed.pipeline());
      refuseUnlessExcused(next.to(), next.epoch(), committedUrl, lost, has, "");
    }
  }

  /** {@code earlierUrl} is the one under which the epoch was committed or published. */
  private static void refuseUnlessExcused(
      Destination to, long epoch, @Nullable String earlierUrl, String lost, long has, String doubt)
      throws LostEpoch {
    if (!OutputUrl.parse(to.url()).excuses(epoch, earlierUrl)) {
      long spent = earlierUrl == null ? 0 : OutputUrl.parse(earlierUrl).lostUntil();
      throw new LostEpoch(
          "the output '%s' had confirmed %s, but now has %s, as after a failover or a restore there%s. Bring its data back, or go on without those epochs: add lost-until=%d to its URL with `reprise upgrade %s --out %1$s=URL --redirect %1$s`"
              .formatted(
                  to.output(),
                  lost,
                  has == 0 ? "none" : "only epoch " + has,
                  doubt,
                  epoch == spent ? epoch + 1 : epoch,
                  to.pipeline()));
    }
  }
}
