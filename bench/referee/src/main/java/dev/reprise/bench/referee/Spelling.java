package dev.reprise.bench.referee;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * How the generator writes a scan. Every spelling has the same journeys.
 *
 * @param fields FIXED is the record's own order; REORDERED is another, the same on every line; and
 *     SHUFFLED differs from line to line. The last two have spaces, and more unknown fields
 */
record Spelling(Ids ids, Fields fields) {
  enum Ids {
    SHORT("HG", "D"),
    LONG("urn:harrowgate:parcel:standard:HG", "harrowgate/depots/D"),
    UNICODE("荷物-", "Dépôt-"),
    UUID("", "D");

    private final String parcel;
    private final String depot;

    Ids(String parcel, String depot) {
      this.parcel = parcel;
      this.depot = depot;
    }
  }

  enum Fields {
    FIXED,
    REORDERED,
    SHUFFLED
  }

  record Scan(
      long id,
      long parcel,
      long ts,
      int depot,
      int dest,
      String status,
      int hopsLeft,
      int weight,
      int scanner) {}

  void append(Scan scan, StringBuilder text) {
    String colon = fields == Fields.FIXED ? ":" : ": ";
    String depot = ids.depot + pad(scan.depot, 4);
    List<String> members = new ArrayList<>();
    members.add("\"scan_id\"" + colon + scan.id);
    members.add("\"parcel\"" + colon + "\"" + parcel(scan.parcel) + "\"");
    members.add("\"ts\"" + colon + scan.ts);
    members.add("\"depot\"" + colon + "\"" + depot + "\"");
    members.add("\"dest\"" + colon + "\"" + ids.depot + pad(scan.dest, 4) + "\"");
    members.add("\"status\"" + colon + "\"" + scan.status + "\"");
    members.add("\"hops_left\"" + colon + scan.hopsLeft);
    members.add("\"weight_g\"" + colon + scan.weight);
    members.add("\"scanner\"" + colon + "\"" + depot + "-S" + pad(scan.scanner, 2) + "\"");
    if (fields != Fields.FIXED) {
      members.add("\"at\": {\"lat\": 53." + scan.weight + ", \"lon\": -1." + scan.dest + "}");
      members.add("\"flags\": [" + (scan.hopsLeft > 4 ? "\"fragile\", null" : "") + "]");
      Collections.shuffle(members, new SplittableRandom(fields == Fields.SHUFFLED ? scan.id : 0));
    }
    text.append('{')
        .append(String.join(fields == Fields.FIXED ? "," : ", ", members))
        .append("}\n");
  }

  private String parcel(long label) {
    return ids == Ids.UUID
        ? Dice.uuid(Dice.mix(label), Dice.mix(~label))
        : ids.parcel + pad(label, 10) + "GB";
  }

  private static String pad(long value, int width) {
    String digits = Long.toString(value);
    return "0".repeat(Math.max(0, width - digits.length())) + digits;
  }
}
