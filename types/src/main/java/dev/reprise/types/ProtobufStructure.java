package dev.reprise.types;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A message that protoc generated. Its fields go by their names in the .proto file, and those that
 * have presence are nullable. Fields that the class does not know are not stored.
 */
final class ProtobufStructure implements Structure {
  private final Class<?> type;
  private final List<Part> parts = new ArrayList<>();

  /** Each field's name in its methods. */
  private final List<String> stems = new ArrayList<>();

  /** By part. */
  final Map<Integer, UnsignedField> widened = new HashMap<>();

  /** See {@link ProtobufClasses#unsignedIn}. */
  final List<String> unsignedPlaces = new ArrayList<>();

  ProtobufStructure(Class<?> type) {
    this(type, UnsignedField.Way.SIGNED);
  }

  ProtobufStructure(Class<?> type, UnsignedField.Way unsigned) {
    this.type = type;
    for (Reflected field : ProtobufClasses.descriptor(type).list("getFields")) {
      String suffix = field.is("isMapField") ? "Map" : field.is("isRepeated") ? "List" : "";
      String camel = camelCase(field.text("getName"));
      // protoc adds to a name that Java has taken, or that clashes with another field's.
      Method getter =
          Stream.of(camel + field.number("getNumber"), camel + "_", camel)
              .filter(stem -> stem.equals(camel) || !isAnothers(stem))
              .flatMap(stem -> method(type, "get" + stem + suffix, 0).stream())
              .findFirst()
              .orElseThrow(() ->
                  TypeGraph.refusal(
                      type.getSimpleName() + "." + field.text("getName"), "it has no getter"));
      String stem =
          getter.getName().substring("get".length(), getter.getName().length() - suffix.length());
      TypeUse held = TypeUse.of(getter.getAnnotatedReturnType(), Map.of());
      if (suffix.equals("List") && held.raw() != List.class) {
        held = TypeUse.of(List.class, TypeUse.of(String.class));
      }
      UnsignedField wide =
          unsigned == UnsignedField.Way.SIGNED
              ? null
              : UnsignedField.of(
                  field,
                  held,
                  unsigned == UnsignedField.Way.CHECKED
                      ? type.getSimpleName() + "." + field.text("getName")
                      : null);
      if (wide != null) {
        widened.put(parts.size(), wide);
        List<TypeUse> was = held.arguments();
        List<TypeUse> is = wide.type().arguments();
        if (was.size() == 2 && !was.getFirst().equals(is.getFirst())) {
          unsignedPlaces.add(field.text("getName") + ".key");
        }
        if (was.isEmpty() || !was.getLast().equals(is.getLast())) {
          unsignedPlaces.add(field.text("getName"));
        }
        held = wide.type();
      }
      boolean presence = field.is("hasPresence");
      stems.add(stem);
      parts.add(
          new Part(
              field.text("getName"),
              presence
                  ? TypeUse.of(MethodType.methodType(held.raw()).wrap().returnType()).orNull(true)
                  : held,
              null));
    }
  }

  private boolean isAnothers(String stem) {
    return ProtobufClasses.descriptor(type).list("getFields").stream()
        .anyMatch(it -> camelCase(it.text("getName")).equals(stem));
  }

  private static String camelCase(String name) {
    var camel = new StringBuilder();
    for (int i = 0; i < name.length(); i++) {
      char next = name.charAt(i);
      if (next != '_') {
        camel.append(
            i == 0 || !Character.isLetter(name.charAt(i - 1)) ? Character.toUpperCase(next) : next);
      }
    }
    return camel.toString();
  }

  private static Optional<Method> method(Class<?> owner, String name, int parameters) {
    return Stream.of(owner.getDeclaredMethods())
        .filter(it ->
            it.getName().equals(name) && it.getParameterCount() == parameters && !it.isBridge())
        .findAny();
  }

  private String suffix(int part) {
    Class<?> raw = parts.get(part).type().raw();
    return raw == Map.class ? "Map" : raw == List.class ? "List" : "";
  }

  @Override
  public List<Part> parts() {
    return parts;
  }

  @Override
  public MethodHandle getter(int part) throws ReflectiveOperationException {
    MethodHandle get = Handles.of(type.getMethod("get" + stems.get(part) + suffix(part)));
    UnsignedField wide = widened.get(part);
    if (wide != null) {
      get = Handles.then(get, Handles.of(wide.widen()));
    }
    if (!parts.get(part).type().nullable()) {
      return get;
    }
    MethodHandle boxed = get.asType(get.type().changeReturnType(Object.class));
    return MethodHandles.guardWithTest(
        Handles.of(type.getMethod("has" + stems.get(part))),
        boxed,
        MethodHandles.empty(boxed.type()));
  }

  @Override
  public MethodHandle maker(List<MethodHandle> values) throws ReflectiveOperationException {
    Method create = type.getMethod("newBuilder");
    List<MethodHandle> setters = new ArrayList<>();
    for (int i = 0; i < parts.size(); i++) {
      setters.add(setter(create.getReturnType(), i));
    }
    MethodHandle build = Handles.of(method(create.getReturnType(), "build", 0).orElseThrow());
    return Handles.then(Handles.fill(Handles.of(create), setters, values), build);
  }

  private MethodHandle setter(Class<?> builder, int part) throws ReflectiveOperationException {
    String stem = stems.get(part);
    Method setter =
        switch (suffix(part)) {
          case "Map" -> builder.getMethod("putAll" + stem, Map.class);
          case "List" -> builder.getMethod("addAll" + stem, Iterable.class);
          default -> builder.getMethod("set" + stem, type.getMethod("get" + stem).getReturnType());
        };
    MethodHandle set = Handles.of(setter);
    UnsignedField wide = widened.get(part);
    if (wide != null) {
      set =
          MethodHandles.filterArguments(
              set.asType(set.type().changeParameterType(1, Object.class)),
              1,
              Handles.of(wide.narrow()));
    }
    if (!parts.get(part).type().nullable()) {
      return set;
    }
    MethodType takesAny = MethodType.methodType(void.class, Object.class, Object.class);
    MethodHandle present =
        MethodHandles.dropArguments(
            Handles.of(Objects.class.getMethod("nonNull", Object.class)), 0, Object.class);
    return MethodHandles.guardWithTest(
        present, set.asType(takesAny), MethodHandles.empty(takesAny));
  }
}
