package dev.reprise.sql.runtime.operators;

/**
 * A row's place among those that wait: by time, and within one time in the order that they came.
 */
record Arrival(long time, int number) {
  static Arrival firstAt(long time) {
    return new Arrival(time, 0);
  }

  static Arrival lastAt(long time) {
    return new Arrival(time, Integer.MAX_VALUE);
  }
}
