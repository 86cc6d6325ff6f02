package dev.reprise.engine.output;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Malformed;

/**
 * The {@linkplain ReadingOrder reading position} of each of a batch's records, if its edge carries
 * those.
 *
 * <pre>
 * positions = count: varint | length: varint | each one's difference from the last: zigzag
 * </pre>
 */
public final class ReadingPositions {
  public static final ReadingPositions NONE = new ReadingPositions(0, new byte[0]);

  private final int count;
  private final byte[] differences;

  private ReadingPositions(int count, byte[] differences) {
    this.count = count;
    this.differences = differences;
  }

  public boolean isEmpty() {
    return count == 0;
  }

  public long[] toArray() {
    long[] all = new long[count];
    var in = new ByteReader(differences);
    long position = 0;
    for (int i = 0; i < count; i++) {
      all[i] = position += in.readZigzag();
    }
    return all;
  }

  public void writeTo(ByteWriter out) {
    out.writeVarint(count);
    out.writeVarint(differences.length);
    out.write(differences);
  }

  public static ReadingPositions readFrom(ByteReader in) {
    long count = in.readVarint();
    long length = in.readVarint();
    if (count < 0 || count > length || length > in.remaining()) {
      throw new Malformed("a batch claims " + count + " positions, which its frame can't hold");
    }
    byte[] differences = new byte[(int) length];
    System.arraycopy(in.array(), in.skip(length), differences, 0, differences.length);
    return new ReadingPositions((int) count, differences);
  }

  /** Gathers the positions of one route's next batch. */
  public static final class Writer {
    private final ByteWriter differences = new ByteWriter(0);
    private int count;
    private long last;

    public void add(long position) {
      differences.writeZigzag(position - last);
      last = position;
      count++;
    }

    /** Returns the positions so far, and starts the next batch. */
    public ReadingPositions take() {
      var taken = count == 0 ? NONE : new ReadingPositions(count, differences.toArray());
      differences.clear();
      count = 0;
      last = 0;
      return taken;
    }
  }
}
