package dev.reprise.flink;

import dev.reprise.api.internal.GeneratedTypes;
import java.lang.invoke.MethodType;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.sql.Timestamp;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.Date;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.java.tuple.Tuple;
import org.apache.flink.api.java.typeutils.ListTypeInfo;
import org.apache.flink.api.java.typeutils.MapTypeInfo;
import org.apache.flink.api.java.typeutils.TupleTypeInfo;
import org.jspecify.annotations.Nullable;

/** A class with its type arguments, of which it has none if it is used raw. */
record TypeShape(Class<?> raw, List<TypeShape> arguments) implements GeneratedTypes.Shape {
  private static final Set<Class<?>> CONSTANTS =
      Set.of(
          String.class,
          Boolean.class,
          Character.class,
          Byte.class,
          Short.class,
          Integer.class,
          Long.class,
          Float.class,
          Double.class,
          BigDecimal.class,
          BigInteger.class,
          UUID.class,
          Instant.class,
          Duration.class,
          LocalDate.class,
          LocalTime.class,
          LocalDateTime.class,
          OffsetDateTime.class,
          ZonedDateTime.class);

  private static final Set<Class<?>> CHANGEABLE =
      Set.of(
          byte[].class,
          int[].class,
          long[].class,
          float[].class,
          double[].class,
          Date.class,
          Timestamp.class);

  /** Fewer than a stored class may have, even if each is a long. */
  private static final int MOST_FIELDS = 120;

  static TypeShape of(Type type) {
    return of(type, Map.of());
  }

  private static TypeShape of(Type type, Map<Type, TypeShape> variables) {
    return switch (type) {
      case Class<?> it -> new TypeShape(MethodType.methodType(it).wrap().returnType(), List.of());
      case ParameterizedType it ->
          new TypeShape(
              (Class<?>) it.getRawType(),
              Stream.of(it.getActualTypeArguments()).map(each -> of(each, variables)).toList());
      default -> variables.getOrDefault(type, of(Object.class));
    };
  }

  static TypeShape of(TypeInformation<?> information) {
    List<TypeInformation<?>> parts =
        switch (information) {
          case ListTypeInfo<?> it -> List.of(it.getElementTypeInfo());
          case MapTypeInfo<?, ?> it -> List.of(it.getKeyTypeInfo(), it.getValueTypeInfo());
          case TupleTypeInfo<?> it when isTuple(it.getTypeClass()) ->
              IntStream.range(0, it.getArity())
                  .<TypeInformation<?>>mapToObj(it::getTypeAt)
                  .toList();
          default -> List.of();
        };
    return new TypeShape(
        of(information.getTypeClass()).raw, parts.stream().map(TypeShape::of).toList());
  }

  /** One of Flink's own, and not a job's subclass of one. */
  private static boolean isTuple(Class<?> type) {
    return type.getSuperclass() == Tuple.class;
  }

  /** As it is written in Java. */
  String name() {
    return arguments.isEmpty()
        ? raw.getTypeName()
        : arguments.stream()
            .map(TypeShape::name)
            .collect(Collectors.joining(", ", raw.getTypeName() + "<", ">"));
  }

  /** Whether nothing can change one of its values. */
  boolean isConstant() {
    return isConstant(raw);
  }

  static boolean isConstant(Class<?> type) {
    return CONSTANTS.contains(type) || type.isEnum();
  }

  /**
   * Whether Reprise's own codecs would give each value back as Flink's serializers do, or else fail
   * the event. They sort maps and sets, and leave transient fields empty. Stored state depends on
   * the answer, so it must never change for a type.
   */
  boolean isPlain() {
    return isPlain(Set.of());
  }

  private boolean isPlain(Set<Class<?>> outer) {
    if (isConstant() || CHANGEABLE.contains(raw) || ClassLayout.isProtobuf(raw)) {
      return true;
    }
    if (raw.getTypeParameters().length != arguments.size()) {
      return false;
    }
    if (raw == List.class || raw == ArrayList.class) {
      // A record's lists would come back unmodifiable.
      return outer.stream().noneMatch(Class::isRecord) && arguments.getFirst().isPlain(outer);
    }
    if (outer.contains(raw) || Modifier.isAbstract(raw.getModifiers()) || raw.isAnonymousClass()) {
      return false;
    }
    Set<Class<?>> inside = new HashSet<>(outer);
    if (!isTuple(raw)) { // One tuple in another is no recursion.
      inside.add(raw);
    }
    Set<String> names = new HashSet<>();
    return hasPlainFields(inside, names) && !names.isEmpty() && names.size() <= MOST_FIELDS;
  }

