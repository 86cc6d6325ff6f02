package dev.reprise.examples.parceleta;

import dev.reprise.examples.parceleta.Tracked.Progress;

/** A moving average of the legs that end at one depot, after {@code k} scans there. */
public record Pace(long k, long paceMs) {
  static final Pace INITIAL = new Pace(0, 300_000);

  Pace after(Progress step) {
    boolean hasLeg = step.n() > 1; // Every scan but the first ends a leg.
    return new Pace(k + 1, hasLeg ? paceMs + Math.floorDiv(step.legMs() - paceMs, 16) : paceMs);
  }
}
