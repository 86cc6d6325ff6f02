package dev.reprise.flink;

import java.lang.annotation.Annotation;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.Base64;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.flink.api.common.serialization.SerializerConfigImpl;
import org.apache.flink.api.common.typeinfo.TypeInfo;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.typeutils.PojoTypeInfo;
import org.apache.flink.api.java.typeutils.TypeExtractor;
import org.apache.flink.core.memory.DataInputDeserializer;
import org.apache.flink.core.memory.DataOutputSerializer;
import org.apache.flink.types.Value;
import org.jspecify.annotations.Nullable;

/**
 * A serializer that the job gave a class or a state. It is used only for a value whose fields are
 * not all that it holds, since no tool can read its bytes.
 */
final class OwnSerializer {
  /** By name, since a job's jar need not have Kryo. */
  private static final Set<String> FOR_KRYO =
      Set.of(
          "com.esotericsoftware.kryo.KryoSerializable",
          "com.esotericsoftware.kryo.DefaultSerializer");

  private final Supplier<TypeSerializer<?>> maker;

  /** Each serves one thread at a time. */
  private final Queue<TypeSerializer<Object>> idle = new ConcurrentLinkedQueue<>();

  OwnSerializer(Supplier<TypeSerializer<?>> maker) {
    this.maker = maker;
  }

  static OwnSerializer of(Supplier<TypeInformation<?>> type) {
    return new OwnSerializer(() -> type.get().createSerializer(new SerializerConfigImpl()));
  }

  /** Null if the class has none. */
  static @Nullable OwnSerializer ofClass(Class<?> type) {
    if (marksOf(type).anyMatch(it -> FOR_KRYO.contains(it.getName()))) {
      return of(() -> Types.GENERIC(type));
    }
    return marksOf(type).anyMatch(it -> it == TypeInfo.class || it == Value.class)
            && !isOnlyDescribed(type)
        ? of(() -> informationOf(type))
        : null;
  }

  /** A generic class with {@code Object} for each argument, since its factory may ask for them. */
  private record OfObjects(Class<?> getRawType) implements ParameterizedType {
    @Override
    public Type[] getActualTypeArguments() {
      return Stream.of(getRawType.getTypeParameters()).map(_ -> Object.class).toArray(Type[]::new);
    }

    @Override
    public @Nullable Type getOwnerType() {
      return getRawType.getDeclaringClass();
    }
  }

  private static TypeInformation<?> informationOf(Class<?> type) {
    return TypeExtractor.createTypeInfo(
        type.getTypeParameters().length == 0 ? type : new OfObjects(type));
  }

  /** Whether Flink would write it as a POJO, with none of the job's serializers. */
  private static boolean isOnlyDescribed(Class<?> type) {
    try {
      return informationOf(type) instanceof PojoTypeInfo<?> pojo
          && !Sharing.of(type, () -> pojo).hasOwnSerializer();
    } catch (RuntimeException | StackOverflowError _) {
      return false; // That is reported only if a value needs the serializer.
    }
  }

  /** Its annotations and interfaces, and those of all that it extends. */
  private static Stream<Class<?>> marksOf(Class<?> type) {
    return ClassLayout.lineage(type)
        .flatMap(it ->
            Stream.concat(
                Stream.of(it.getDeclaredAnnotations()).<Class<?>>map(Annotation::annotationType),
                Stream.of(it.getInterfaces())
                    .flatMap(face -> Stream.concat(Stream.of(face), marksOf(face)))));
  }

  /** Its bytes in Base64, or null if its fields will do. */
  @Nullable String writeIfNeeded(Object value, boolean asKey) {
    if (ObjectTextWriter.hasAllOf(value)) {
      return null;
    }
    String bytes = write(value);
    // A key that loses nothing by its fields keeps the text under which release 0.7.0 stored it.
    return asKey && bytes.equals(writeByFields(value)) ? null : bytes;
  }

  private @Nullable String writeByFields(Object value) {
    try {
      return write(
          ObjectTextReader.read(ObjectTextWriter.keyByFields(value), getClass().getClassLoader()));
    } catch (RuntimeException _) {
      return null; // Its serializer needs what the fields lack.
    }
  }

  private String write(@Nullable Object value) {
    var bytes = new DataOutputSerializer(64);
    TypeSerializer<Object> serializer = borrow();
    UserCode.run(() -> serializer.serialize(value, bytes));
    idle.add(serializer);
    return Base64.getEncoder().encodeToString(bytes.getCopyOfBuffer());
  }

  Object read(String base64) {
    var bytes = new DataInputDeserializer(Base64.getDecoder().decode(base64));
    TypeSerializer<Object> serializer = borrow();
    Object value = UserCode.get(() -> serializer.deserialize(bytes));
    idle.add(serializer);
    return value;
  }

  @SuppressWarnings("unchecked")
  private TypeSerializer<Object> borrow() {
    TypeSerializer<Object> found = idle.poll();
    return found != null ? found : (TypeSerializer<Object>) maker.get();
  }
}
