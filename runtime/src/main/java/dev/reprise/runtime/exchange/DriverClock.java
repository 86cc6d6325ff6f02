package dev.reprise.runtime.exchange;

/** All that a task's input knows of real time. A trial or a test supplies its own. */
public interface DriverClock {
  DriverClock SYSTEM =
      new DriverClock() {
        @Override
        public long nanos() {
          return System.nanoTime();
        }

        @Override
        public long millis() {
          return System.currentTimeMillis();
        }
      };

  /** The time since 1970, which tells whether an event time is in the future. */
  long millis();

  /** Times the grace that idle channels have to wake. Only differences count. */
  default long nanos() {
    return millis() * 1_000_000;
  }
}
