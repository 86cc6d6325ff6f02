package dev.reprise.examples.parceleta;

import dev.reprise.examples.parceleta.Tracked.Progress;

/**
 * What is known of a parcel that is under way. Its scans arrive in any order.
 *
 * @param since the time of the first scan to arrive
 * @param n how many scans have arrived
 * @param lastTs the time of the latest scan, which also gives {@code depot} and {@code delivered}
 */
public record Parcel(long since, int n, long lastTs, String depot, boolean delivered) {
  static Parcel startingAt(Sighting scan) {
    return new Parcel(scan.ts(), 1, scan.ts(), scan.depot(), scan.delivered());
  }

  Parcel after(Sighting scan) {
    return scan.ts() > lastTs
        ? new Parcel(since, n + 1, scan.ts(), scan.depot(), scan.delivered())
        : new Parcel(since, n + 1, lastTs, depot, delivered);
  }

  long legTo(Sighting scan) {
    return scan.ts() > lastTs ? scan.ts() - lastTs : Progress.NO_LEG;
  }
}
