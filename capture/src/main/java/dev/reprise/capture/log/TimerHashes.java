package dev.reprise.capture.log;

import static dev.reprise.state.KeyedState.NO_WAKE;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.record.Records;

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

  /** Returns false unless there is one hash for each timer. The caller then drops what it wrote. */
  static boolean write(Bytes hashes, Bytes fired, ByteWriter out) {
    var timers = new Records().reset(fired.array(), fired.from(), fired.to());
    int bits = 0;
    for (int at = hashes.from(), timer = 0; at < hashes.to(); at += Long.BYTES, timer++) {
      if (!timers.next()) {
        return false;
      }
      if (timer % Byte.SIZE == 0) {
        bits = out.size();
        out.writeByte(0);
      }
      long hash = LittleEndian.getLong(hashes.array(), at);
      int emptied = hash == ofNothing(timers) ? 1 : 0;
      out.array()[bits] |= (byte) (emptied << (timer % Byte.SIZE));
      out.writeLowBytes(hash, Long.BYTES * (1 - emptied));
    }
    return !timers.next();
  }

  static Bytes read(ByteReader in, Bytes fired) {
    var hashes = new ByteWriter();
    var timers = new Records().reset(fired.array(), fired.from(), fired.to());
    for (int timer = 0, bits = 0; timers.next(); timer++, bits >>>= 1) {
      bits = timer % Byte.SIZE == 0 ? in.readByte() : bits;
      hashes.writeFixedLong((bits & 1) == 0 ? in.readFixedLong() : ofNothing(timers));
    }
    return Bytes.of(hashes);
  }

  private static long ofNothing(Records timer) {
    return StateHash.ofState(timer.keyHash(), 0, NO_WAKE);
  }
}
