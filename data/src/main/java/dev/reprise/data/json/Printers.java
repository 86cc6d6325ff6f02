package dev.reprise.data.json;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Coders;
import dev.reprise.data.codec.Decimals;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.RecordWriter.Printer;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Prints the usual values of common types straight from their objects. Each leaves any other value,
 * and a null that is to be refused, to {@link ViaAvro}, whose text it must match. They are records
 * so that the JIT can inline a whole tree of them.
 */
final class Printers {
  private static final int ROOM = 64;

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
      case LOCAL_DATE_TIME -> new LocalTimes(any);
      case UUID -> new Uuids(any);
      case ENUM ->
          IntStream.range(0, shape.memberCount()).anyMatch(shape::isMarked)
              ? any
              : new Constants(shape.members().stream().map(Printers::quoted).toList(), any);
      case RECORD, SEALED -> new Present(JsonLines.PRINTERS.get((Class<?>) type), any);
      case LIST ->
          type instanceof Class<?>
              ? any
              : new Lists(of(argument(type), shape.element(), "An element of " + where), any);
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

  private record Amounts(Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      int scale = value instanceof BigDecimal amount ? amount.scale() : -1;
      long digits =
          value instanceof BigDecimal amount && scale <= JsonOutput.MAX_PLAIN_SCALE
              ? Decimals.digits(amount)
              : Decimals.TOO_MANY;
      if (digits == Decimals.TOO_MANY) {
        any.print(value, out, scratch);
        return;
      }
      out.size(JsonOutput.putDecimal(digits, scale, out.reserve(ROOM), out.size()));
    }
  }

  private record Instants(Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (value instanceof Instant time && JsonOutput.hasUsualYear(time.getEpochSecond())) {
        out.size(
            JsonOutput.putInstant(
                time.getEpochSecond(), time.getNano(), out.reserve(ROOM), out.size()));
      } else {
        any.print(value, out, scratch);
      }
    }
  }

  private record LocalTimes(Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (value instanceof LocalDateTime time) {
        UsualTimes.write(time, out);
      } else {
        any.print(value, out, scratch);
      }
    }
  }

  private record Uuids(Printer any) implements Printer {
    @Override
    public void print(@Nullable Object value, ByteWriter out, ByteWriter scratch) {
      if (value instanceof UUID id) {
        out.size(
            JsonOutput.putUuid(
                id.getMostSignificantBits(),
                id.getLeastSignificantBits(),
                out.reserve(ROOM),
                out.size()));
      } else {
        any.print(value, out, scratch);
      }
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
