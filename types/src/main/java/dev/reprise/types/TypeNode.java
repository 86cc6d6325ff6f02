package dev.reprise.types;

import java.lang.invoke.MethodType;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One use of a type, in a field or inside a collection, and what it is stored as. */
sealed interface TypeNode {
  TypeUse type();

  /** What the codecs take as it is, or else refuse. */
  record Known(TypeUse type) implements TypeNode {}

  /** A record, a class, an enum or a sealed type. */
  record Named(TypeUse type, NamedType target) implements TypeNode {}

  /**
   * An Optional, a collection or a map.
   *
   * @param storedAs Optional, List, Set or Map
   * @param mutable whether it is given back as one that can be changed
   * @param madeAs what it is given back as: its declared type, or a kind that its class makes
   * @param field null if the pipeline's own code remakes it as it is decoded
   * @param nested whether it lies inside another, where no class file shows its kind
   */
  record Holder(
      TypeUse type,
      Class<?> storedAs,
      List<TypeNode> held,
      boolean mutable,
      Class<?> madeAs,
      @Nullable String field,
      boolean nested)
      implements TypeNode {}

  /** What is turned into another type, which may itself need a stand-in. */
  record Converted(TypeUse type, TypeNode stored, Transform to, Transform from, boolean mutable)
      implements TypeNode {}

  /** What is left once any conversions have been made. */
  default TypeNode last() {
    return this instanceof Converted converted ? converted.stored.last() : this;
  }

  /** Whether this or anything inside it passes a test. It does not look into named types. */
  default boolean has(Predicate<TypeNode> test) {
    return test.test(this)
        || switch (this) {
          case Holder holder -> holder.held.stream().anyMatch(it -> it.has(test));
          case Converted converted -> converted.stored.has(test);
          case Known _, Named _ -> false;
        };
  }

  /** Whether the stand-in has another type here. */
  default boolean isReplaced() {
    return has(node ->
        switch (node) {
          case Known _ -> false;
          case Named named -> named.target.replaced;
          case Holder holder -> holder.storedAs != holder.type.raw();
          case Converted _ -> true;
        });
  }

  /**
   * Whether it is, or directly holds, something that the JDK does not keep from changing.
   *
   * @param decoded whether a codec made it, which makes no list, set, map or text that can be
   *     changed
   */
  default boolean mayChange(boolean decoded) {
    return switch (this) {
      case Known known -> !isFixed(known.type.raw());
      case Holder holder ->
          (!decoded && holder.storedAs != Optional.class)
              || holder.held.stream().anyMatch(it -> it.mayChange(decoded));
      case Converted converted -> !decoded && converted.type.raw() == CharSequence.class;
      case Named _ -> false;
    };
  }

  private static boolean isFixed(Class<?> type) {
    return MethodType.methodType(type).unwrap().returnType().isPrimitive()
        || type == String.class
        || type == UUID.class
        || (!type.isArray() && Set.of("java.time", "java.math").contains(type.getPackageName()));
  }

  default boolean isMutable() {
    return has(node ->
        (node instanceof Holder holder && holder.mutable)
            || (node instanceof Converted converted && converted.mutable));
  }
}
