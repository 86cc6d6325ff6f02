package dev.reprise.data.codec;

import static dev.reprise.data.codec.Coder.present;

import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.types.OwnForm;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Binds shapes to Java types. The coders are records because the JIT trusts a record's fields, so
 * it can inline a whole tree of them into the generated codec that holds its root.
 */
public final class Coders {
  private Coders() {}

  public static Coder of(RecordComponent component, Shape shape) {
    return of(component.getGenericType(), shape, Schemas.where(component));
  }

  public static Coder of(Type type, Shape shape, String where) {
    return switch (shape.kind()) {
      case RECORD -> {
        var record = (Class<?>) type;
        yield new Nested(
            shape.isRecursive() ? new Later(record) : (Coder) Codecs.of(record), where);
      }
      case ENUM -> new Constants(((Class<?>) type).getEnumConstants(), where);
      case SEALED -> {
        List<Class<?>> cases = Schemas.cases((Class<?>) type);
        var coders = new ArrayList<Coder>();
        for (Class<?> option : cases) {
          coders.add(of(option, shape.member(coders.size()).shape(), where));
        }
        yield new Cases(cases, List.copyOf(coders), where);
      }
      case NULLABLE ->
          type instanceof ParameterizedType generic && generic.getRawType() == Optional.class
              ? new Optionals(orNull(argument(type, 0), shape, where), where)
              : orNull(type, shape, where);
      case LIST ->
          type instanceof Class<?> array
              ? new NumberArrays(array.componentType(), where)
              : new Lists(of(argument(type, 0), shape.element(), "An element of " + where), where);
      case SET ->
          new Sets(shape, of(argument(type, 0), shape.element(), "An element of " + where), where);
      case MAP ->
          new Maps(
              shape,
              of(argument(type, 0), shape.key(), "A key of " + where),
              of(argument(type, 1), shape.element(), "A value of " + where),
              where);
      default -> ScalarCoders.of(shape.kind(), where);
    };
  }

  /** As {@link #of}, for a value that is on a hot path by itself, and so is worth a class. */
  public static Coder generated(Type type, Shape shape, String where) {
    return generated(type, shape, where, OwnForm.SAME);
  }

  /**
   * As {@link #generated(Type, Shape, String)}, for the values of a form that the type stands in
   * for.
   */
  public static Coder generated(Type type, Shape shape, String where, OwnForm form) {
    int parts = ValueGenerator.parts(shape);
    if (form instanceof OwnForm.Same && (parts == 1 || parts > ValueGenerator.MAX_PARTS)) {
      return of(type, shape, where);
    }
    var maker = new ClassMaker(MethodHandles.lookup(), Coder.class);
    maker.implement(
        Coder.class,
        "write",
        code -> {
          var out = new WriterGenerator(maker, code, Scalars.class, WriterGenerator.OBJECT_BYTES);
          code.aload(WriterGenerator.RECORD);
          new ValueGenerator(maker, code, () -> code.iload(3), type, shape, where, form).write(out);
          out.finish();
        });
    maker.implement(
        Coder.class,
        "read",
        code -> {
          var in = new ReaderGenerator(code);
          new ValueGenerator(maker, code, () -> code.iload(2), type, shape, where, form).read(in);
          in.pause();
          code.areturn();
        });
    return (Coder) maker.make(Coder.class);
  }

  /** The depth inside a record that is about to be written. */
  static int deeper(int depth, String where) {
    if (depth >= Shape.MAX_DEPTH) {
      throw new IllegalArgumentException(
          where + " nests records more than " + Shape.MAX_DEPTH + " deep. Use a List instead.");
    }
    return depth + 1;
  }

  private static Coder orNull(Type type, Shape shape, String where) {
    return new OrNull(of(type, shape.element(), where), shape.nullBranch(), shape.branches());
  }

  static Type argument(Type generic, int index) {
    return ((ParameterizedType) generic).getActualTypeArguments()[index];
  }

  /** Finds a recursive record's codec on first use, since it may still be being made. */
  private static final class Later implements Coder {
    private final Class<?> type;
    private @Nullable Coder coder; // Racy, but generated codecs have no fields.

    Later(Class<?> type) {
      this.type = type;
    }

