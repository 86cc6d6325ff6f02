package dev.reprise.s3;

import dev.reprise.store.Urgency;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Says when requests may go to one server. It has no limit until one fails. From then on a request
 * costs a credit and an answer earns two, so the server gets at most twice what it serves. With no
 * credit, one request goes after each pause. Not thread-safe.
 *
 * <p>It counts no request as under way, so one that hangs holds up no other.
 */
final class RequestBudget {
  /** What a failure leaves, so that a stray one costs nothing. */
  private static final int AFTER_A_FAILURE = 16;

  /** Background work leaves this many to commits. */
  private static final int RESERVED = 8;

  private static final int UNLIMITED = 64;
  private static final long SHORTEST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final Deque<Runnable> usual = new ArrayDeque<>();
  private final Deque<Runnable> background = new ArrayDeque<>();
  private int credits = UNLIMITED;
  private long pauseNanos = SHORTEST_PAUSE_NANOS;
  private long pausedAt;

  boolean isUnlimited() {
    return credits >= UNLIMITED;
  }

  /** Runs {@code go}, now or in a later call, when it is the request's turn. */
  void ask(Urgency urgency, Runnable go, long now) {
    (urgency == Urgency.BACKGROUND ? background : usual).add(go);
    advance(now);
  }

  /** Returns whether it was still waiting. */
  boolean withdraw(Runnable go) {
    return usual.remove(go) || background.remove(go);
  }

  void answered(long now) {
    credits = Math.min(UNLIMITED, credits + 2);
    pauseNanos = isUnlimited() ? 0 : pauseNanos / 2;
    pauseNanos = Math.max(SHORTEST_PAUSE_NANOS, pauseNanos);
    advance(now);
  }

  void failed(long now) {
    pausedAt = isUnlimited() ? now : pausedAt;
    credits = Math.min(credits, AFTER_A_FAILURE);
  }

  /** Gives the turns that are due, and returns how long it is until another may be. */
  long advance(long now) {
    release(usual, 0);
    release(background, RESERVED);
    Deque<Runnable> first = usual.isEmpty() ? background : usual;
    if (!first.isEmpty() && now - pausedAt >= pauseNanos) {
      pausedAt = now;
      // So the wait after an outage is a quarter of its length at most.
      pauseNanos = Math.min(LONGEST_PAUSE_NANOS, pauseNanos + pauseNanos / 4);
      first.remove().run();
    }
    return pausedAt + pauseNanos - now;
  }

  private void release(Deque<Runnable> waiting, int leave) {
    while (credits > leave && !waiting.isEmpty()) {
      credits -= isUnlimited() ? 0 : 1;
      waiting.remove().run();
    }
  }
}
