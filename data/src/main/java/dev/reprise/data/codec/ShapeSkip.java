package dev.reprise.data.codec;

import dev.reprise.data.bytes.ByteReader;
import org.jspecify.annotations.Nullable;

/** Passes over the values of a shape that is not recursive and has no sealed type. */
final class ShapeSkip {
  private static final ShapeSkip[] NO_PARTS = {};

  private final Kind kind;
  private final ShapeSkip[] parts;
  private @Nullable Coder scalar; // Racy, but a coder's fields are final.

  ShapeSkip(Shape shape) {
    kind = shape.kind();
    parts =
        switch (kind) {
          case RECORD ->
              shape.members().stream()
                  .map(it -> new ShapeSkip(it.shape()))
                  .toArray(ShapeSkip[]::new);
          case MAP -> new ShapeSkip[] {new ShapeSkip(shape.key()), new ShapeSkip(shape.element())};
          case NULLABLE, LIST, SET -> new ShapeSkip[] {new ShapeSkip(shape.element())};
          default -> NO_PARTS;
        };
  }

  void skip(ByteReader in) {
    switch (kind) {
      case STRING, BYTES -> in.skip(in.readVarint() >>> 1);
      case BOOLEAN, BYTE, SHORT, CHAR, INT, LONG, ENUM -> in.readVarint();
      case DOUBLE -> in.skip(Double.BYTES);
      case RECORD -> skipParts(in);
      case NULLABLE -> {
        if (in.readVarint() != 0) {
          parts[0].skip(in);
        }
      }
      case LIST, SET, MAP -> {
        for (int left = CollectionWriter.readCount(in);
            left > 0;
            left = CollectionWriter.next(left, in)) {
          skipParts(in);
        }
      }
      default -> {
        Coder coder = scalar == null ? ScalarCoders.of(kind, "A value") : scalar;
        scalar = coder;
        coder.read(in, 0);
      }
    }
  }

  private void skipParts(ByteReader in) {
    for (ShapeSkip part : parts) {
      part.skip(in);
    }
  }
}
