package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import org.jspecify.annotations.Nullable;

/** Encodes one part of a value. {@code depth} counts the records around that part. */
public interface Coder {
  void write(@Nullable Object value, ByteWriter out, int depth);

  @Nullable Object read(ByteReader in, int depth);

  /** Refuses a null in the field called {@code where}. */
  static Object present(@Nullable Object value, String where) {
    if (value == null) {
      throw missing(where);
    }
    return value;
  }

  private static IllegalArgumentException missing(String where) {
    return new IllegalArgumentException(
        where + " is null. Give it a value, or declare it @Nullable or Optional in a record.");
  }
}
