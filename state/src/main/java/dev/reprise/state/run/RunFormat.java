package dev.reprise.state.run;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.store.Checked;

/**
 * The stored form of a run. Numbers are little-endian. Every block ends in a CRC32C of its content,
 * mixed with its offset so that a block in the wrong place is damage too.
 *
 * <pre>
 * run         = partition* timer-block* summary? directory trailer
 * partition   = cell-block* index
 * cell-block  = cell*, by unsigned hash and key; cells with one hash share a block
 * cell        = hash: i64 | key length: varint | (value length + 1) * 2 + has wake: varint
 *               | key | value | wake: i64, if it has one
 * index       = blocks: i32 | (first hash: i64 | bytes from its start to the index: i32)*
 *               | filter: i64*
 * timer-block = (time less the one before: varint | key length: varint | key | copy?)*,
 *               by time, unsigned hash and key; the first time in a block is less zero
 * copy        = 0 | (value length + 2: varint | value); only in a run with copies
 * summary     = a copy of each partition's index, checksum included
 * directory   = (first hash: i64 | start: i64 | index start: i64) for each partition
 *               | (last time: i64 | last hash: i64 | start: i64) for each timer block
 *               | summary start: i64, if it has one
 * trailer     = directory start: i64 | partitions: i32 | timer blocks: i32 | key groups: i32
 *               | version: i32 | "RPRN"
 * </pre>
 *
 * A cell with no value and no wake time marks a removal. One key takes three small reads at most:
 * the directory, an index, and a block. {@link PartKeys} has the form of a key's parts.
 *
 * <p>A run of large cells has few keys in each partition, so it also has a summary, which gives all
 * of its indexes in one read.
 *
 * <p>Timers fire in order of time, and so would each take a read. While a task's state is not all
 * in memory, its runs therefore have copies of short values beside their timers.
 *
 * <p>The version is 1, plus 1 with a summary, plus 2 with copies.
 */
final class RunFormat {
  static final int PLAIN_VERSION = 1;
  static final int WITH_SUMMARY = 1;
  static final int WITH_COPIES = 2;
  static final int MAGIC = 0x4E525052;
  static final int CHECK_BYTES = 4;
  static final int TRAILER_BYTES = 28 + CHECK_BYTES;
  static final int DIRECTORY_ROW_BYTES = 24;
  static final int INDEX_ROW_BYTES = 12;

  /** No reader allocates more than this for one read. */
  static final int MAX_READ_BYTES = 256 << 20;

  private RunFormat() {}

  static int check(byte[] bytes, int from, int length, long offsetInRun) {
    return Checked.crc32c(bytes, from, length)
        ^ Long.hashCode((offsetInRun + 1) * 0x9E3779B97F4A7C15L);
  }

  /** Checks the block, with its checksum, that is at {@code from} of {@code bytes}. */
  static void verify(byte[] bytes, int from, int length, long offsetInRun) {
    int content = length - CHECK_BYTES;
    if (content < 0
        || from < 0
        || length > bytes.length - from
        || LittleEndian.getInt(bytes, from + content) != check(bytes, from, content, offsetInRun)) {
      throw new Malformed("the block at byte " + offsetInRun + " fails its checksum");
    }
  }

  /** The filter is a Bloom filter that keeps all of a key's bits in one word. */
  static int filterWord(long hash, int words) {
    return (int) (((hash & 0xFFFFFFFFL) * words) >>> 32);
  }

  static boolean passes(long filterWord, long hash) {
    return (filterBits(hash) & ~filterWord) == 0;
  }

  static long filterBits(long hash) {
    long mixed = hash * 0x9E3779B97F4A7C15L;
    return 1L << (mixed >>> 58)
        | 1L << (mixed >>> 52)
        | 1L << (mixed >>> 46)
        | 1L << (mixed >>> 40);
  }
}