  private boolean hasPlainFields(Set<Class<?>> outer, Set<String> names) {
    if (raw == Object.class
        || raw == Record.class
        || raw.getName().equals(ClassLayout.AVRO_RECORD)) {
      return true;
    }
    if (ClassLayout.isJdks(raw) || ClassLayout.hasOwnSerialForm(raw) || namesMethodsForJackson()) {
      return false;
    }
    Map<Type, TypeShape> variables = variables();
    return Stream.of(raw.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .allMatch(field ->
                !Modifier.isTransient(field.getModifiers())
                    && !field.isSynthetic()
                    && names.add(field.getName())
                    && of(field.getGenericType(), variables).isPlain(outer))
        && of(raw.getGenericSuperclass(), variables).hasPlainFields(outer, names);
  }

  /** The type of one of its fields, which it may have inherited. */
  TypeShape typeOf(Field field) {
    return field.getDeclaringClass() == raw
        ? of(field.getGenericType(), variables())
        : of(raw.getGenericSuperclass(), variables()).typeOf(field);
  }

  private Map<Type, TypeShape> variables() {
    Map<Type, TypeShape> variables = new HashMap<>();
    for (int i = 0; i < arguments.size(); i++) {
      variables.put(raw.getTypeParameters()[i], arguments.get(i));
    }
    return variables;
  }

  /**
   * Whether a value of this plain type can have two references to one object that Flink keeps.
   *
   * @param met the classes so far of the part that is left to Kryo, if this lies in one
   */
  boolean mayHoldAnObjectTwice(Sharing sharing, @Nullable Set<Class<?>> met) {
    boolean isList = List.class.isAssignableFrom(raw);
    if (sharing == Sharing.NONE || !(isList || ClassLayout.of(raw).hasIdentity)) {
      return false;
    }
    Set<Class<?>> inside = met == null && sharing == Sharing.KRYO ? new HashSet<>() : met;
    if (inside != null && !inside.add(isList ? List.class : raw)) {
      return true;
    } else if (isList) {
      TypeShape element = arguments.getFirst();
      return inside == null
          ? element.mayHoldAnObjectTwice(sharing.part(Sharing.ELEMENT), null)
          : ClassLayout.of(element.raw).hasIdentity;
    }
    return fieldsMayHoldAnObjectTwice(sharing, inside);
  }

  private boolean fieldsMayHoldAnObjectTwice(Sharing sharing, @Nullable Set<Class<?>> met) {
    if (ClassLayout.isJdks(raw) || raw.getName().equals(ClassLayout.AVRO_RECORD)) {
      return false;
    }
    Map<Type, TypeShape> variables = variables();
    return Stream.of(raw.getDeclaredFields())
            .filter(field -> !Modifier.isStatic(field.getModifiers()))
            .anyMatch(field ->
                of(field.getGenericType(), variables)
                    .mayHoldAnObjectTwice(sharing.part(field.getName()), met))
        || of(raw.getGenericSuperclass(), variables).fieldsMayHoldAnObjectTwice(sharing, met);
  }

  /** Reprise refuses such a name if it is no field's. */
  private boolean namesMethodsForJackson() {
    return Stream.<Executable>concat(
            Stream.of(raw.getDeclaredMethods()), Stream.of(raw.getDeclaredConstructors()))
        .flatMap(it ->
            Stream.concat(
                Stream.of(it.getAnnotations()),
                raw.isRecord()
                    ? Stream.empty()
                    : Stream.of(it.getParameterAnnotations()).flatMap(Stream::of)))
        .anyMatch(
            it -> it.annotationType().getSimpleName().matches("Json(Property|Getter|Setter)"));
  }
}
