package dev.reprise.cluster.control;

import dev.reprise.protocol.Member;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Whether the controller, and not the nodes that it has lost, is likely to be the one cut off. Then
 * by taking their pipelines it would only fence healthy leaders.
 */
final class CutOffCheck {
  /** How long those that have gone get to elect a controller of their own, or to come back. */
  private static final long SECESSION_MILLIS = 4_000;

  private final Map<Member, Long> departedAt = new LinkedHashMap<>();
  private boolean outnumbered;
  private long mendingUntil;

  void departed(Member member, long now) {
    departedAt.put(member, now);
  }

  /** Links come back one by one, so the first to do so vouches for the rest. */
  void heard(Member member, boolean wasQuiet, long now) {
    boolean wasGone = departedAt.remove(member) != null;
    if (outnumbered && (wasGone || wasQuiet)) {
      mendingUntil = now + SECESSION_MILLIS;
    }
  }

  /** Takes the count of the nodes that are still members, and of the quiet ones among them. */
  void count(int members, long quiet, long now) {
    departedAt.values().removeIf(time -> now - time > SECESSION_MILLIS);
    outnumbered = 2 * (quiet + departedAt.size()) > members + departedAt.size();
  }

  /** As of the last {@link #count}. */
  boolean holds(long now) {
    return !departedAt.isEmpty() && (outnumbered || now < mendingUntil);
  }
}
