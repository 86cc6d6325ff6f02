package dev.reprise.cluster.leader;

/** Whether live input keeps an attempt so busy that a stall takes long to work off. */
final class LivePressure {
  /** Above this load, each second for which live input waits takes long to work off. */
  private static final double PRESSED_LOAD = 0.3;

  /** Any attempt looks pressed for its first seconds, while its code is compiled. */
  private static final long LONG_PRESSED_MILLIS = 12_000;

  private boolean pressed;

  /** Rises with the time while it is pressed, and falls while it is not. */
  private long pressedMillis;

  /** Takes the load of the busiest node over the time that has just passed. */
  void observe(double load, boolean live, long millis) {
    pressed = load >= PRESSED_LOAD && live;
    pressedMillis =
        Math.clamp(pressedMillis + (pressed ? millis : -millis), 0, 2 * LONG_PRESSED_MILLIS);
  }

  boolean isHigh() {
    return pressed;
  }

  boolean hasLongBeenHigh() {
    return pressedMillis >= LONG_PRESSED_MILLIS;
  }
}
