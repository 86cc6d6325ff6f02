package dev.reprise.types.compiled;

import java.lang.constant.ClassDesc;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;

/** Knows the fields in which Kotlin keeps unsigned numbers, as signed primitives or arrays. */
public final class KotlinUnsigned {
  private KotlinUnsigned() {}

  public static boolean isIn(Field field) {
    Class<?> owner = field.getDeclaringClass();
    Class<?> type = field.getType();
    // Bytes are Base64, which has no sign.
    return (type.isPrimitive()
            || type == short[].class
            || type == int[].class
            || type == long[].class)
        && isIn(ClassDesc.ofDescriptor(owner.descriptorString()), field.getName(), owner);
  }

  private static boolean isIn(ClassDesc owner, String field, Class<?> user) {
    if (isUnsigned(owner)) {
      return true;
    }
    ClassDesc type =
        KotlinMetadata.typesOf(CompiledClasses.of(owner, user).stream().flatMap(Annotations::of))
            .get(field);
    // Any other class that a primitive stands for is a value class, which has one field.
    return type != null
        && (isUnsigned(type)
            || CompiledClasses.of(type, user).stream()
                .flatMap(it -> it.fields().stream())
                .filter(it -> !it.flags().has(AccessFlag.STATIC))
                .anyMatch(it -> isIn(type, it.fieldName().stringValue(), user)));
  }

  private static boolean isUnsigned(ClassDesc type) {
    return type.descriptorString().matches("Lkotlin/U(Byte|Short|Int|Long)(Array)?;");
  }
}
