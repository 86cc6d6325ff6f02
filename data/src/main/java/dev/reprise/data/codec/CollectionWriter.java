package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Writes one list, set or map in canonical form: a single Avro block, with a set's elements and a
 * map's keys in order. Whole numbers, times and enums sort by value, strings by code point, and
 * other keys by their encoding.
 *
 * <pre>
 * count | items | 0        or, if empty,        0
 * </pre>
 */
public final class CollectionWriter {
  // Each key has four longs. It sorts by its number and nanos, and then by a range of its bytes.
  private static final int NUMBER = 0;
  private static final int NANOS = 1;
  private static final int RANGE = 2;
  private static final int START = 3;
  private static final int STRIDE = 4;
  private static final int FEW = 24;
  private static final long[] NO_KEYS = {};

  private final Shape collection;
  private final ByteWriter out;
  private final int start;
  private long[] keys = NO_KEYS;
  private boolean inOrder = true;
  private int itemStart;
  private int count;

  public CollectionWriter(Shape collection, ByteWriter out) {
    this.collection = collection;
    this.out = out;
    out.writeByte(0);
    start = out.size();
  }

  /** Reads the count of the next block, which is 0 at the end. */
  public static int readCount(ByteReader in) {
    long count = in.readZigzag();
    if (count < 0) {
      count = -count;
      in.readZigzag(); // The block's size in bytes.
    }
    if (count < 0 || count > in.remaining()) {
      throw new Malformed(count + " items can't fit in " + in.remaining() + " bytes");
    }
    return (int) count;
  }

  /**
   * Counts off an item that has been read, and returns how many follow in this or the next block.
   */
  public static int next(int left, ByteReader in) {
    return left > 1 ? left - 1 : readCount(in);
  }

  /** Call before writing an element or a key. */
  public void beginKey() {
    itemStart = out.size();
    count++;
  }

  /** Call after writing an element or a key, with where it ends. A map's value follows it. */
  public void endKey(int keyEnd) {
    if (collection.kind() == Kind.LIST) {
      return;
    }
    var key = new ByteReader().reset(out.array(), itemStart, keyEnd);
    long number = 0;
    long nanos = 0;
    switch (collection.key().kind()) {
      case BYTE, SHORT, CHAR, INT, LONG, ENUM, LOCAL_DATE, LOCAL_TIME -> number = key.readZigzag();
      case INSTANT, DURATION, LOCAL_DATE_TIME -> {
        number = key.readZigzag();
        nanos = key.readZigzag();
      }
      case STRING, BYTES -> key.readZigzag();
      default -> {}
    }
    int at = (count - 1) * STRIDE;
    if (at == keys.length) {
      keys = Arrays.copyOf(keys, 2 * at + 6 * STRIDE);
    }
    keys[at + NUMBER] = number;
    keys[at + NANOS] = nanos;
    keys[at + RANGE] = (long) key.position() << 32 | keyEnd;
    keys[at + START] = itemStart;
    inOrder = inOrder && (count == 1 || compare(count - 2, count - 1) < 0);
  }

  /** Ends the collection, dropping a set's repeats. Returns false if a map has a key twice. */
  public boolean finish() {
    if (count == 0) {
      return true;
    }
    if (!inOrder) {
      return finishInOrder();
    }
    out.fillInVarint(start - 1, 2L * count);
    out.writeByte(0);
    return true;
  }

  private boolean finishInOrder() {
    int[] sorted = sorted();
    int distinct = 1;
    for (int i = 1; i < count; i++) {
      if (compare(sorted[distinct - 1], sorted[i]) != 0) {
        sorted[distinct++] = sorted[i];
      }
    }
    int end = out.size();
    byte[] items = Arrays.copyOfRange(out.array(), start, end + 32);
    out.size(start - 1);

    out.writeZigzag(distinct);
    for (int i = 0; i < distinct; i++) {
      int item = sorted[i];
      int from = (int) keys[item * STRIDE + START];
      int to = item + 1 < count ? (int) keys[(item + 1) * STRIDE + START] : end;
      out.writeFew(items, from - start, to - from);
    }
    out.writeByte(0);
    return collection.kind() != Kind.MAP || distinct == count;
  }

  private int[] sorted() {
    if (count > FEW) {
      return IntStream.range(0, count).boxed().sorted(this::compare).mapToInt(it -> it).toArray();
    }
    int[] sorted = new int[count];
    for (int item = 1; item < count; item++) {
      int at = item;
      for (; at > 0 && compare(sorted[at - 1], item) > 0; at--) {
        sorted[at] = sorted[at - 1];
      }
      sorted[at] = item;
    }
    return sorted;
  }

  private int compare(int first, int second) {
    int a = first * STRIDE;
    int b = second * STRIDE;
    if (keys[a + NUMBER] != keys[b + NUMBER]) {
      return Long.compare(keys[a + NUMBER], keys[b + NUMBER]);
    }
    if (keys[a + NANOS] != keys[b + NANOS]) {
      return Long.compare(keys[a + NANOS], keys[b + NANOS]);
    }
    byte[] bytes = out.array();
    int one = (int) (keys[a + RANGE] >>> 32);
    int other = (int) (keys[b + RANGE] >>> 32);
    int oneEnd = (int) keys[a + RANGE];
    int otherEnd = (int) keys[b + RANGE];
    return one < oneEnd && other < otherEnd && bytes[one] != bytes[other]
        ? Byte.compareUnsigned(bytes[one], bytes[other])
        : Arrays.compareUnsigned(bytes, one, oneEnd, bytes, other, otherEnd);
  }
}
