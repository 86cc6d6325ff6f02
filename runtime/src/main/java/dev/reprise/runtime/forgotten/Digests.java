package dev.reprise.runtime.forgotten;

import static java.util.Comparator.comparingInt;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A sorted list of digests that never changes, held as it is stored. Numbers are big-endian.
 *
 * <pre>
 * 0          4                    12         16            20           24
 * | name     | length             | whole    | firstRecord | firstBlock | ...
 * </pre>
 */
final class Digests {
  private static final int BYTES = 24;
  private static final Comparator<Digest> ORDER =
      comparingInt(Digest::name).thenComparingLong(Digest::length).thenComparingInt(Digest::whole);

  /**
   * Each checksum is mixed with a second hash of the name.
   *
   * @param name the {@code hashCode} of the file's name, which decides its task
   * @param length how many bytes were read
   * @param whole the checksum of those
   */
  record Digest(int name, long length, int whole, int firstRecord, int firstBlock) {}

  private final ByteBuffer bytes;

  Digests(byte[] stored) {
    bytes = ByteBuffer.wrap(stored);
  }

  /** They must be in the order of their first three fields. */
  static Digests of(List<Digest> sorted) {
    var bytes = ByteBuffer.allocate(sorted.size() * BYTES);
    for (Digest it : sorted) {
      bytes.putInt(it.name).putLong(it.length).putInt(it.whole);
      bytes.putInt(it.firstRecord).putInt(it.firstBlock);
    }
    return new Digests(bytes.array());
  }

  int size() {
    return bytes.capacity() / BYTES;
  }

  ByteBuffer stored() {
    return bytes.duplicate();
  }

  private Digest get(int index) {
    int at = index * BYTES;
    return new Digest(
        bytes.getInt(at),
        bytes.getLong(at + 4),
        bytes.getInt(at + 12),
        bytes.getInt(at + 16),
        bytes.getInt(at + 20));
  }

  /** Those that do not come before this one. */
  private Stream<Digest> from(Digest first) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (ORDER.compare(get(middle), first) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return IntStream.range(low, size()).mapToObj(this::get);
  }

  Stream<Digest> named(int name) {
    return from(new Digest(name, -1, 0, 0, 0)).takeWhile(it -> it.name == name);
  }

  boolean has(Digest digest) {
    return from(digest).limit(1).anyMatch(it -> ORDER.compare(it, digest) == 0);
  }

  Digests only(Predicate<Digest> wanted) {
    return of(IntStream.range(0, size()).mapToObj(this::get).filter(wanted).toList());
  }

  Digests plus(Digests other) {
    var both = ByteBuffer.allocate((size() + other.size()) * BYTES);
    for (int own = 0, its = 0; both.hasRemaining(); ) {
      if (its == other.size() || (own < size() && ORDER.compare(get(own), other.get(its)) <= 0)) {
        both.put(bytes.array(), own++ * BYTES, BYTES);
      } else {
        both.put(other.bytes.array(), its++ * BYTES, BYTES);
      }
    }
    return new Digests(both.array());
  }
}
