package dev.reprise.engine.kernel;

import dev.reprise.data.codec.DecodedList;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Schemas;
import dev.reprise.data.codec.Shape;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** The declared type of a value, and the shape of its canonical bytes. */
record EncodedType(Type type, Shape shape) {
  /** With more, a case's index would take two bytes. */
  private static final int MOST_CASES = 63;

  /** Translation visits a part once for every path to it, and shared types multiply those. */
  private static final int MOST_PARTS = 2000;

  Kind kind() {
    return shape.kind();
  }

  Class<?> raw() {
    Type raw = type instanceof ParameterizedType generic ? generic.getRawType() : type;
    if (!(raw instanceof Class<?> found)) {
      throw new Untranslatable(type + " is generic");
    }
    return found;
  }

  /** The class of the objects that its codec gives. */
  Class<?> decodedClass() {
    return switch (kind()) {
      case LIST -> DecodedList.class;
      case SET -> Collections.unmodifiableSet(Set.of()).getClass();
      case MAP -> Collections.unmodifiableMap(Map.of()).getClass();
      default -> raw();
    };
  }

  /**
   * Whether the same bytes mean the same in both. Only a shape shows which elements may be null.
   */
  boolean isLike(EncodedType other) {
    return type.equals(other.type) && shape.toString().equals(other.shape.toString());
  }

  boolean isOptional() {
    return raw() == Optional.class;
  }

  /** A record's components, a sealed type's cases, or what a nullable or a collection holds. */
  List<EncodedType> parts() {
    return switch (kind()) {
      case RECORD -> {
        RecordComponent[] components = raw().getRecordComponents();
        yield IntStream.range(0, components.length)
            .mapToObj(i -> new EncodedType(components[i].getGenericType(), shape.member(i).shape()))
            .toList();
      }
      case SEALED -> {
        List<Class<?>> cases = Schemas.cases(raw());
        yield IntStream.range(0, cases.size())
            .mapToObj(i -> new EncodedType(cases.get(i), shape.member(i).shape()))
            .toList();
      }
      case NULLABLE -> List.of(new EncodedType(isOptional() ? argument(0) : type, shape.element()));
      case LIST, SET -> List.of(new EncodedType(argument(0), shape.element()));
      case MAP ->
          List.of(
              new EncodedType(argument(0), shape.key()),
              new EncodedType(argument(1), shape.element()));
      default -> List.of();
    };
  }

  EncodedType held() {
    return parts().getLast();
  }

  private Type argument(int index) {
    return ((ParameterizedType) type).getActualTypeArguments()[index];
  }

  /** Refuses a type whose objects are not just what its shape says, all the way down. */
  void check() {
    var left = new ArrayDeque<>(List.of(this));
    for (int seen = 0; !left.isEmpty(); seen++) {
      if (seen == MOST_PARTS) {
        throw new Untranslatable(type.getTypeName() + " has over " + MOST_PARTS + " parts");
      }
      EncodedType part = left.remove();
      part.checkItself();
      left.addAll(part.parts());
    }
  }

  private void checkItself() {
    boolean fits =
        switch (kind()) {
          case RECORD ->
              type instanceof Class<?> it
                  && it.isRecord()
                  && it.getRecordComponents().length == shape.memberCount()
                  && !shape.isRecursive();
          case SEALED ->
              type instanceof Class<?> it && it.isSealed() && shape.memberCount() <= MOST_CASES;
          case ENUM -> raw().isEnum();
          case NULLABLE -> true;
          case LIST -> raw() == List.class;
          // Records may be equal whose bytes are not.
          case SET -> raw() == Set.class && shape.key().kind().isScalar();
          case MAP -> raw() == Map.class && shape.key().kind().isScalar();
          // What these decode to depends on the JVM's rules of time zones.
          case ZONED_DATE_TIME, ZONE_ID -> false;
          default -> Kind.ofScalar(raw()) == kind();
        };
    if (!fits) {
      throw new Untranslatable("it has a " + type.getTypeName());
    }
  }
}
