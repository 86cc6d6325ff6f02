package dev.reprise.client;

import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import dev.reprise.store.manifest.Version;

/** Keeps a redirect from taking epochs that a step back undoes to where they are made again. */
final class UndoneRedirects {
  private UndoneRedirects() {}

  /**
   * @param upToAttempt the output's waiting epochs are redirected, of the versions up to this one's
   * @param fromEpoch the epoch that the command itself steps back to, or 0
   */
  static void refuse(History history, String output, long upToAttempt, long fromEpoch) {
    String pipeline = history.version().submission().name();
    long undoneFrom = fromEpoch > 0 ? fromEpoch : Long.MAX_VALUE;
    // A step back that kept its place was allowed to repeat.
    String allowed = null;
    for (Epoch epoch : history.epochs().reversed()) {
      if (epoch.number() <= history.published(output)) {
        return;
      }
      Version version = history.version(epoch.attempt());
      String place = version.submission().outputs().get(output);
      long back = epoch.stepsBackTo(pipeline);
      if (back > 0 && back < undoneFrom) {
        undoneFrom = back;
        allowed = place;
      } else if (epoch.number() >= undoneFrom
          && epoch.sizes().outputBytes() > 0
          && version.firstAttempt() <= upToAttempt
          && place != null
          && !place.equals(allowed)) {
        throw new IllegalArgumentException(
            "output '%s' would get the records of epoch %d twice, since they are redirected there and a step back makes them again. Redirect them elsewhere before you step back, or allow that with --republish"
                .formatted(output, epoch.number()));
      }
    }
  }
}
