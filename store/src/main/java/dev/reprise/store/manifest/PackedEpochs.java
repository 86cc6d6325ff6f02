package dev.reprise.store.manifest;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A page of epochs as a summary stores it, in a tenth of the bytes of their JSON.
 *
 * @param numbers each row's numbers, as zigzag varints of their differences from the row before.
 *     The first is the index of its shape
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record PackedEpochs(EpochDigest digest, List<RowShape> shapes, byte[] numbers) {
  private static final int COLUMNS = 14;

  /** What many rows have in common. */
  record RowShape(
      Epoch.Status status,
      List<String> operators,
      Map<String, String> gaps,
      @Nullable String token) {}

  static PackedEpochs of(EpochDigest digest, List<Epoch> rows) {
    Map<RowShape, Integer> shapes = new LinkedHashMap<>();
    var out = new ByteArrayOutputStream();
    long[] before = new long[COLUMNS];
    for (Epoch row : rows) {
      Epoch.Sizes sizes = row.sizes();
      long[] values = {
        shapes.computeIfAbsent(
            new RowShape(row.status(), row.operators(), row.gaps(), row.token()),
            _ -> shapes.size()),
        row.number(),
        row.attempt(),
        row.startMillis(),
        row.commitMillis(),
        sizes.events(),
        sizes.logBytes(),
        sizes.outputBytes(),
        sizes.stateBytes(),
        sizes.supersededBytes(),
        row.commitChange(),
        row.listChange(),
        row.deleteAtMillis(),
        row.earlierChanges()
      };
      for (int i = 0; i < COLUMNS; i++) {
        write(out, values[i] - before[i]);
      }
      before = values;
    }
    return new PackedEpochs(digest, List.copyOf(shapes.keySet()), out.toByteArray());
  }

  List<Epoch> unpack() {
    List<Epoch> rows = new ArrayList<>(digest.count());
    var in = ByteBuffer.wrap(numbers);
    long[] at = new long[COLUMNS];
    while (rows.size() < digest.count()) {
      for (int i = 0; i < COLUMNS; i++) {
        at[i] += read(in);
      }
      RowShape shape = shapes.get(Math.toIntExact(at[0]));
      var sizes = new Epoch.Sizes(at[5], at[6], at[7], at[8], at[9]);
      rows.add(
          new Epoch(
              at[1],
              at[2],
              at[3],
              at[4],
              shape.status,
              shape.operators,
              shape.gaps,
              sizes,
              at[10],
              at[11],
              at[12],
              shape.token,
              Math.toIntExact(at[13])));
    }
    return rows;
  }

  private static void write(ByteArrayOutputStream out, long value) {
    long rest = (value << 1) ^ (value >> 63);
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      out.write((int) rest | 0x80);
    }
    out.write((int) rest);
  }

  private static long read(ByteBuffer in) {
    long zigzag = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      zigzag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
  }
}
