package dev.reprise.data.codec;

import static java.util.Objects.requireNonNull;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.types.OwnForm;
import dev.reprise.types.RulesInForce;
import dev.reprise.types.StandIn;
import java.util.List;
import java.util.function.UnaryOperator;
import org.apache.avro.Schema;

/** Derives codecs from classes. */
public final class Codecs {
  // A ClassValue is stored in the class, so it doesn't keep a pipeline's class loader alive.
  private static final ClassValue<Codec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<?> computeValue(Class<?> type) {
          StandIn standIn = StandIn.of(type);
          if (standIn != null) {
            Codec<Object> converting = byStandIn(standIn);
            OwnForm.Fields form = standIn.ownForm();
            return form == null
                ? converting
                : new Straight(RecordCodec.ofOwn(standIn.type(), form), converting);
          }
          Schema schema = Schemas.derive(type);
          if (type == String.class) {
            return new Strings(schema);
          }
          if (type == Long.class) {
            return new Longs(schema);
          }
          return type.isRecord()
              ? RecordCodec.generate(type, schema, OwnForm.SAME)
              : new Plain(
                  schema, Coders.generated(type, Shape.of(schema), "A " + type.getSimpleName()));
        }
      };

  private Codecs() {}

  /**
   * Returns a type's codec.
   *
   * @throws IllegalArgumentException naming the field, if any part of the type is not supported
   */
  @SuppressWarnings("unchecked")
  public static <T> Codec<T> of(Class<T> type) {
    return (Codec<T>) CODECS.get(type);
  }

  /** As {@link #of}, for values that are not read back; see {@link StandIn#toOutput}. */
  @SuppressWarnings("unchecked")
  public static <T> Codec<T> forOutput(Class<T> type) {
    Codec<T> codec = of(type);
    StandIn standIn = StandIn.of(type);
    return standIn == null
        ? codec
        : (Codec<T>) new Converting(standIn, standIn::toOutput, of(standIn.type()));
  }

  /** Converts each value, and so copes with any. */
  static Codec<Object> byStandIn(StandIn standIn) {
    return new Converting(standIn, standIn::to, of(standIn.type()));
  }

  /** The types' schemas, with names that don't clash when they are parts of one schema. */
  public static List<Schema> schemasOf(List<? extends Class<?>> types) {
    return Schemas.deriveTogether(types.stream().<Class<?>>map(StandIn::typeFor).toList());
  }

  /**
   * Returns a codec that reads what was written with an earlier or later version of the type. It
   * writes, and gives the schema of, the present version.
   *
   * @throws IllegalArgumentException naming the field, if the versions are not compatible
   */
  public static <T> Codec<T> reading(Class<T> type, Schema writtenWith) {
    Codec<T> codec = of(type);
    if (codec.schema().equals(writtenWith)) {
      return codec;
    }
    var step =
        Resolver.resolve(Shape.of(writtenWith), Shape.of(codec.schema()), type.getSimpleName());
    return new Resolving<>(codec, step);
  }

  /**
   * Returns what rewrites a value's bytes for another version of its schema.
   *
   * @throws IllegalArgumentException naming the field, if the versions are not compatible
   */
  public static UnaryOperator<byte[]> upgrade(Schema was, Schema now) {
    var step = Resolver.resolve(Shape.of(was), Shape.of(now), now.getName());
    return value -> {
      var rewritten = new ByteWriter();
      step.copy(new ByteReader(value), rewritten, 0);
      return rewritten.toArray();
    };
  }

  /**
   * Refuses what {@link #upgrade} would take for one field removed and another added, but may be a
   * field that has changed both its name and its type. Also refuses a map whose keys may merge.
   *
   * @throws IllegalArgumentException naming the field
   */
  public static void refuseRenames(Schema was, Schema now) {
    Resolver.refuseRenames(Shape.of(was), Shape.of(now), now.getName());
  }

  /** Most keys are strings. */
  private record Strings(Schema schema) implements Codec<String> {
    @Override
    public void write(String value, ByteWriter out) {
      Scalars.writeString((String) Coder.present(value, "A String"), out);
    }

    @Override
    public String read(ByteReader in) {
      return Scalars.readString(in);
    }
  }

  /** Most aggregates are longs. */
  private record Longs(Schema schema) implements Codec<Long> {
    @Override
    public void write(Long value, ByteWriter out) {
      out.writeZigzag((Long) Coder.present(value, "A Long"));
    }

    @Override
    public Long read(ByteReader in) {
      return in.readZigzag();
    }
  }

  private record Plain(Schema schema, Coder coder) implements Codec<Object> {
    @Override
    public void write(Object value, ByteWriter out) {
      coder.write(value, out, 0);
    }

    @Override
    public Object read(ByteReader in) {
      return requireNonNull(coder.read(in, 0));
    }
  }

  /** Reads and writes a value in its {@link OwnForm}, if it can. */
  private record Straight(Coder own, Codec<Object> converting) implements Codec<Object> {
    @Override
    public Schema schema() {
      return converting.schema();
    }

    @Override
    public void write(Object value, ByteWriter out) {
      int start = out.size();
      try {
        if (!RulesInForce.areOld()) {
          own.write(value, out, 1);
          return;
        }
      } catch (RuntimeException _) {
        out.size(start);
      }
      converting.write(value, out);
    }

    @Override
    public Object read(ByteReader in) {
      return RulesInForce.areOld() ? converting.read(in) : requireNonNull(own.read(in, 1));
    }
  }

  private record Converting(StandIn standIn, UnaryOperator<Object> to, Codec<?> codec)
      implements Codec<Object> {
    @Override
    public Schema schema() {
      return codec.schema();
    }

    @Override
    @SuppressWarnings("unchecked") // It is the stand-in's codec.
    public void write(Object value, ByteWriter out) {
      ((Codec<Object>) codec).write(to.apply(value), out);
    }

    @Override
    public Object read(ByteReader in) {
      return standIn.from(codec.read(in));
    }
  }

  private record Resolving<T>(Codec<T> present, AvroCopier step) implements Codec<T> {
    @Override
    public Schema schema() {
      return present.schema();
    }

    @Override
    public void write(T value, ByteWriter out) {
      present.write(value, out);
    }

    @Override
    public T read(ByteReader in) {
      var rewritten = new ByteWriter();
      step.copy(in, rewritten, 0);
      return present.read(new ByteReader().reset(rewritten.array(), 0, rewritten.size()));
    }
  }
}