    private Coder coder() {
      Coder found = coder;
      if (found == null) {
        found = (Coder) Codecs.of(type);
        coder = found;
      }
      return found;
    }

    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      coder().write(value, out, depth);
    }

    @Override
    public @Nullable Object read(ByteReader in, int depth) {
      return coder().read(in, depth);
    }
  }

  private record Nested(Coder coder, String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      coder.write(present(value, where), out, deeper(depth, where));
    }

    @Override
    public @Nullable Object read(ByteReader in, int depth) {
      return coder.read(in, Shape.deeper(depth));
    }
  }

  @SuppressWarnings({"ArrayRecordComponent", "EnumOrdinal"})
  private record Constants(Object[] constants, String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      Scalars.writeIndex(((Enum<?>) present(value, where)).ordinal(), out);
    }

    @Override
    public Object read(ByteReader in, int depth) {
      return constants[Scalars.readIndex(in, constants.length)];
    }
  }

  private record Cases(List<Class<?>> types, List<Coder> coders, String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      Object chosen = present(value, where);
      int branch = 0;
      while (!types.get(branch).isInstance(chosen)) {
        branch++;
      }
      Scalars.writeIndex(branch, out);
      coders.get(branch).write(chosen, out, depth);
    }

    @Override
    public @Nullable Object read(ByteReader in, int depth) {
      return coders.get(Scalars.readIndex(in, coders.size())).read(in, depth);
    }
  }

  /** When null is not the first branch, {@code held} is sealed and writes its own branch. */
  private record OrNull(Coder held, int nullBranch, int branches) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      if (value == null) {
        Scalars.writeIndex(nullBranch, out);
        return;
      }
      if (nullBranch == 0) {
        Scalars.writeIndex(1, out);
      }
      held.write(value, out, depth);
    }

    @Override
    public @Nullable Object read(ByteReader in, int depth) {
      return Scalars.readNull(in, nullBranch, branches) ? null : held.read(in, depth);
    }
  }

  private record Optionals(Coder orNull, String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      orNull.write(((Optional<?>) present(value, where)).orElse(null), out, depth);
    }

    @Override
    public Object read(ByteReader in, int depth) {
      return Optional.ofNullable(orNull.read(in, depth));
    }
  }

  private record Lists(Coder element, String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      var list = (List<?>) present(value, where);
      if (!list.isEmpty()) {
        Scalars.writeIndex(list.size(), out);
        for (Object item : list) {
          element.write(item, out, depth);
        }
      }
      out.writeByte(0);
    }

    @Override
    public Object read(ByteReader in, int depth) {
      int count = CollectionWriter.readCount(in);
      var list = DecodedList.expecting(count);
      for (int left = count; left > 0; left = CollectionWriter.next(left, in)) {
        DecodedList.append(element.read(in, depth), list);
      }
      return list;
    }
  }

  private record Sets(Shape shape, Coder element, String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      var items = new CollectionWriter(shape, out);
      for (Object item : (Collection<?>) present(value, where)) {
        items.beginKey();
        element.write(item, out, depth);
        items.endKey(out.size());
      }
      items.finish();
    }

    @Override
    public Object read(ByteReader in, int depth) {
      var set = new LinkedHashSet<@Nullable Object>();
      for (int left = CollectionWriter.readCount(in);
          left > 0;
          left = CollectionWriter.next(left, in)) {
        set.add(element.read(in, depth));
      }
      return Collections.unmodifiableSet(set);
    }
  }

  private record Maps(Shape shape, Coder key, Coder mapped, String where) implements Coder {
    @Override
    public void write(@Nullable Object value, ByteWriter out, int depth) {
      var items = new CollectionWriter(shape, out);
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) present(value, where)).entrySet()) {
        items.beginKey();
        key.write(entry.getKey(), out, depth);
        items.endKey(out.size());
        mapped.write(entry.getValue(), out, depth);
      }
      if (!items.finish()) {
        throw new IllegalArgumentException(where + " has two keys with the same contents.");
      }
    }

    @Override
    public Object read(ByteReader in, int depth) {
      var map = new LinkedHashMap<@Nullable Object, @Nullable Object>();
      for (int left = CollectionWriter.readCount(in);
          left > 0;
          left = CollectionWriter.next(left, in)) {
        map.put(key.read(in, depth), mapped.read(in, depth));
      }
      return Collections.unmodifiableMap(map);
    }
  }
}
