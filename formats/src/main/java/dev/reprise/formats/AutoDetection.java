package dev.reprise.formats;

import dev.reprise.types.compiled.Annotations;
import dev.reprise.types.compiled.Property;
import java.lang.classfile.AccessFlags;
import java.lang.classfile.Annotation;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.stream.Stream;

/** Which properties a {@code @JsonAutoDetect} keeps Jackson from finding. */
record AutoDetection(Annotation annotation) {
  private static final String FIELD = "fieldVisibility";
  private static final String GETTER = "getterVisibility";
  private static final String IS_GETTER = "isGetterVisibility";
  private static final String SETTER = "setterVisibility";

  /** For a property that no annotation of its own shows. */
  boolean hides(Property property, boolean output) {
    return Stream.of(FIELD, GETTER, IS_GETTER).anyMatch(it -> "NONE".equals(level(it)))
        && property.fields().stream().noneMatch(it -> detects(FIELD, it.flags()))
        && property.methods().stream().noneMatch(it -> detects(it, output));
  }

  private boolean detects(MethodModel method, boolean output) {
    String name = method.methodName().stringValue();
    return Property.isGetter(method)
        ? detects(name.startsWith("is") ? IS_GETTER : GETTER, method.flags())
        : !output && name.startsWith("set") && detects(SETTER, method.flags());
  }

  private boolean detects(String kind, AccessFlags flags) {
    return switch (level(kind)) {
      case "NONE" -> false;
      case "ANY" -> true;
      case "NON_PRIVATE" -> !flags.has(AccessFlag.PRIVATE);
      case "PROTECTED_AND_PUBLIC" ->
          flags.has(AccessFlag.PUBLIC) || flags.has(AccessFlag.PROTECTED);
      case "PUBLIC_ONLY" -> flags.has(AccessFlag.PUBLIC);
      default -> kind.equals(SETTER) || flags.has(AccessFlag.PUBLIC);
    };
  }

  private String level(String kind) {
    return String.valueOf(Annotations.valueOf(annotation, kind));
  }
}
