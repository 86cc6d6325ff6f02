package dev.reprise.store;

import java.io.IOException;

/** What a thread's requests are for, which decides their turn at a server that is in trouble. */
public enum Urgency {
  /** They measure the store, and keep a pace of their own. They never wait for a turn. */
  PROBE,
  /** A commit or a task may be waiting for them. */
  USUAL,
  BACKGROUND;

  private static final ScopedValue<Urgency> CURRENT = ScopedValue.newInstance();

  public static Urgency current() {
    return CURRENT.orElse(USUAL);
  }

  /** Makes a call's requests with this urgency, also those that {@link Parallel} overlaps. */
  public <T> T call(Outages.Call<T> call) throws IOException {
    return ScopedValue.where(CURRENT, this).call(call::call);
  }

  Runnable around(Runnable work) {
    return () -> ScopedValue.where(CURRENT, this).run(work);
  }
}
