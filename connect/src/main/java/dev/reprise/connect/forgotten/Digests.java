package dev.reprise.connect.forgotten;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A sorted list of digests that never changes, held as it is stored. Numbers are big-endian.
 *
 * <pre>
 * 0          4          8                    16
 * | name     | check    | length             | ...
 * </pre>
 */
final class Digests {
  private static final int BYTES = 16;

  /**
   * @param name the {@code hashCode} of the file's name, which decides its task
   * @param check of the name and the bytes that were read
   * @param length how many those were
   */
  record Digest(int name, int check, long length) {}

  private final ByteBuffer bytes;

  Digests(byte[] stored) {
    bytes = ByteBuffer.wrap(stored);
  }

  /** They must be in the order of their {@code name}. */
  static Digests of(List<Digest> sorted) {
    var bytes = ByteBuffer.allocate(sorted.size() * BYTES);
    sorted.forEach(it -> bytes.putInt(it.name).putInt(it.check).putLong(it.length));
    return new Digests(bytes.array());
  }

  int size() {
    return bytes.capacity() / BYTES;
  }

  ByteBuffer stored() {
    return bytes.duplicate();
  }

  private int name(int index) {
    return bytes.getInt(index * BYTES);
  }

  private Digest get(int index) {
    return new Digest(
        name(index), bytes.getInt(index * BYTES + 4), bytes.getLong(index * BYTES + 8));
  }

  Stream<Digest> named(int name) {
    int low = 0;
    for (int high = size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (name(middle) < name) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return IntStream.range(low, size()).takeWhile(at -> name(at) == name).mapToObj(this::get);
  }

  Digests only(Predicate<Digest> wanted) {
    return of(IntStream.range(0, size()).mapToObj(this::get).filter(wanted).toList());
  }

  Digests plus(Digests other) {
    var both = ByteBuffer.allocate((size() + other.size()) * BYTES);
    for (int own = 0, its = 0; both.hasRemaining(); ) {
      if (its == other.size() || (own < size() && name(own) <= other.name(its))) {
        both.put(bytes.array(), own++ * BYTES, BYTES);
      } else {
        both.put(other.bytes.array(), its++ * BYTES, BYTES);
      }
    }
    return new Digests(both.array());
  }
}
