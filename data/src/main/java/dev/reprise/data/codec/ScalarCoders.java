package dev.reprise.data.codec;

import static dev.reprise.data.codec.Coder.present;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The coders of scalars. Each common kind has a class, which is small enough to inline. */
final class ScalarCoders {
  private ScalarCoders() {}

  static Coder of(Kind kind, String where) {
    return switch (kind) {
      case STRING -> new OfString(where);
      case LONG -> new OfLong(where);
      case BOOLEAN -> new OfBoolean(where);
      case DECIMAL -> new OfDecimal(where);
      case INSTANT -> new OfInstant(where);
      case UUID -> new OfUuid(where);
      default -> new OfAnyKind(kind, where);
    };
  }

  private record OfString(String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      Scalars.writeString((String) present(value, where), out);
    }

    @Override
    public Object read(ByteReader in, int depth) {
      return Scalars.readString(in);
    }
  }

  private record OfLong(String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      out.writeZigzag((Long) present(value, where));
    }

    @Override
    public Object read(ByteReader in, int depth) {
      return in.readZigzag();
    }
  }

  private record OfBoolean(String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      out.writeByte((Boolean) present(value, where) ? 1 : 0);
    }

    @Override
    public Object read(ByteReader in, int depth) {
      return Scalars.readBoolean(in);
    }
  }

  private record OfDecimal(String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      Decimals.write((BigDecimal) present(value, where), out);
    }

    @Override
    public Object read(ByteReader in, int depth) {
      return Decimals.read(in);
    }
  }

  private record OfInstant(String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      Scalars.writeInstant((Instant) present(value, where), out);
    }

    @Override
    public Object read(ByteReader in, int depth) {
      return Scalars.readInstant(in);
    }
  }

  private record OfUuid(String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      Scalars.writeUuid((UUID) present(value, where), out);
    }

    @Override
    public Object read(ByteReader in, int depth) {
      return Scalars.readUuid(in);
    }
  }

  private record OfAnyKind(Kind kind, String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      Scalars.write(kind, present(value, where), out);
    }

    @Override
    public Object read(ByteReader in, int depth) {
      return Scalars.read(kind, in);
    }
  }
}
