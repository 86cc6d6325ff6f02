package dev.reprise.examples.parceleta;

import dev.reprise.api.Window;

/** The way from a depot to a destination. */
public record Lane(String depot, String dest) {
  static Lane of(Scan scan) {
    return new Lane(scan.depot(), scan.dest());
  }

  /** The part of a scan that a lane's totals need. */
  public record Load(int weightG) {}

  /** A lane's traffic in one window. */
  public record Total(String depot, String dest, long windowEnd, long scans, long weightG) {
    static Total of(Lane lane, Window window, long scans, long weightG) {
      return new Total(lane.depot(), lane.dest(), window.end(), scans, weightG);
    }
  }
}
