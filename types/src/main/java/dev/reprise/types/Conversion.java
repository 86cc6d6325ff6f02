package dev.reprise.types;

import dev.reprise.api.Converter;
import dev.reprise.api.StoredAs;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.net.URI;
import java.nio.ByteBuffer;
import java.sql.Timestamp;
import java.time.Instant;
import java.util.Currency;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * How a type is turned into another: by the pipeline's own {@link Converter}, or by a built-in one.
 *
 * @param isOwn whether it is the pipeline's
 */
record Conversion(TypeUse stored, Transform to, Transform from, boolean mutable, boolean isOwn) {
  private Conversion(Class<?> stored, Transform to, Transform from, boolean mutable) {
    this(TypeUse.of(stored), to, from, mutable, false);
  }

  /** Null if the type has none. {@code onField} comes before one that is on the type's class. */
  static @Nullable Conversion find(TypeUse type, @Nullable StoredAs onField, String where) {
    StoredAs chosen =
        onField != null && takes(onField, type)
            ? onField
            : type.raw().getAnnotation(StoredAs.class);
    try {
      return chosen != null ? own(chosen, where) : builtIn(type);
    } catch (ReflectiveOperationException e) {
      throw TypeGraph.refusal(
          where, "its converter can't be made: " + Objects.requireNonNullElse(e.getCause(), e));
    }
  }

  static boolean takes(StoredAs converter, TypeUse type) {
    return arguments(converter).getFirst().raw()
        == MethodType.methodType(type.raw()).wrap().returnType();
  }

  private static List<TypeUse> arguments(StoredAs converter) {
    return Objects.requireNonNull(TypeUse.of(converter.value()).as(Converter.class)).arguments();
  }

  @SuppressWarnings("unchecked")
  private static Conversion own(StoredAs chosen, String where) throws ReflectiveOperationException {
    Constructor<?> constructor = chosen.value().getDeclaredConstructor();
    constructor.setAccessible(true);
    var converter = (Converter<Object, Object>) constructor.newInstance();
    return new Conversion(
        arguments(chosen).getLast().notNull(),
        new Own(converter, true, where),
        new Own(converter, false, where),
        true,
        true);
  }

  record Own(Converter<Object, Object> converter, boolean stores, String where)
      implements Transform {
    @Override
    public Object of(Object value) {
      try {
        return Objects.requireNonNull(
            stores ? converter.toStored(value) : converter.fromStored(value), "it gave null");
      } catch (Exception e) {
        throw new IllegalArgumentException("The converter of " + where + " failed: " + e, e);
      }
    }
  }

  private static @Nullable Conversion builtIn(TypeUse type) throws ReflectiveOperationException {
    Class<?> raw = type.raw();
    if (raw.isArray() && raw != byte[].class) {
      return ArrayLists.conversion(type);
    }
    if (Reflected.extendsClass(raw, AvroClasses.FIXED)) {
      return new Conversion(
          byte[].class,
          Transform.by(Handles.of(raw.getMethod("bytes"))),
          Transform.by(Handles.of(raw.getConstructor(byte[].class))),
          false);
    }
    return switch (raw.getName()) {
      case "java.lang.CharSequence" ->
          new Conversion(String.class, Object::toString, Transform.NONE, false);
      case "java.net.URI" ->
          new Conversion(String.class, Object::toString, it -> URI.create((String) it), false);
      case "java.util.Currency" ->
          new Conversion(
              String.class, Object::toString, it -> Currency.getInstance((String) it), false);
      case "java.util.Date" -> moment(raw, Date::from);
      case "java.sql.Date" -> moment(raw, it -> new java.sql.Date(it.toEpochMilli()));
      case "java.sql.Timestamp" -> moment(raw, Timestamp::from);
      case "java.nio.ByteBuffer" ->
          new Conversion(
              byte[].class, Conversion::remaining, it -> ByteBuffer.wrap((byte[]) it), true);
      case "com.google.protobuf.ByteString" ->
          new Conversion(
              byte[].class,
              Transform.by(Handles.of(raw.getMethod("toByteArray"))),
              Transform.by(Handles.of(raw.getMethod("copyFrom", byte[].class))),
              false);
      case ProtobufClasses.TIMESTAMP -> timestamp(raw);
      default -> null;
    };
  }

  /** One of the classes of {@link Date}, as an instant, so that no zone has a say. */
  @SuppressWarnings("JavaUtilDate")
  private static Conversion moment(Class<?> type, Function<Instant, Date> from) {
    Transform to =
        value -> {
          if (value.getClass() != type) {
            throw new Holders.WouldChange(
                "A %s would come back as a %s. Declare it as what it is."
                    .formatted(value.getClass().getName(), type.getName()));
          }
          return value instanceof Timestamp exact
              ? exact.toInstant()
              : Instant.ofEpochMilli(((Date) value).getTime());
        };
    return new Conversion(Instant.class, to, it -> from.apply((Instant) it), true);
  }

  private static byte[] remaining(Object value) {
    var buffer = (ByteBuffer) value;
    var bytes = new byte[buffer.remaining()];
    buffer.get(buffer.position(), bytes);
    return bytes;
  }

  private static Conversion timestamp(Class<?> type) throws ReflectiveOperationException {
    var message = new ProtobufStructure(type);
    MethodHandle instant =
        Handles.of(Instant.class.getMethod("ofEpochSecond", long.class, long.class));
    List<MethodHandle> parts =
        List.of(
            Handles.of(Instant.class.getMethod("getEpochSecond")),
            Handles.of(Instant.class.getMethod("getNano")));
    return new Conversion(
        Instant.class,
        Transform.by(Handles.spread(instant, List.of(message.getter(0), message.getter(1)))),
        Transform.by(message.maker(parts)),
        false);
  }
}
