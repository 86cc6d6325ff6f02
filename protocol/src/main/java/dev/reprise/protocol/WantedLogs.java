package dev.reprise.protocol;

import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;
import java.util.ArrayList;
import java.util.List;

/**
 * Which epochs of a pipeline may yet be listed. What one history rules out, every later one does,
 * so a node may act on this however stale its sender is.
 *
 * @param liveAttempt no attempt before this one commits again
 * @param lastEpoch the last committed epoch
 * @param pending those that are committed, and neither listed nor a gap
 * @param yetToBegin whether the live attempt is. Release 0.5.0 does not say
 */
public record WantedLogs(long liveAttempt, long lastEpoch, List<Run> pending, boolean yetToBegin) {
  /** Consecutive epochs of one attempt. */
  public record Run(long attempt, long first, long last) {}

  public static WantedLogs of(History history) {
    List<Run> runs = new ArrayList<>();
    for (Epoch epoch : history.pending()) {
      boolean follows =
          !runs.isEmpty()
              && runs.getLast().attempt == epoch.attempt()
              && runs.getLast().last == epoch.number() - 1;
      long first = follows ? runs.removeLast().first : epoch.number();
      runs.add(new Run(epoch.attempt(), first, epoch.number()));
    }
    long live = history.attempt() + (history.mayCommit(history.attempt()) ? 0 : 1);
    return new WantedLogs(live, history.lastEpoch(), List.copyOf(runs), live > history.attempt());
  }

  public boolean includes(long attempt, long epoch) {
    if (attempt > liveAttempt || (attempt == liveAttempt && yetToBegin)) {
      return true; // It may be a later pipeline's of the same name, whose epochs start again.
    }
    return epoch > lastEpoch
        ? attempt >= liveAttempt
        : pending.stream()
            .anyMatch(r -> r.attempt == attempt && r.first <= epoch && epoch <= r.last);
  }
}
