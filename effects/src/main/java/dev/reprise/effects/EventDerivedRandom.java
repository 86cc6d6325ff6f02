package dev.reprise.effects;

import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/**
 * Stands in for every generator without a seed. It has no state, so it replays even from a static
 * field: each value comes from the event that is being handled.
 *
 * <p>It also replaces {@link ThreadLocalRandom}, whose name is exactly as long as this class's.
 */
public final class EventDerivedRandom extends Random {
  private static final long serialVersionUID = 1;
  private static final EventDerivedRandom SHARED = new EventDerivedRandom();
  private static final RandomGenerator DRAWS = EventDerivedRandom::draw;

  /** Once given a seed it is an ordinary {@link Random}. The superclass's own call is undone. */
  private boolean seeded;

  EventDerivedRandom() {
    super(0);
    seeded = false;
  }

  public static EventDerivedRandom current() {
    return SHARED;
  }

  static long draw() {
    Outside outside = Outside.current();
    return outside == null || outside.initializing()
        ? ThreadLocalRandom.current().nextLong()
        : outside.nextLong();
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public synchronized void setSeed(long seed) {
    if (this == SHARED) {
      throw new UnsupportedOperationException("a shared generator takes no seed");
    }
    super.setSeed(seed);
    seeded = true;
  }

  @Override
  protected int next(int bits) {
    return seeded ? super.next(bits) : (int) (draw() >>> (64 - bits));
  }

  @Override
  public long nextLong() {
    return seeded ? super.nextLong() : draw();
  }

  @Override
  public double nextDouble() {
    return seeded ? super.nextDouble() : DRAWS.nextDouble();
  }

  /** The superclass keeps every second value for its next call. */
  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized")
  public double nextGaussian() {
    return seeded ? super.nextGaussian() : DRAWS.nextGaussian();
  }
}
