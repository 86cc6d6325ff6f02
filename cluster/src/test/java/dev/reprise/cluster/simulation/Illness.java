package dev.reprise.cluster.simulation;

/** What can be wrong with a node that still answers. */
enum Illness {
  NONE,
  FULL_DISK,
  SLOW_DISK,
  /** It reads the store, and its writes fail. */
  CANNOT_WRITE,
  SLOW_LINK,
  SLOW_PROCESSOR;

  /** How much longer a barrier takes to pass its tasks. */
  long barrierMillis() {
    return this == SLOW_DISK || this == SLOW_PROCESSOR ? 4_000 : 0;
  }

  long uploadMillis() {
    return this == SLOW_LINK ? 4_000 : 0;
  }
}
