package dev.reprise.formats.fields;

import static dev.reprise.formats.fields.FieldPattern.STEP;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import org.jspecify.annotations.Nullable;

/** Gives back the exact bytes of the records that a {@link FieldPacker} packed, in order. */
public final class FieldUnpacker {
  private final ByteWriter record = new ByteWriter();
  private @Nullable FieldPlace[] places = {};
  private byte[] packed = {};
  private long bit;
  private long lastBit;

  /**
   * Reads the next record, whose bytes last until the one after.
   *
   * @throws Malformed if it is damaged, or needs patterns that this has not seen
   */
  public Bytes unpack(ByteReader in) {
    packed = in.array();
    bit = 8L * in.position();
    lastBit = 8L * in.limit();
    if (take(1) == 1) {
      places = new FieldPlace[FieldPlace.COUNT];
    }
    check(places.length > 0);
    record.clear();
    for (int place = 0, key = 0; key < FieldPlace.LAST; place = FieldPlace.after(place, key)) {
      check(record.size() < FieldPacker.MAX_RECORD_BYTES);
      key =
          field(
              FieldPlace.of(places, place),
              record.reserve(FieldPlace.MAX_FIELD_BYTES + Long.BYTES));
      record.size(record.size() + (key & FieldPlace.LENGTH));
    }
    in.position((int) Math.ceilDiv(bit, 8));
    return Bytes.of(record);
  }

  /** Puts a field after the record's end, and returns its key. */
  private int field(FieldPlace place, byte[] to) {
    int number = (int) take(place.numberBits);
    if (number == 0) {
      return misfit(place, to);
    }
    check(number <= place.inOrder.size());
    FieldPattern pattern = place.inOrder.get(number - 1);
    int at = record.size();
    for (FieldPattern step = pattern; step != null; step = step.rest, at += STEP) {
      long word = step.values | Long.expand(take(step.varyingBits), step.varying);
      LittleEndian.putLong(to, at, step.hex ? Digits.unfoldHex(word) : word);
    }
    return pattern.key;
  }

  private int misfit(FieldPlace place, byte[] to) {
    int key = (int) take(Byte.SIZE);
    for (int at = 0, length = key & FieldPlace.LENGTH; at < length; at += STEP) {
      LittleEndian.putLong(to, record.size() + at, take(Byte.SIZE * Math.min(STEP, length - at)));
    }
    place.learn(key, to, record.size());
    return key;
  }

  private long take(int count) {
    check(bit + count <= lastBit);
    long word = LittleEndian.getPartialLong(packed, (int) (bit >>> 3), Long.BYTES) >>> (bit & 7);
    bit += count;
    return word & ~(-1L << count);
  }

  private static void check(boolean sound) {
    if (!sound) {
      throw new Malformed("a log's packed fields are damaged");
    }
  }
}
