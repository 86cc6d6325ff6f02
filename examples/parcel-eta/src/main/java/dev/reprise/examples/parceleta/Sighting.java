package dev.reprise.examples.parceleta;

/** The part of a scan that tracking needs. */
public record Sighting(
    long scanId, String parcel, long ts, String depot, int hopsLeft, boolean delivered) {
  static Sighting of(Scan scan) {
    return new Sighting(
        scan.scanId(),
        scan.parcel(),
        scan.ts(),
        scan.depot(),
        scan.hopsLeft(),
        scan.status() == Scan.Status.DELIVERED);
  }
}
