package dev.reprise.data.json;

import static dev.reprise.data.bytes.Digits.NIBBLES;
import static dev.reprise.data.json.JsonOutput.putText;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Digits;
import dev.reprise.data.codec.Coders;
import dev.reprise.data.codec.Decimals;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.RecordWriter.Printer;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Prints the usual values of common types straight from their objects. Each leaves any other value,
 * and a null that is to be refused, to {@link ViaAvro}, whose text it must match. They are records
 * so that the JIT can inline a whole tree of them.
 */
final class Printers {
  private static final int ROOM = 64;
  private static final long YEAR_0 = Instant.parse("0000-01-01T00:00:00Z").getEpochSecond();
  private static final long YEAR_10000 = Instant.parse("+10000-01-01T00:00:00Z").getEpochSecond();

  private Printers() {}

  static Printer of(Type type, Shape shape, String where) {
    Printer any = new ViaAvro(shape, Coders.of(type, shape, where), 1)::write;
    if (shape.isRecursive()) {
      return any;
    }
    return switch (shape.kind()) {
      case STRING -> new Strings(any);
      case INT, LONG -> new Numbers(any);
      case DECIMAL -> new Amounts(any);
      case INSTANT -> new Instants(any);
      case UUID -> new Uuids(any);
      case ENUM -> new Constants(shape.members().stream().map(Printers::quoted).toList(), any);
      case RECORD, SEALED -> new Present(JsonLines.PRINTERS.get((Class<?>) type), any);
      case LIST -> new Lists(of(argument(type), shape.element(), "An element of " + where), any);
      case NULLABLE ->
          type instanceof ParameterizedType generic && generic.getRawType() == Optional.class
              ? new Optionals(new OrNull(of(argument(type), shape.element(), where)), any)
              : new OrNull(of(type, shape.element(), where));
      default -> any;
    };
  }

  private static Type argument(Type generic) {
    return ((ParameterizedType) generic).getActualTypeArguments()[0];
  }

  private static byte[] quoted(Shape.Member constant) {
    var text = new ByteWriter();
    JsonOutput.writeString(constant.jsonName(), text);
    return text.toArray();
  }

  private record Strings(Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (value instanceof String text) {
        JsonOutput.writeString(text, out);
      } else {
        any.print(value, out, scratch);
      }
    }
  }

  private record Numbers(Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (value instanceof Number number) {
        out.size(JsonOutput.putLong(number.longValue(), out.reserve(ROOM), out.size()));
      } else {
        any.print(value, out, scratch);
      }
    }
  }

  /** With a scale above six, a small number has an exponent. */
  private record Amounts(Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      int scale = value instanceof BigDecimal amount ? amount.scale() : -1;
      long digits =
          value instanceof BigDecimal amount && scale <= 6
              ? Decimals.digits(amount)
              : Decimals.TOO_MANY;
      if (digits == Decimals.TOO_MANY) {
        any.print(value, out, scratch);
        return;
      }
      byte[] to = out.reserve(ROOM);
      int at = putText('-', digits < 0 ? 1 : 0, to, out.size());
      out.size(JsonOutput.putScaled(Math.abs(digits), scale, to, at));
    }
  }

  private record Instants(Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (!(value instanceof Instant time)
          || time.getEpochSecond() < YEAR_0
          || time.getEpochSecond() >= YEAR_10000) {
        any.print(value, out, scratch);
        return;
      }
      byte[] to = out.reserve(ROOM);
      int at =
          JsonOutput.putDateAndTime(
              time.getEpochSecond(), 'T', to, putText('"', 1, to, out.size()));
      int nanos = time.getNano();
      if (nanos != 0) {
        int unused = nanos % 1_000_000 == 0 ? 6 : nanos % 1000 == 0 ? 3 : 0;
        at = JsonOutput.putPadded(nanos, 9, to, putText('.', 1, to, at)) - unused;
      }
      out.size(putText('Z' | '"' << 8, 2, to, at));
    }
  }

  private record Uuids(Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (!(value instanceof UUID id)) {
        any.print(value, out, scratch);
        return;
      }
      long second = hex(id.getMostSignificantBits());
      long third = hex(id.getLeastSignificantBits() >>> 32);
      byte[] to = out.reserve(ROOM);
      int at = putText('"', 1, to, out.size());
      at = putText(hex(id.getMostSignificantBits() >>> 32), 8, to, at);
      at = putText(second << 8 | '-', 5, to, at);
      at = putText(second >>> 32 << 8 | '-', 5, to, at);
      at = putText(third << 8 | '-', 5, to, at);
      at = putText(third >>> 32 << 8 | '-', 5, to, at);
      at = putText(hex(id.getLeastSignificantBits()), 8, to, at);
      out.size(putText('"', 1, to, at));
    }

    /** The digits of the low 32 bits. */
    private static long hex(long bits) {
      return Digits.hex(Long.reverseBytes(Long.expand(bits, NIBBLES)), Digits.LOWER_CASE);
    }
  }

  private record Constants(List<byte[]> names, Printer any) implements Printer {
    @Override
    @SuppressWarnings("EnumOrdinal")
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (value instanceof Enum<?> constant) {
        out.write(names.get(constant.ordinal()));
      } else {
        any.print(value, out, scratch);
      }
    }
  }

  private record Present(Printer printer, Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (value != null) {
        printer.print(value, out, scratch);
      } else {
        any.print(null, out, scratch);
      }
    }
  }

  private record OrNull(Printer held) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (value == null) {
        JsonOutput.writeAscii("null", out);
      } else {
        held.print(value, out, scratch);
      }
    }
  }

  private record Optionals(Printer orNull, Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (value instanceof Optional<?> optional) {
        orNull.print(optional.orElse(null), out, scratch);
      } else {
        any.print(value, out, scratch);
      }
    }
  }

  private record Lists(Printer element, Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (!(value instanceof List<?> list)) {
        any.print(value, out, scratch);
        return;
      }
      out.writeByte('[');
      int start = out.size();
      for (Object item : list) {
        if (out.size() > start) {
          out.writeByte(',');
        }
        element.print(item, out, scratch);
      }
      out.writeByte(']');
    }
  }
}
