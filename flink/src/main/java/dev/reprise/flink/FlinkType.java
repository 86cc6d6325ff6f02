package dev.reprise.flink;

import dev.reprise.api.internal.GeneratedTypes;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.function.Supplier;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.java.typeutils.TypeExtractor;
import org.jspecify.annotations.Nullable;

/**
 * The type of a stream, a key or some state. A class is given as {@code of(Order.class)}, and a
 * generic type as {@code new FlinkType<Tuple2<String, Long>>() {}} or by Flink's own description.
 *
 * <p>A type made of numbers, strings, times, lists, tuples and such classes is stored as Reprise's
 * types are, unless Flink would keep two references to one object in it. Any other is stored
 * {@linkplain #asText as text}.
 */
public class FlinkType<T> {
  final TypeShape shape;
  final Sharing sharing;
  final boolean isText;
  private final Supplier<TypeInformation<?>> information;

  /** The one that a state's descriptor has in place of a type. */
  private @Nullable TypeSerializer<?> given;

  protected FlinkType() {
    if (!(getClass().getGenericSuperclass() instanceof ParameterizedType own)) {
      throw new IllegalArgumentException(
          "give a FlinkType its argument, as in new FlinkType<Row>() {}");
    }
    Type type = own.getActualTypeArguments()[0];
    shape = TypeShape.of(type);
    information = () -> TypeExtractor.createTypeInfo(type);
    sharing = Sharing.of(shape.raw(), information);
    isText = needsText(shape, sharing);
  }

  private FlinkType(TypeShape shape, Supplier<TypeInformation<?>> information) {
    this.shape = shape;
    this.information = information;
    this.sharing = Sharing.of(shape.raw(), information);
    this.isText = needsText(shape, sharing);
  }

  private FlinkType(FlinkType<T> other, boolean isText) {
    this.shape = other.shape;
    this.information = other.information;
    this.sharing = other.sharing;
    this.isText = isText;
  }

  private static boolean needsText(TypeShape shape, Sharing sharing) {
    return !shape.isPlain() || shape.mayHoldAnObjectTwice(sharing, null);
  }

  public static <T> FlinkType<T> of(Class<T> type) {
    return new FlinkType<>(TypeShape.of(type), () -> TypeInformation.of(type));
  }

  /** Takes what a job gave to {@code returns}, such as {@code Types.TUPLE(STRING, LONG)}. */
  public static <T> FlinkType<T> of(TypeInformation<T> information) {
    return new FlinkType<>(TypeShape.of(information), () -> information);
  }

  /** A serializer says nothing of its type. */
  static FlinkType<Object> writtenBy(TypeSerializer<?> serializer) {
    FlinkType<Object> type = of(Types.GENERIC(Object.class));
    type.given = serializer;
    return type;
  }

  /** What an upgrade compares and shows. */
  final String name() {
    return given != null ? "that of " + Meaning.nameOf(given) : shape.name();
  }

  /** The serializer of its whole values, if the job has had a say in that. */
  final @Nullable OwnSerializer ownSerializer() {
    if (given != null) {
      return new OwnSerializer(given::duplicate);
    }
    return isText && sharing.hasOwnSerializer() ? OwnSerializer.of(information) : null;
  }

  /**
   * Stores each value as a text that names its classes. That is slower, but takes subclasses, null
   * elements and fields of any type, and keeps the order of maps.
   */
  public final FlinkType<T> asText() {
    return new FlinkType<>(this, true);
  }

  /**
   * Stores it as Reprise's types are, though its maps and sets then come back in order of key, and
   * two references to one object as two objects.
   */
  public final FlinkType<T> inKeyOrder() {
    return new FlinkType<>(this, false);
  }

  @SuppressWarnings("unchecked")
  final TypeInformation<T> information() {
    return (TypeInformation<T>) information.get();
  }

  /** What Reprise's own methods take for it. */
  @SuppressWarnings("unchecked")
  final Class<T> asClass() {
    return (Class<T>) GeneratedTypes.classFor(shape);
  }

  /** That of its flows, between the steps of one operator. */
  @SuppressWarnings("unchecked")
  final Class<T> carried() {
    return isText ? (Class<T>) Object.class : asClass();
  }
}
