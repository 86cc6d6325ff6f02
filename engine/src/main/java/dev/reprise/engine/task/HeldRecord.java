package dev.reprise.engine.task;

import static java.util.Comparator.comparingLong;
import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Records;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.state.SnapshotReader;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Run;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A record that a barrier passed while it waited for timers. A snapshot keeps these in runs of
 * their own, with a cell for each key, so a rescale divides them as it does state.
 *
 * <pre>
 * value = entry...
 * entry = place: varint | watermark: zigzag | ordered: u8 | length: varint | record
 * </pre>
 *
 * @param place how many of its task's held records come before it
 * @param watermark the one that it is handled at, once all timers up to there have fired
 * @param ordered whether it came from one ordered partition
 */
public record HeldRecord(int place, long watermark, boolean ordered, Bytes bytes) {
  /** The most that an entry takes besides its record. */
  public static final int OVERHEAD_BYTES = 20;

  /** A cursor that stands on the record. */
  public Records cursor() {
    Records cursor = new Records().reset(bytes.array(), bytes.from(), bytes.to());
    cursor.next();
    return cursor;
  }

  /** The cells that store one task's records. */
  public static List<Cell> toCells(List<HeldRecord> records) {
    Map<Bytes, ByteWriter> values = new HashMap<>();
    for (HeldRecord record : records) {
      Records at = record.cursor();
      var key = new Bytes(at.array(), at.keyOffset(), at.keyOffset() + at.keyLength());
      ByteWriter out = values.computeIfAbsent(key, _ -> new ByteWriter(0));
      out.writeVarint(record.place);
      out.writeZigzag(record.watermark);
      out.writeByte(record.ordered ? 1 : 0);
      out.writeVarint(record.bytes.length());
      out.write(record.bytes.array(), record.bytes.from(), record.bytes.length());
    }
    return values.entrySet().stream()
        .map(it -> new Cell(it.getKey().toArray(), it.getValue().toArray(), KeyedState.NO_WAKE))
        .toList();
  }

  /**
   * The records in any tasks' runs, in an order that keeps each task's own, and in which the
   * watermark never falls.
   */
  public static List<HeldRecord> read(Store store, int keyGroups, List<Run> runs) {
    List<HeldRecord> records = new ArrayList<>();
    for (Cell cell : new SnapshotReader(store, keyGroups, runs)) {
      for (var in = new ByteReader(requireNonNull(cell.value())); in.remaining() > 0; ) {
        records.add(
            new HeldRecord(
                (int) in.readVarint(),
                in.readZigzag(),
                in.readByte() != 0,
                new Bytes(in.array(), in.skip(in.readVarint()), in.position())));
      }
    }
    records.sort(comparingLong(HeldRecord::watermark).thenComparingInt(HeldRecord::place));
    return records;
  }
}
