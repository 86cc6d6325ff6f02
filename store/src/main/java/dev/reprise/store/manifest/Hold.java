package dev.reprise.store.manifest;

/** Keeps the epochs that overlap a time range from expiring, until {@code untilMillis}. */
public record Hold(long fromMillis, long toMillis, long untilMillis) {
  public boolean sameRange(Hold other) {
    return fromMillis == other.fromMillis && toMillis == other.toMillis;
  }

  public boolean covers(Epoch epoch, long nowMillis) {
    return nowMillis < untilMillis && epoch.overlaps(fromMillis, toMillis);
  }

  public boolean covers(Crash crash, long nowMillis) {
    return nowMillis < untilMillis
        && fromMillis <= crash.timeMillis()
        && crash.timeMillis() <= toMillis;
  }
}
