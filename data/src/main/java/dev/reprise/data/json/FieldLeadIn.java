package dev.reprise.data.json;

import static dev.reprise.data.bytes.LittleEndian.lowBytes;

import org.jspecify.annotations.Nullable;

/**
 * Up to 16 bytes that once led from one value to the next, such as {@code , "depot": }, and the
 * field that they named. Seeing the same bytes again is far cheaper than parsing them.
 */
@SuppressWarnings("ReferenceEquality")
final class FieldLeadIn {
  static final int MAX_BYTES = 16;

  private long first;
  private long second;
  private long firstMask;
  private long secondMask;
  private @Nullable MemberNames names;
  int length;
  int field;

  /** Whether the two words start with this lead, in an object that has these names. */
  boolean matches(long firstWord, long secondWord, MemberNames among) {
    return (((firstWord ^ first) & firstMask) | ((secondWord ^ second) & secondMask)) == 0
        && among == names;
  }

  void set(long firstWord, long secondWord, int bytes, MemberNames among, int named) {
    first = firstWord;
    second = secondWord;
    firstMask = lowBytes(-1, bytes);
    secondMask = lowBytes(-1, Math.max(0, bytes - 8));
    length = bytes;
    field = named;
    if (names != among) { // Spares the collector's write barrier.
      names = among;
    }
  }
}
