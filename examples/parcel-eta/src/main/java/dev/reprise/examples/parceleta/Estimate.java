package dev.reprise.examples.parceleta;

import dev.reprise.examples.parceleta.Tracked.Progress;

/** When a parcel will be delivered, if each hop that is left goes at its depot's pace. */
public record Estimate(
    long scanId, String parcel, long since, int n, String depot, long k, long eta) {
  static Estimate of(Progress step, Pace pace) {
    long eta = step.ts() + step.hopsLeft() * pace.paceMs();
    return new Estimate(
        step.scanId(), step.parcel(), step.since(), step.n(), step.depot(), pace.k(), eta);
  }
}
