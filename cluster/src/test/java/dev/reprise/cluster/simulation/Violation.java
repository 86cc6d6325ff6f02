package dev.reprise.cluster.simulation;

/** A named invariant does not hold. */
final class Violation extends AssertionError {
  private static final long serialVersionUID = 1;

  Violation(String invariant, Object detail) {
    super("violated \"" + invariant + "\": " + detail);
  }

  static void check(boolean holds, String invariant, Object detail) {
    if (!holds) {
      throw new Violation(invariant, detail);
    }
  }
}
