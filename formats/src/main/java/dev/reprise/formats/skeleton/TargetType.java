package dev.reprise.formats.skeleton;

import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Schemas;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.FieldDefaults;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** The Java type that a value is read as. */
record TargetType(Type type, Shape shape, FieldDefaults defaults) {
  Kind kind() {
    return shape.kind();
  }

  Class<?> raw() {
    return (Class<?>) (type instanceof ParameterizedType generic ? generic.getRawType() : type);
  }

  boolean isNullable() {
    return kind() == Kind.NULLABLE;
  }

  boolean isOptional() {
    return raw() == Optional.class;
  }

  /** What it is when it is not null. */
  TargetType held() {
    return isNullable() ? part(isOptional() ? argument(0) : type, shape.element()) : this;
  }

  /** A record's fields, a sealed type's cases, or what a collection or a nullable holds. */
  List<TargetType> parts() {
    return switch (kind()) {
      case RECORD -> {
        var components = raw().getRecordComponents();
        yield IntStream.range(0, components.length)
            .mapToObj(i -> part(components[i].getGenericType(), shape.member(i).shape()))
            .toList();
      }
      case SEALED -> {
        List<Class<?>> cases = Schemas.cases(raw());
        yield IntStream.range(0, cases.size())
            .mapToObj(i -> part(cases.get(i), shape.member(i).shape()))
            .toList();
      }
      case NULLABLE -> List.of(held());
      case LIST, SET -> List.of(part(argument(0), shape.element()));
      case MAP -> List.of(part(argument(0), shape.key()), part(argument(1), shape.element()));
      default -> List.of();
    };
  }

  private TargetType part(Type itsType, Shape itsShape) {
    return new TargetType(itsType, itsShape, defaults);
  }

  private Type argument(int index) {
    return raw().isArray()
        ? raw().componentType()
        : ((ParameterizedType) type).getActualTypeArguments()[index];
  }
}
