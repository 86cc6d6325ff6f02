package dev.reprise.types;

import dev.reprise.api.JsonName;
import dev.reprise.api.StoredAs;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.AnnotatedElement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A class as a list of fields: how to get each, and how to make an instance of them all. */
interface Structure {
  /**
   * One field.
   *
   * @param declaration what may have {@link JsonName} or {@link StoredAs} on it
   */
  record Part(String name, TypeUse type, @Nullable AnnotatedElement declaration) {}

  List<Part> parts();

  /** Takes an instance, and gives the field's value. */
  MethodHandle getter(int part) throws ReflectiveOperationException;

  /** Gives a new instance. It and each of {@code values} take one Object, which is passed on. */
  MethodHandle maker(List<MethodHandle> values) throws ReflectiveOperationException;

  /** Whether making an instance runs code of the pipeline's that may replace what it is given. */
  default boolean remakesFields() {
    return false;
  }

  /** Whether code may change an instance, or its collections. */
  default boolean isMutable() {
    return false;
  }
}
