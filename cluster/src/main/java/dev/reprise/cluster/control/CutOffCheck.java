package dev.reprise.cluster.control;

import static dev.reprise.protocol.Context.SILENCE_MILLIS;

import dev.reprise.protocol.Context;
import dev.reprise.protocol.Member;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Whether the controller, and not the nodes that it has lost, is likely to be the one cut off. Then
 * by taking their pipelines it would only fence healthy leaders. So those that have gone get the
 * time of a silence to elect a controller of their own, or to come back.
 */
final class CutOffCheck {
  private final Map<Member, Long> departedAt = new LinkedHashMap<>();
  private boolean outnumbered;
  private long mendingUntil;
  private int membersAtTheStore;

  void departed(Member member, long now) {
    departedAt.put(member, now);
  }

  /** Links come back one by one, so the first to do so vouches for the rest. */
  void heard(Member member, boolean wasQuiet, long now) {
    boolean wasGone = departedAt.remove(member) != null;
    if (outnumbered && (wasGone || wasQuiet)) {
      mendingUntil = now + SILENCE_MILLIS;
    }
  }

  /** Takes the count of the nodes that are still members, and of the quiet ones among them. */
  void count(int members, long quiet, long now) {
    departedAt.values().removeIf(time -> now - time > SILENCE_MILLIS);
    outnumbered = 2 * (quiet + departedAt.size()) > members + departedAt.size();
  }

  /** Takes the count of the members, at a time when the store would show a later term. */
  void reachedTheStore(int members) {
    membersAtTheStore = members;
  }

  /** Whether it has lost the store and half of the nodes. It then assures the rest of nothing. */
  boolean isStranded(int members, long storeSilentMillis) {
    return storeSilentMillis > Context.STORE_SILENCE_MILLIS && 2 * members <= membersAtTheStore;
  }

  /** As of the last {@link #count}. */
  boolean holds(long now) {
    return !departedAt.isEmpty() && (outnumbered || now < mendingUntil);
  }
}
