package dev.reprise.store;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/** Reads that return exactly the bytes that were written, or throw {@link Damaged}. */
public final class Checked {
  /** A longer extent is allocated only once the store has shown that it holds that much. */
  private static final int TRUSTED_LENGTH = 64 << 20;

  private static final int CASTAGNOLI = 0x82f63b78;

  /** At index k, x to the power of the bits in 2^k bytes. */
  private static final int[] POWERS =
      IntStream.iterate(Integer.MIN_VALUE >>> 8, power -> multiply(power, power))
          .limit(Long.SIZE)
          .toArray();

  private Checked() {}

  public static byte[] read(Store store, StoredObject object) throws IOException {
    if (object.isPiece()) {
      return read(
          store, new Extent(object.name(), object.start(), (int) object.length(), object.crc32c()));
    }
    byte[] bytes = store.read(object.name());
    checkLength(object, bytes.length);
    checkSum(object.name(), object.crc32c(), crc32c(bytes));
    return bytes;
  }

  public static byte[] read(Store store, Extent extent) throws IOException {
    String name = extent.object();
    long end = extent.offset() + extent.length();
    String what = name + " from byte " + extent.offset() + " to " + end;
    if (extent.offset() < 0 || extent.length() < 0 || end < 0) {
      throw new Damaged(what + " is not a possible range");
    }
    checkBeforeAllocating(store, name, end, extent.length());
    byte[] bytes = new byte[extent.length()];
    if (store.read(name, extent.offset(), ByteBuffer.wrap(bytes)) < bytes.length) {
      throw new Damaged(what + " is cut short");
    }
    checkSum(what, extent.crc32c(), crc32c(bytes));
    return bytes;
  }

  /** Takes a piece out of bytes that were read from its pack, from the offset {@code from} on. */
  public static byte[] cut(StoredObject piece, byte[] read, long from) throws Damaged {
    if (piece.end() - from > read.length) {
      throw new Damaged(piece.name() + " is cut short: it ends before byte " + piece.end());
    }
    byte[] bytes =
        Arrays.copyOfRange(read, (int) (piece.start() - from), (int) (piece.end() - from));
    checkSum(piece.name(), piece.crc32c(), crc32c(bytes));
    return bytes;
  }

  /**
   * Makes {@code name} a checked copy by way of this process. The bytes pass through aligned native
   * memory, which is no work for the collector, and which both kinds of store write without
   * copying.
   */
  public static void copy(Store source, StoredObject original, Store target, String name)
      throws IOException {
    if (original.length() < 0 || original.length() >= Integer.MAX_VALUE) {
      throw new Damaged(original.name() + " can't be " + original.length() + " bytes long");
    }
    checkBeforeAllocating(source, original.name(), original.end(), original.length());
    long room = original.length() + 1; // One byte more shows an object that is too long.
    try (var buffer = CopyBuffer.of(room)) {
      ByteBuffer bytes = buffer.first(room);
      checkLength(original, source.read(original, 0, bytes));
      checkSum(original.name(), original.crc32c(), crc32c(bytes.flip()));
      target.put(new StoredObject(name, original.length(), original.crc32c()), bytes);
    }
  }

  /** What it takes to check an object with this content. The buffers' positions stay. */
  public static StoredObject describe(String name, ByteBuffer... content) {
    return new StoredObject(name, length(content), crc32c(content));
  }

  public static long length(ByteBuffer... content) {
    long length = 0;
    for (ByteBuffer buffer : content) {
      length += buffer.remaining();
    }
    return length;
  }

  public static int crc32c(byte[] bytes) {
    return crc32c(bytes, 0, bytes.length);
  }

  public static int crc32c(byte[] bytes, int offset, int length) {
    var crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }

  /** The checksum of the buffers' remaining bytes. Their positions stay. */
  public static int crc32c(ByteBuffer... content) {
    var crc = new CRC32C();
    for (ByteBuffer buffer : content) {
      crc.update(buffer.duplicate());
    }
    return (int) crc.getValue();
  }

  /** The checksum of two pieces one after the other, from theirs, without reading either. */
  public static int concatenate(int firstCrc32c, int secondCrc32c, long secondLength) {
    // Appending n bytes multiplies the first checksum by x^(8n), modulo the CRC's polynomial.
    int shifted = firstCrc32c;
    for (long n = secondLength; n != 0; n &= n - 1) {
      shifted = multiply(shifted, POWERS[Long.numberOfTrailingZeros(n)]);
    }
    return shifted ^ secondCrc32c;
  }

  /** In a CRC's bit order, where the highest bit stands for x^0. */
  private static int multiply(int a, int b) {
    int product = 0;
    for (; a != 0; a <<= 1) {
      product ^= b & (a >> 31);
      b = (b >>> 1) ^ (CASTAGNOLI & -(b & 1));
    }
    return product;
  }

  public static void checkLength(StoredObject object, long actual) throws Damaged {
    if (actual != object.length()) {
      throw new Damaged(
          "%s is damaged: it has %d bytes, and %d were written"
              .formatted(object.name(), actual, object.length()));
    }
  }

  private static void checkBeforeAllocating(Store store, String name, long end, long length)
      throws IOException {
    if (length > TRUSTED_LENGTH && store.read(name, end - 1, ByteBuffer.allocate(1)) < 1) {
      throw new Damaged(name + " is cut short: it ends before byte " + end);
    }
  }

  private static void checkSum(String what, int expected, int actual) throws Damaged {
    if (actual != expected) {
      throw new Damaged(
          "%s is damaged: its checksum is %08x, and %08x was written"
              .formatted(what, actual, expected));
    }
  }
}
