package dev.reprise.examples.parceleta;

/** The results of tracking. */
public sealed interface Tracked {
  /** A scan of a parcel, {@code legMs} after the one before it. */
  record Progress(
      long scanId,
      String parcel,
      long since,
      int n,
      long ts,
      String depot,
      int hopsLeft,
      long legMs)
      implements Tracked {
    /** The leg of a parcel's first scan, and of one that a later scan overtook. */
    static final long NO_LEG = -1;

    static Progress of(Sighting scan, Parcel parcel, long legMs) {
      return new Progress(
          scan.scanId(),
          scan.parcel(),
          parcel.since(),
          parcel.n(),
          scan.ts(),
          scan.depot(),
          scan.hopsLeft(),
          legMs);
    }
  }

  /** A parcel that is not delivered, and has not been scanned for half an hour. */
  record Stalled(String parcel, long since, int n, long lastTs, String depot) implements Tracked {
    static Stalled of(String id, Parcel parcel) {
      return new Stalled(id, parcel.since(), parcel.n(), parcel.lastTs(), parcel.depot());
    }
  }
}
