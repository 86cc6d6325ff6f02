package dev.reprise.formats.fields;

import static dev.reprise.data.bytes.LittleEndian.HIGH_BITS;
import static dev.reprise.data.bytes.LittleEndian.ONES;
import static dev.reprise.data.bytes.LittleEndian.lowBytes;
import static dev.reprise.data.bytes.Unchecked.getLong;

import dev.reprise.api.Format;
import dev.reprise.data.bytes.Varints;
import org.jspecify.annotations.Nullable;

/**
 * Says where the fields of a format's records seem to end. It needs no schema, so it serves every
 * version of one. A wrong answer costs bytes, and loses none.
 */
sealed interface Syntax {
  /** How far beyond a record a syntax may read. */
  int LOOK_AHEAD = 32;

  /**
   * The length of the field at an offset: positive for text, and negative for anything else. It may
   * go beyond the record's end.
   */
  int field(byte[] record, int at, int end);

  /** Null for JSON, which has skeletons, and for formats of which nothing is known. */
  static @Nullable Syntax of(Format<?> format) {
    return switch (format) {
      case Format.Avro _, Format.RegistryAvro _ -> new Avro();
      case Format.Protobuf _, Format.RegistryProtobuf _ -> new Protobuf();
      case Format.Csv csv -> new Separated((byte) csv.separator());
      case Format.Text _ -> new Separated((byte) ' ');
      case Format.Messages<?, ?> messages -> of(messages.value());
      case Format.Mended<?> mended -> of(mended.format());
      default -> null;
    };
  }

  /** 0 if the first {@code count} bytes of a word, or all eight, are ASCII and not controls. */
  private static long unprintable(long word, int count) {
    return lowBytes((word - ' ' * ONES | word) & HIGH_BITS, count);
  }

  /** The number that starts a word, if it takes at most two bytes. */
  private static int shortVarint(long word) {
    return (int) Varints.take(word) & 0x3FFF;
  }

  /** A varint, with the text that follows if it seems to be that text's length. */
  record Avro() implements Syntax {
    @Override
    public int field(byte[] record, int at, int end) {
      long word = getLong(record, at);
      int width = Varints.width(word);
      int size = shortVarint(word) >>> 1;
      int outOfRange = (size - 2) | (2 - width) | (end - at - width - size);
      long against =
          (word & 1) | (outOfRange >> 31) | unprintable(getLong(record, (long) at + width), size);
      return against == 0 ? width + size : -width;
    }
  }

  /** A tag with its value, or only with its length if a nested message seems to follow. */
  record Protobuf() implements Syntax {
    @Override
    public int field(byte[] record, int at, int end) {
      long tag = getLong(record, at);
      int head = Varints.width(tag);
      long value = getLong(record, (long) at + head);
      int type = (int) tag & 7;
      if (type == 1 || type == 5) {
        return -head - (type == 1 ? Long.BYTES : Integer.BYTES);
      }
      head += Varints.width(value);
      int size = shortVarint(value);
      return type == 2 && unprintable(getLong(record, (long) at + head), size) == 0
          ? head + size
          : -head;
    }
  }

  /** Text with the separator that ends it. */
  record Separated(byte separator) implements Syntax {
    @Override
    public int field(byte[] record, int at, int end) {
      for (int next = at; next < end; next += Long.BYTES) {
        long word = getLong(record, next) ^ ((separator & 0xFF) * ONES);
        long found = (word - ONES) & ~word & HIGH_BITS;
        if (found != 0) {
          return next - at + Long.numberOfTrailingZeros(found) / 8 + 1;
        }
      }
      return end - at;
    }
  }
}
