package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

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
  /**
   * Sorts by {@code number} and {@code nanos}, then by the bytes from {@code sortFrom} to {@code
   * keyEnd}.
   */
  private record Key(int item, long number, long nanos, int start, int sortFrom, int keyEnd) {}

  private final Shape collection;
  private final ByteWriter out;
  private final int start;
  private final List<Key> keys;
  private int itemStart;
  private int count;

  public CollectionWriter(Shape collection, ByteWriter out) {
    this.collection = collection;
    this.out = out;
    this.keys = collection.kind() == Kind.LIST ? List.of() : new ArrayList<>();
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
    keys.add(new Key(keys.size(), number, nanos, itemStart, key.position(), keyEnd));
  }

  /** Ends the collection, dropping a set's repeats. Returns false if a map has a key twice. */
  public boolean finish() {
    if (count == 0) {
      return true;
    }
    if (collection.kind() != Kind.LIST) {
      return finishInOrder();
    }
    out.fillInVarint(start - 1, 2L * count);
    out.writeByte(0);
    return true;
  }

  private boolean finishInOrder() {
    byte[] items = Arrays.copyOfRange(out.array(), start, out.size());
    var sorted = new ArrayList<Key>(keys.size());
    for (Key key : keys.stream().sorted(this::compare).toList()) {
      if (sorted.isEmpty() || compare(sorted.getLast(), key) != 0) {
        sorted.add(key);
      }
    }
    int end = out.size();
    out.size(start - 1);

    out.writeZigzag(sorted.size());
    for (Key key : sorted) {
      int itemEnd = key.item + 1 < count ? keys.get(key.item + 1).start : end;
      out.write(items, key.start - start, itemEnd - key.start);
    }
    out.writeByte(0);
    return collection.kind() != Kind.MAP || sorted.size() == count;
  }

  private int compare(Key a, Key b) {
    int order =
        a.number != b.number ? Long.compare(a.number, b.number) : Long.compare(a.nanos, b.nanos);
    return order != 0
        ? order
        : Arrays.compareUnsigned(
            out.array(), a.sortFrom, a.keyEnd, out.array(), b.sortFrom, b.keyEnd);
  }
}
