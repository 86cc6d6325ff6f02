package dev.reprise.types;

import java.math.BigInteger;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A field of Protobuf or Kotlin that has unsigned numbers, in a type that is wide enough to show
 * them. On the way back it also takes the negative numbers that Java, and release 0.3.0, show for
 * them.
 */
record UnsignedField(TypeUse type, Transform widen, Transform narrow) {
  /** How a stand-in has such numbers. */
  enum Way {
    SIGNED,
    WIDENED,
    /** Widened, and refused if they would be negative otherwise. */
    CHECKED
  }

  /**
   * Null if the field, whose getter gives {@code held}, has none.
   *
   * @param checked the field's name, if its numbers are {@link Way#CHECKED}
   */
  static @Nullable UnsignedField of(Reflected field, TypeUse held, @Nullable String checked) {
    if (field.is("isMapField")) {
      List<Reflected> entry = field.get("getMessageType").list("getFields");
      UnsignedField key = one(entry.getFirst(), held.arguments().getFirst(), checked);
      UnsignedField value = one(entry.getLast(), held.arguments().getLast(), checked);
      TypeUse type = TypeUse.of(Map.class, key.type, value.type);
      return type.arguments().equals(held.arguments())
          ? null
          : new UnsignedField(
              type, entries(key.widen, value.widen), entries(key.narrow, value.narrow));
    }
    boolean repeated = field.is("isRepeated");
    TypeUse signed = repeated ? held.arguments().getFirst() : held;
    UnsignedField one = one(field, signed, checked);
    if (one.type.equals(signed)) {
      return null;
    }
    return repeated
        ? new UnsignedField(TypeUse.of(List.class, one.type), items(one.widen), items(one.narrow))
        : one;
  }

  private static UnsignedField one(Reflected field, TypeUse signed, @Nullable String checked) {
    return switch (field.text("getType")) {
      case "UINT32", "FIXED32" -> of(int.class, checked);
      case "UINT64", "FIXED64" -> of(long.class, checked);
      default -> new UnsignedField(signed, Transform.NONE, Transform.NONE);
    };
  }

  /** For the numbers that such a primitive, or an array of them, holds. */
  static UnsignedField of(Class<?> signed, @Nullable String checked) {
    if (signed.isArray()) {
      UnsignedField one = of(signed.componentType(), checked);
      Conversion list = ArrayLists.conversion(TypeUse.of(signed));
      return new UnsignedField(
          TypeUse.of(List.class, one.type),
          list.to().then(items(one.widen)),
          items(one.narrow).then(list.from()));
    }
    UnsignedField wide = widened(signed);
    if (checked == null) {
      return wide;
    }
    Transform check =
        number -> {
          if (((Number) number).longValue() < 0) {
            throw new IllegalArgumentException(
                "%s has %s, which Avro would have as %s. Map to a record with a wider type"
                    .formatted(checked, wide.widen.of(number), number));
          }
          return number;
        };
    return new UnsignedField(wide.type, check.then(wide.widen), wide.narrow);
  }

  private static UnsignedField widened(Class<?> signed) {
    return switch (signed.getName()) {
      case "byte" ->
          new UnsignedField(
              TypeUse.of(Long.class),
              it -> Byte.toUnsignedLong((Byte) it),
              it -> fitting(BigInteger.valueOf((Long) it), Byte.SIZE).byteValue());
      case "short" ->
          new UnsignedField(
              TypeUse.of(Long.class),
              it -> Short.toUnsignedLong((Short) it),
              it -> fitting(BigInteger.valueOf((Long) it), Short.SIZE).shortValue());
      case "int" ->
          new UnsignedField(
              TypeUse.of(Long.class),
              it -> Integer.toUnsignedLong((Integer) it),
              it -> fitting(BigInteger.valueOf((Long) it), Integer.SIZE).intValue());
      default ->
          new UnsignedField(
              TypeUse.of(BigInteger.class),
              it -> new BigInteger(Long.toUnsignedString((Long) it)),
              it -> fitting((BigInteger) it, Long.SIZE).longValue());
    };
  }

  private static BigInteger fitting(BigInteger number, int bits) {
    if (number.bitLength() > (number.signum() < 0 ? bits - 1 : bits)) {
      throw new IllegalArgumentException(number + " does not fit " + bits + " bits");
    }
    return number;
  }

  private static Transform items(Transform item) {
    return list ->
        ((List<?>) list).stream().map(it -> item.of(Objects.requireNonNull(it))).toList();
  }

  private static Transform entries(Transform key, Transform value) {
    return map -> {
      Map<Object, Object> made = new LinkedHashMap<>();
      for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
        if (made.put(key.of(entry.getKey()), value.of(entry.getValue())) != null) {
          throw new IllegalArgumentException("a map has the key " + entry.getKey() + " twice");
        }
      }
      return made;
    };
  }
}
