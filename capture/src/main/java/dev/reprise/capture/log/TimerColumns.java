package dev.reprise.capture.log;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.data.bytes.Unchecked;
import dev.reprise.data.record.Records;
import java.util.Arrays;

/**
 * Packs the timers that fired in one segment. Each column is one word of every timer of a slice,
 * and is packed by {@link VaryingBits}.
 *
 * <pre>
 * slice = timers: varint | 128 + key's words: u8 | column of each time, less the one before
 *         | a column for each word of: key's length: u8 | key | zeros
 * </pre>
 *
 * Those words are {@linkplain Digits#foldHex folded}. Formats 3 and 4 left them, and added no 128.
 */
final class TimerColumns {
  private static final int MOST_WORDS = 16;
  private static final int FOLDED = 128;

  /** What folds to 0. */
  private static final long ZEROS = '0' * LittleEndian.ONES;

  /** A timer as a record has, beside its key, two lengths and the time. */
  private static final int BESIDE_KEY = 10;

  private final VaryingBits[] columns = new VaryingBits[1 + MOST_WORDS];

  TimerColumns() {
    Arrays.setAll(columns, _ -> new VaryingBits());
  }

  /**
   * Packs a slice, unless it is empty, has a long key, or does not end with the timer at its
   * cursor.
   *
   * @param scratch any writer
   * @return whether it did; the caller then stores the {@link #firstTime}
   */
  boolean write(LogEntry.Timers slice, ByteWriter scratch, ByteWriter out) {
    Bytes fired = slice.fired();
    byte[] array = fired.array();
    int count = 0;
    int shortest = Byte.MAX_VALUE;
    int longest = 0;
    int last = fired.from();
    long before = 0;
    scratch.clear();
    byte[] cells = scratch.reserve(fired.length() + Long.BYTES);
    for (int at = last; at < fired.to(); count++) {
      int length = array[at];
      last = at;
      at += length + BESIDE_KEY;
      if (length < 0 || at > fired.to() || array[at - 1] != 0) {
        return false;
      }
      long time = Unchecked.getLong(array, at - 1L - Long.BYTES);
      Unchecked.putLong(cells, (long) count * Long.BYTES, time - before);
      before = time;
      shortest = Math.min(shortest, length);
      longest = Math.max(longest, length);
    }
    if (count == 0
        || before != slice.time()
        || !slice.key().equals(new Bytes(array, last + 1, last + 1 + array[last]))) {
      return false;
    }

    int words = longest / Long.BYTES + 1;
    int height = count * Long.BYTES;
    out.writeVarint(count);
    out.writeByte(FOLDED + words);
    Unchecked.putLong(cells, 0, 0);
    columns[0].write(cells, 0, height, Long.BYTES, out);
    for (int word = 0; word < words; word++) {
      if (shortest == longest) {
        gatherEven(fired, longest, word * Long.BYTES, cells);
      } else {
        gather(fired, word * Long.BYTES, cells);
      }
      Digits.foldHex(cells, 0, count);
      columns[1 + word].write(cells, 0, height, Long.BYTES, out);
    }
    return true;
  }

  /** Copies the word at an offset of each timer, with what folds to 0 where its key has ended. */
  private static void gather(Bytes fired, int offset, byte[] cells) {
    byte[] array = fired.array();
    for (long at = fired.from(), row = 0; at != fired.to(); row += Long.BYTES) {
      int length = Unchecked.getByte(array, at);
      // The time follows the key, so a word that starts within the key is within the record.
      long word = Unchecked.getLong(array, at + Math.min(offset, length));
      Unchecked.putLong(cells, row, ((word ^ ZEROS) & ofKey(length, offset)) ^ ZEROS);
      at += length + BESIDE_KEY;
    }
  }

  /** The same for keys of one length, which most are. No timer's place then waits for another's. */
  private static void gatherEven(Bytes fired, int length, int offset, byte[] cells) {
    byte[] array = fired.array();
    long kept = ofKey(length, offset);
    long padding = ZEROS & ~kept;
    long end = (long) fired.to() + offset;
    for (long at = (long) fired.from() + offset, row = 0; at != end; row += Long.BYTES) {
      Unchecked.putLong(cells, row, (Unchecked.getLong(array, at) & kept) | padding);
      at += length + BESIDE_KEY;
    }
  }

  /** The bits of the word at an offset of a timer that are its key's, or its length's. */
  private static long ofKey(int length, int offset) {
    return LittleEndian.lowBytes(-1, Math.max(0, 1 + length - offset));
  }

  /** Of a slice that could be packed. */
  static long firstTime(LogEntry.Timers slice) {
    Bytes fired = slice.fired();
    return LittleEndian.getLong(fired.array(), fired.from() + 1 + fired.array()[fired.from()]);
  }

  LogEntry.Timers read(long firstTime, Bytes payload) {
    var in = new ByteReader().reset(payload.array(), payload.from(), payload.to());
    long count = in.readVarint();
    int head = in.readByte();
    int words = head % FOLDED;
    if (count < 1 || count > 8L * payload.length() || words < 1 || words > MOST_WORDS) {
      throw new Malformed("a log has a slice of timers that can't be unpacked");
    }
    byte[][] cells = new byte[1 + words][];
    for (int column = 0; column <= words; column++) {
      cells[column] = columns[column].read(in, count * Long.BYTES, Long.BYTES);
    }
    var fired = new ByteWriter();
    byte[] key = new byte[words * Long.BYTES];
    long time = firstTime;
    for (int row = 0; row < count * Long.BYTES; row += Long.BYTES) {
      time += LittleEndian.getLong(cells[0], row);
      for (int word = 0; word < words; word++) {
        long cell = LittleEndian.getLong(cells[word + 1], row);
        LittleEndian.putLong(key, word * Long.BYTES, head < FOLDED ? cell : Digits.unfoldHex(cell));
      }
      if (key[0] < 0 || key[0] >= key.length) {
        throw new Malformed("a log has a timer whose key is longer than its columns");
      }
      Records.begin(fired, key, 1, key[0], time);
    }
    return new LogEntry.Timers(time, new Bytes(key, 1, 1 + key[0]), Bytes.of(fired));
  }
}
