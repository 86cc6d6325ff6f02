package dev.reprise.capture.log;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.record.Records;
import java.util.Objects;

/**
 * Packs the hashes of the states that a slice of timers left. Most timers remove their key's state,
 * and the hash of that follows from the key, which the log has already.
 *
 * <pre>
 * hashes = for each eight timers: a bit for each that left nothing, lowest first: u8
 *          | the hash of each other: i64
 * </pre>
 */
final class TimerHashes {
  private TimerHashes() {}

  /** The hash of each timer's key, as an i64. */
  static Bytes ofKeys(Bytes fired) {
    var hashes = new ByteWriter();
    for (var all = new Records().reset(fired.array(), fired.from(), fired.to()); all.next(); ) {
      hashes.writeFixedLong(all.keyHash());
    }
    return Bytes.of(hashes);
  }

  /** Takes as many hashes of states as {@linkplain #ofKeys of keys}. */
  static void write(Bytes hashes, Bytes keys, ByteWriter out) {
    int count = hashes.length() / Long.BYTES;
    Objects.checkFromIndexSize(hashes.from(), hashes.length(), hashes.array().length);
    Objects.checkFromIndexSize(keys.from(), hashes.length(), keys.array().length);
    byte[] to = out.reserve(hashes.length() + count / Byte.SIZE + 1);
    long next = out.size();
    for (int first = 0; first < count; first += Byte.SIZE) {
      long head = next++;
      int emptied = 0;
      for (int bit = 0, bits = Math.min(Byte.SIZE, count - first); bit != bits; bit++) {
        long at = (long) (first + bit) * Long.BYTES;
        long hash = Unchecked.getLong(hashes.array(), hashes.from() + at);
        long left = hash ^ ofNothing(Unchecked.getLong(keys.array(), keys.from() + at));
        int some = (int) ((left | -left) >>> 63);
        Unchecked.putLong(to, next, hash);
        next += (long) Long.BYTES * some;
        emptied |= (1 - some) << bit;
      }
      Unchecked.putByte(to, head, emptied);
    }
    out.size((int) next);
  }

  static Bytes read(ByteReader in, Bytes keys) {
    var hashes = new ByteWriter();
    var each = new ByteReader().reset(keys.array(), keys.from(), keys.to());
    for (int timer = 0, bits = 0; each.remaining() > 0; timer++, bits >>>= 1) {
      bits = timer % Byte.SIZE == 0 ? in.readByte() : bits;
      long nothing = ofNothing(each.readFixedLong());
      hashes.writeFixedLong((bits & 1) == 0 ? in.readFixedLong() : nothing);
    }
    return Bytes.of(hashes);
  }

  private static long ofNothing(long keyHash) {
    return StateHash.ofState(keyHash, 0, NO_WAKE);
  }
}
