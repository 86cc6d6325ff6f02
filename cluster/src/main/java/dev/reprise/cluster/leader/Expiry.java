package dev.reprise.cluster.leader;

import dev.reprise.store.manifest.Entry;
import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.Epoch.Status;
import dev.reprise.store.manifest.EpochDigest;
import dev.reprise.store.manifest.History;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Chooses the epochs to expire: oldest first, and never one that is held or still pending. */
final class Expiry {
  /** How long a fetch that began before its epoch aged out has to finish. */
  private static final long GRACE_MILLIS = 600_000;

  private Expiry() {}

  static List<Entry> byAge(History history, long now) {
    long retention = history.version().submission().retention().millis();
    return expire(
        history,
        now,
        page -> now - page.earliestCommit() >= retention && page.listed() + page.gaps() > 0,
        epoch -> epoch.status() != Status.EXPIRED && now - epoch.commitMillis() >= retention,
        now + Math.min(GRACE_MILLIS, retention / 4));
  }

  /** Expires captures, with no grace, until those that remain keep at most {@code bytes}. */
  static List<Entry> downTo(History history, long now, long bytes) {
    List<Epoch> epochs = history.epochs();
    long excess = captureBytes(history) - bytes;
    long last = 0;
    for (int i = 0; i < epochs.size() && excess > 0; i++) {
      if (epochs.get(i).status() == Status.LISTED && !held(history, epochs.get(i), now)) {
        excess -= bytesKept(epochs, i);
        last = epochs.get(i).number();
      }
    }
    long through = last;
    return expire(
        history,
        now,
        page -> page.first() <= through || page.anyExpired(),
        epoch ->
            epoch.deleteAtMillis() > 0
                || (epoch.status() == Status.LISTED && epoch.number() <= through),
        0);
  }

  /** What one round of eviction leaves of so many bytes of captures. */
  static long afterEviction(long bytes) {
    return bytes / 4 * 3;
  }

  /** An upper bound on what would be deleted if every capture expired. */
  static long captureBytes(History history) {
    return history.epochTable().captureBytes();
  }

  /** How much of {@link #captureBytes} is kept by holds. */
  static long heldBytes(History history, long now) {
    List<Epoch> epochs = history.holds().isEmpty() ? List.of() : history.epochs();
    return IntStream.range(0, epochs.size())
        .filter(i -> epochs.get(i).status() == Status.LISTED && held(history, epochs.get(i), now))
        .mapToLong(i -> bytesKept(epochs, i))
        .sum();
  }

  /** A capture's logs and output, and the runs that no later capture or the newest snapshot has. */
  private static long bytesKept(List<Epoch> epochs, int index) {
    Epoch.Sizes own = epochs.get(index).sizes();
    long supersededLater = 0;
    for (int i = index + 1;
        i < epochs.size()
            && supersededLater < own.stateBytes()
            && epochs.get(i).status() != Status.LISTED;
        i++) {
      supersededLater += epochs.get(i).sizes().supersededBytes();
    }
    return own.logBytes()
        + own.outputBytes()
        + own.supersededBytes()
        + Math.min(supersededLater, own.stateBytes());
  }

  private static boolean held(History history, Epoch epoch, long now) {
    return history.holds().stream().anyMatch(hold -> hold.covers(epoch, now));
  }

  private static List<Entry> expire(
      History history,
      long now,
      Predicate<EpochDigest> pages,
      Predicate<Epoch> due,
      long deleteAt) {
    List<Entry> entries = new ArrayList<>();
    for (Epoch epoch : history.epochTable().inPages(pages).toList()) {
      if (epoch.status() == Status.PENDING || !due.test(epoch) || held(history, epoch, now)) {
        continue;
      }
      long first = epoch.number();
      if (!entries.isEmpty()
          && entries.getLast() instanceof Entry.Expired range
          && range.lastEpoch() == first - 1) {
        first = range.firstEpoch();
        entries.removeLast();
      }
      entries.add(new Entry.Expired(first, epoch.number(), deleteAt));
    }
    return entries;
  }
}
