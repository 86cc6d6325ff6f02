package dev.reprise.bench.referee;

import java.nio.file.Path;
import java.util.List;

/** The input of parcel-eta. A scan's row is its {@code scan_id}, and destinations are hubs too. */
final class ScanInput extends Input {
  /** The hops left, doubled, plus one if the scan is a delivery. */
  private static final int PROGRESS = OWN;

  private static final int DEST = 24;
  private static final int WEIGHT = 28;
  private static final int WIDTH = 32;

  ScanInput(Path folder) {
    super(InputIndex.of(folder, ScanInput::read), WIDTH);
  }

  static void read(Path folder, InputIndex index) {
    var reader = new Reader(folder, index, WIDTH);
    Rows rows = reader.rows;
    int last = rows.count() - 1;
    reader.read(
        List.of("scan_id", "parcel", "ts", "depot", "dest", "status", "hops_left", "weight_g"),
        line -> {
          int scan = line.number("scan_id", 0, last);
          reader.set(scan, line.number("ts"), line.text("parcel"), line.text("depot"));
          int delivered = line.text("status").equals("DELIVERED") ? 1 : 0;
          rows.setByte(scan, PROGRESS, 2 * line.number("hops_left", 0, 63) + delivered);
          rows.setInt(scan, DEST, reader.hubs.add(line.text("dest")));
          rows.setInt(scan, WEIGHT, line.number("weight_g", 0, Integer.MAX_VALUE));
          return scan;
        });
  }

  int hopsLeft(int scan) {
    return rows.getByte(scan, PROGRESS) / 2;
  }

  boolean delivered(int scan) {
    return rows.getByte(scan, PROGRESS) % 2 == 1;
  }

  int dest(int scan) {
    return rows.getInt(scan, DEST);
  }

  int weight(int scan) {
    return rows.getInt(scan, WEIGHT);
  }
}
