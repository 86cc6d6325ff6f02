package dev.reprise.capture.log;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.Extent;
import dev.reprise.store.Store;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;

/**
 * A Bloom filter of the keys that one segment of a log handled and the lines that it wrote, with
 * their line feeds. A hash sets five bits of one word, so adding it is one load and one store.
 *
 * <p>The filters of up to {@link #GROUP} segments are stored as one block, cut so that all that any
 * hash needs of them is one page of about 1 KB:
 *
 * <pre>
 * block = page, 255 times
 * page  = 8 words of each segment's filter, in order of segment: i64... | CRC32C of those: i32
 * </pre>
 */
public final class SegmentFilter {
  public static final int GROUP = 16;

  private static final int PAGES = 255;
  private static final int PAGE_WORDS = 8;
  private static final int WORDS = PAGES * PAGE_WORDS;

  private final long[] words = new long[WORDS];

  /** Adds hashes, and returns how many bits that set. */
  public int add(long[] hashes, int count) {
    long[] filter = words;
    int newBits = 0;
    for (int i = 0; i < count; i++) {
      int at = word(hashes[i]);
      long bits = bits(hashes[i]);
      newBits += Long.bitCount(bits & ~filter[at]);
      filter[at] |= bits;
    }
    return newBits;
  }

  /** About how often a filter with so many bits set says "maybe" of a hash that it lacks. */
  static double shareWrong(int bitsSet) {
    double set = bitsSet / (double) (WORDS * Long.SIZE);
    return 0.9 * set * set * set * set; // A fit; words fill unevenly, so it is not the fifth power.
  }

  // The top bits of a key's hash choose its task, so they are much the same within one log.
  private static int word(long hash) {
    return (int) ((((hash >>> 30) & 0xFFFF) * WORDS) >>> 16);
  }

  private static long bits(long hash) {
    return (1L << hash)
        | (1L << (hash >>> 6))
        | (1L << (hash >>> 12))
        | (1L << (hash >>> 18))
        | (1L << (hash >>> 24));
  }

  /** Writes the block of a log's next filters. */
  public static void writeGroup(List<SegmentFilter> group, ByteBuffer to) {
    ByteBuffer page = ByteBuffer.allocate(pageBytes(group.size())).order(ByteOrder.LITTLE_ENDIAN);
    int checked = page.capacity() - Integer.BYTES;
    var pageWords = page.asLongBuffer();
    for (int number = 0; number < PAGES; number++) {
      pageWords.clear();
      for (SegmentFilter filter : group) {
        pageWords.put(filter.words, number * PAGE_WORDS, PAGE_WORDS);
      }
      to.put(page.putInt(checked, Checked.crc32c(page.array(), 0, checked)).array());
    }
  }

  private static int pageBytes(int segments) {
    return segments * PAGE_WORDS * Long.BYTES + Integer.BYTES;
  }

  /** Reads one page of a block, and says for each of its segments whether it may have the hash. */
  public static boolean[] lookUp(Store store, Extent block, long hash) throws IOException {
    int segments = (block.length() / PAGES - Integer.BYTES) / (PAGE_WORDS * Long.BYTES);
    if (segments < 1 || segments > GROUP || pageBytes(segments) * PAGES != block.length()) {
      throw new Damaged(block.object() + " has a filter of an impossible length");
    }
    byte[] page = new byte[pageBytes(segments)];
    long offset = block.offset() + (long) (word(hash) / PAGE_WORDS) * page.length;
    int checked = page.length - Integer.BYTES;
    if (store.read(block.object(), offset, ByteBuffer.wrap(page)) < page.length
        || Checked.crc32c(page, 0, checked) != LittleEndian.getInt(page, checked)) {
      throw new Damaged(block.object() + " is damaged: a filter's checksum is wrong");
    }
    boolean[] maybe = new boolean[segments];
    for (int segment = 0; segment < segments; segment++) {
      int at = (segment * PAGE_WORDS + word(hash) % PAGE_WORDS) * Long.BYTES;
      maybe[segment] = (~LittleEndian.getLong(page, at) & bits(hash)) == 0;
    }
    return maybe;
  }
}
