package dev.reprise.runtime;

import dev.reprise.runtime.exchange.DriverClock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/** A clock by which inputs fall idle, and graces end, only when the test moves it. */
public final class HeldClock implements DriverClock {
  private final AtomicLong nanos = new AtomicLong();

  /** The worker must have no tasks yet. */
  public static HeldClock of(Worker worker) {
    var clock = new HeldClock();
    worker.clock = clock;
    return clock;
  }

  public void advance(Duration time) {
    nanos.addAndGet(time.toNanos());
  }

  @Override
  public long nanos() {
    return nanos.get();
  }

  @Override
  public long millis() {
    return System.currentTimeMillis();
  }
}
