package dev.reprise.types.compiled;

import java.lang.classfile.AccessFlags;
import java.lang.classfile.Annotation;
import java.lang.classfile.Attributes;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Which properties a {@code @JsonAutoDetect} keeps Jackson from finding. */
public record AutoDetection(Annotation annotation) {
  private static final String FIELD = "fieldVisibility";
  private static final String GETTER = "getterVisibility";
  private static final String IS_GETTER = "isGetterVisibility";
  private static final String SETTER = "setterVisibility";

  /** The nearest one among those of a class and its supertypes. */
  public static Optional<AutoDetection> among(List<Annotation> onClass) {
    return onClass.stream()
        .filter(it -> Annotations.nameOf(it).equals("JsonAutoDetect"))
        .findFirst()
        .map(AutoDetection::new);
  }

  /** For a property that no annotation of its own shows. */
  public boolean hides(Property property, boolean output) {
    return Stream.of(FIELD, GETTER, IS_GETTER).anyMatch(it -> "NONE".equals(level(it)))
        && property.fields().stream().noneMatch(this::detects)
        && property.methods().stream().noneMatch(it -> detects(it, output));
  }

  boolean detects(FieldModel field) {
    return detects(FIELD, field.flags());
  }

  boolean detects(MethodModel method, boolean output) {
    String name = method.methodName().stringValue();
    return Property.isGetter(method)
        ? detects(name.startsWith("is") && !isAccessor(method) ? IS_GETTER : GETTER, method.flags())
        : !output && name.startsWith("set") && detects(SETTER, method.flags());
  }

  static boolean isAccessor(MethodModel method) {
    return method.parent().flatMap(it -> it.findAttribute(Attributes.record())).stream()
        .flatMap(it -> it.components().stream())
        .anyMatch(it -> it.name().equals(method.methodName()));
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
