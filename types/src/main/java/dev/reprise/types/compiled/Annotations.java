package dev.reprise.types.compiled;

import java.lang.classfile.Annotation;
import java.lang.classfile.AnnotationElement;
import java.lang.classfile.AnnotationValue;
import java.lang.classfile.AttributedElement;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.constant.ClassDesc;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The annotations of a class and its supertypes. They are read from class files, since reflection
 * lacks those whose library is absent, and Kotlin's and Lombok's marks of what may be null.
 */
public final class Annotations {
  private final List<ClassModel> files = new ArrayList<>();

  private final Class<?> type;

  public Annotations(Class<?> type) {
    this.type = type;
    add(type);
  }

  private void add(@Nullable Class<?> type) {
    if (type == null || CompiledClasses.isJdks(type)) {
      return;
    }
    CompiledClasses.of(type).ifPresent(files::add);
    add(type.getSuperclass());
    Stream.of(type.getInterfaces()).forEach(this::add);
  }

  public List<Annotation> onClass() {
    return files.stream().flatMap(Annotations::of).toList();
  }

  public List<Annotation> onMethods() {
    return files.stream().flatMap(it -> it.methods().stream()).flatMap(Annotations::of).toList();
  }

  /** Those on the field itself. */
  public List<Annotation> onField(String field) {
    return files.stream()
        .flatMap(file -> file.fields().stream())
        .filter(it -> it.fieldName().equalsString(field))
        .flatMap(Annotations::of)
        .toList();
  }

  public Property property(String field, boolean output) {
    return Property.of(field, files, output);
  }

  static List<String> usualMethods(String field) {
    String bare = field.replaceFirst("^is(?=\\p{Lu})", "");
    String capital = Character.toUpperCase(bare.charAt(0)) + bare.substring(1);
    return List.of(field, "get" + capital, "is" + capital, "set" + capital);
  }

  /**
   * Those on a field or a constant, and on its getters and setters that have the usual names.
   * Stored schemas follow from these, so it must find no more. {@link #property} finds all.
   */
  public List<Annotation> on(String field) {
    List<String> methods = usualMethods(field);
    return files.stream()
        .flatMap(file ->
            Stream.concat(
                file.fields().stream().filter(it -> it.fieldName().equalsString(field)),
                file.methods().stream()
                    .filter(it -> methods.contains(it.methodName().stringValue()))))
        .flatMap(Annotations::of)
        .toList();
  }

  /**
   * Those on constructors' parameters, where Kotlin puts a property's. They go by the parameter's
   * name, or by "" if the class was compiled without names.
   */
  public Map<String, List<Annotation>> onParameters() {
    Map<String, List<Annotation>> found = new HashMap<>();
    for (MethodModel method :
        files.isEmpty() ? List.<MethodModel>of() : files.getFirst().methods()) {
      var attribute = method.findAttribute(Attributes.runtimeVisibleParameterAnnotations());
      List<ClassDesc> types = method.methodTypeSymbol().parameterList();
      if (method.methodName().equalsString("<init>")
          && attribute.isPresent()
          && attribute.get().parameterAnnotations().size() == types.size()) {
        for (int i = 0, slot = 1;
            i < types.size();
            slot += TypeKind.from(types.get(i++)).slotSize()) {
          found
              .computeIfAbsent(CompiledClasses.nameOfLocal(method, slot), _ -> new ArrayList<>())
              .addAll(attribute.get().parameterAnnotations().get(i));
        }
      }
    }
    return found;
  }

  static Stream<Annotation> of(AttributedElement element) {
    return Stream.concat(
        element.findAttributes(Attributes.runtimeVisibleAnnotations()).stream()
            .flatMap(it -> it.annotations().stream()),
        element.findAttributes(Attributes.runtimeInvisibleAnnotations()).stream()
            .flatMap(it -> it.annotations().stream()));
  }

  /** The annotation, and all that it bundles by way of {@code @JacksonAnnotationsInside}. */
  public List<Annotation> withBundled(Annotation annotation) {
    List<Annotation> all = new ArrayList<>(List.of(annotation));
    Set<ClassDesc> opened = new HashSet<>();
    for (int i = 0; i < all.size(); i++) {
      ClassDesc bundle = all.get(i).classSymbol();
      List<Annotation> inside =
          opened.add(bundle)
              ? CompiledClasses.of(bundle, type).stream().flatMap(Annotations::of).toList()
              : List.of();
      if (inside.stream().anyMatch(it -> nameOf(it).equals("JacksonAnnotationsInside"))) {
        all.addAll(inside);
      }
    }
    return all;
  }

  /** The items of an element that is an array. */
  public static List<AnnotationValue> itemsOf(Annotation annotation, String name) {
    return annotation.elements().stream()
        .filter(it -> it.name().equalsString(name))
        .flatMap(it ->
            it.value() instanceof AnnotationValue.OfArray array
                ? array.values().stream()
                : Stream.empty())
        .toList();
  }

  public static String nameOf(Annotation annotation) {
    return simpleName(annotation.classSymbol());
  }

  private static String simpleName(ClassDesc type) {
    return type.displayName().substring(type.displayName().lastIndexOf('$') + 1);
  }

  /** An element that was given, as text. Of an array it says only that there is one. */
  public static @Nullable String valueOf(Annotation annotation, String name) {
    for (AnnotationElement element : annotation.elements()) {
      if (element.name().equalsString(name)) {
        return switch (element.value()) {
          case AnnotationValue.OfConstant it -> String.valueOf(it.resolvedValue());
          case AnnotationValue.OfEnum it -> it.constantName().stringValue();
          case AnnotationValue.OfClass it -> simpleName(it.classSymbol());
          default -> "";
        };
      }
    }
    return null;
  }
}
