package dev.reprise.examples.parceleta;

/**
 * A line of input: a scanner at {@code depot} saw a parcel at {@code ts}, in epoch milliseconds.
 */
public record Scan(
    long scanId,
    String parcel,
    long ts,
    String depot,
    String dest,
    Status status,
    int hopsLeft,
    int weightG) {

  public enum Status {
    COLLECTED,
    ARRIVED,
    DEPARTED,
    OUT_FOR_DELIVERY,
    DELIVERED
  }
}
