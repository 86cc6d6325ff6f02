package dev.reprise.store;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Immutable bytes in the store, with what it takes to check them. They are either a whole object or
 * a <i>piece</i>, which is a range of an object that holds several.
 *
 * @param offset where a piece starts in the object of that name, and null for a whole object
 */
public record StoredObject(
    String name,
    long length,
    int crc32c,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Long offset) {

  public StoredObject {
    if (offset != null && (offset < 0 || length < 0 || length > Integer.MAX_VALUE - offset)) {
      throw new IllegalArgumentException(name + " can't have " + length + " bytes at " + offset);
    }
  }

  /** A whole object. */
  public StoredObject(String name, long length, int crc32c) {
    this(name, length, crc32c, null);
  }

  @JsonIgnore
  public boolean isPiece() {
    return offset != null;
  }

  /** Where its first byte is in the object of that name. */
  public long start() {
    return offset == null ? 0 : offset;
  }

  /** Just past its last byte. */
  public long end() {
    return start() + length;
  }

  /** Whether an object of its name and of this length can hold it. */
  public boolean fits(long objectLength) {
    return isPiece() ? end() <= objectLength : length == objectLength;
  }

  /** Whether {@code next} is the piece that starts where this one ends. */
  public boolean adjoins(StoredObject next) {
    return isPiece() && next.isPiece() && name.equals(next.name) && end() == next.start();
  }

  /** This piece and the one that it {@link #adjoins}, as one. */
  public StoredObject followedBy(StoredObject next) {
    int both = Checked.concatenate(crc32c, next.crc32c, next.length);
    return new StoredObject(name, length + next.length, both, offset);
  }

  /** Files in nodes' caches are named by a hash of this text, so a change to it empties those. */
  @Override
  public String toString() {
    String place = offset == null ? "" : ", offset=" + offset;
    return "StoredObject[name=" + name + ", length=" + length + ", crc32c=" + crc32c + place + "]";
  }
}
