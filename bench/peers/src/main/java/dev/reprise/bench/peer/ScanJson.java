package dev.reprise.bench.peer;

import com.fasterxml.jackson.core.JsonParser;
import dev.reprise.bench.peer.Model.Scan;
import java.io.IOException;
import java.util.Arrays;

/** Reads a scan with Jackson's streaming parser. */
public final class ScanJson {
  public static final PartitionMerger.Decoder<Scan> DECODER =
      new PartitionMerger.Decoder<>(ScanJson::parse, Scan::ts, Model.WATERMARK_LAG_MS);

  private static final char[] DELIVERED = "DELIVERED".toCharArray();

  private ScanJson() {}

  public static Scan parse(JsonParser json) throws IOException {
    long id = 0;
    long ts = 0;
    Text parcel = null;
    Text depot = null;
    Text dest = null;
    boolean delivered = false;
    int hopsLeft = 0;
    int weight = 0;
    for (String name; (name = json.nextFieldName()) != null; ) {
      json.nextToken();
      switch (name) {
        case "scan_id" -> id = json.getLongValue();
        case "parcel" -> parcel = text(json);
        case "ts" -> ts = json.getLongValue();
        case "depot" -> depot = text(json);
        case "dest" -> dest = text(json);
        case "status" ->
            delivered =
                Arrays.equals(
                    json.getTextCharacters(),
                    json.getTextOffset(),
                    json.getTextOffset() + json.getTextLength(),
                    DELIVERED,
                    0,
                    DELIVERED.length);
        case "hops_left" -> hopsLeft = json.getIntValue();
        case "weight_g" -> weight = json.getIntValue();
        default -> json.skipChildren();
      }
    }
    return new Scan(id, parcel, ts, depot, dest, delivered, hopsLeft, weight);
  }

  private static Text text(JsonParser json) throws IOException {
    return Text.of(json.getTextCharacters(), json.getTextOffset(), json.getTextLength());
  }
}
