package dev.reprise.cluster.leader;

import dev.reprise.store.manifest.Epoch;
import dev.reprise.store.manifest.History;

/**
 * Keeps a full store from taking every capture when deleting them brings no room: the server frees
 * space late or never, or another program takes it first.
 *
 * <p>A <em>spell</em> lasts until room is seen to have come. In it, captures go freely down to a
 * floor, which is lowered ever more rarely, so that a store that is merely far too full recovers.
 * It is overruled while any pipeline's commits wait for room, since records come first.
 */
final class EvictionBrake {
  /** The floor leaves room for the state and this many epochs, however few captures remain. */
  private static final int NEEDED_EPOCHS = 8;

  /** MinIO frees a deleted object's space about five minutes later. */
  private static final long FIRST_WAIT_MILLIS = 600_000;

  /** A store that refuses no write for this long has room. */
  private static final long RELIEF_MILLIS = 120_000;

  private boolean inSpell;
  private long fullAt;
  private long openInLastRound;
  private long floorBytes;
  private long allowedAt;
  private long waitMillis;

  void sawFull(long now) {
    inSpell &= now - fullAt < RELIEF_MILLIS;
    fullAt = now;
  }

  /** Whether more captures may expire to make room. */
  boolean allows(History history, long now) {
    long bytes = Expiry.captureBytes(history);
    if (!inSpell || newestListed(history) > openInLastRound) {
      inSpell = true;
      openInLastRound = history.lastEpoch() + 1;
      floorBytes =
          Math.min(Expiry.afterEviction(Expiry.afterEviction(bytes)), bytes - need(history));
      waitMillis = FIRST_WAIT_MILLIS;
    } else if (bytes <= floorBytes && now - allowedAt >= waitMillis) {
      floorBytes = Expiry.afterEviction(bytes);
      waitMillis *= 4;
    }
    if (bytes > floorBytes) {
      allowedAt = now;
      // The open epoch's logs may slip into room that is gone a moment later.
      openInLastRound = history.lastEpoch() + 1;
    }
    return bytes > floorBytes;
  }

  /** What the round that it has just allowed is to leave of so many bytes. */
  long afterRound(long bytes) {
    return Math.max(Expiry.afterEviction(bytes), floorBytes);
  }

  private static long newestListed(History history) {
    return history.epochs().reversed().stream()
        .filter(epoch -> epoch.status() == Epoch.Status.LISTED)
        .mapToLong(Epoch::number)
        .findFirst()
        .orElse(0);
  }

  private static long need(History history) {
    return history.epochs().reversed().stream()
        .filter(epoch -> epoch.status() == Epoch.Status.LISTED)
        .limit(NEEDED_EPOCHS)
        .map(Epoch::sizes)
        .mapToLong(it -> it.stateBytes() + NEEDED_EPOCHS * (it.logBytes() + it.outputBytes()))
        .max()
        .orElse(0);
  }
}
