package dev.reprise.engine.task;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import java.util.Arrays;

/**
 * A place in timer order: time, then unsigned key hash, then unsigned key bytes. Unlike a count, it
 * means the same for one key alone, and for fixed code that sets other timers.
 */
final class TimerCursor {
  private final ByteWriter key = new ByteWriter();
  private long time;
  private long hash;

  void moveTo(long newTime, Bytes newKey) {
    time = newTime;
    hash = Keys.hash(newKey.array(), newKey.from(), newKey.length());
    key.clear();
    key.write(newKey.array(), newKey.from(), newKey.length());
  }

  void moveTo(long newTime, long newHash, ByteWriter newKey) {
    time = newTime;
    hash = newHash;
    key.clear();
    key.writeFew(newKey.array(), 0, newKey.size());
  }

  boolean isBefore(long otherTime, long otherHash, ByteWriter otherKey) {
    if (time != otherTime) {
      return time < otherTime;
    }
    if (hash != otherHash) {
      return Long.compareUnsigned(hash, otherHash) < 0;
    }
    return Arrays.compareUnsigned(key.array(), 0, key.size(), otherKey.array(), 0, otherKey.size())
        < 0;
  }

  long time() {
    return time;
  }

  Bytes key() {
    return Bytes.of(key);
  }
}
