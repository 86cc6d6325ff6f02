package dev.reprise.types;

import dev.reprise.types.compiled.Annotations;
import dev.reprise.types.compiled.CompiledClasses;
import dev.reprise.types.compiled.KotlinObjects;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import sun.misc.Unsafe;

/**
 * A plain class, as Java, Lombok, Kotlin or Avro's compiler makes it: every field that is not
 * static or transient.
 *
 * <p>No constructor is run, but for a default that input lacks. One that draws an id or reads the
 * clock would otherwise do so each time a value is decoded, which production and a replay need not
 * do equally often.
 */
final class ClassStructure implements Structure {
  private static final Set<String> NOT_NULL = Set.of("NonNull", "NotNull", "Nonnull");

  private final Class<?> type;
  private final List<Field> fields = new ArrayList<>();
  private final List<Part> parts = new ArrayList<>();

  ClassStructure(TypeUse use, String where) {
    type = use.raw();
    addFields(use, where);
    if (AvroClasses.isRecord(type)) {
      parts.replaceAll(part ->
          new Part(
              part.name().replace("$", ""),
              AvroClasses.typeOf(type, parts.indexOf(part), part.type()),
              part.declaration()));
    }
  }

  private void addFields(TypeUse use, String where) {
    Class<?> owner = use.raw();
    if (owner == Object.class || owner.getName().equals(AvroClasses.RECORD)) {
      return;
    }
    if (CompiledClasses.isJdks(owner) || hasOwnSerialForm(owner)) {
      throw TypeGraph.refusal(
          where,
          "the fields of "
              + owner.getName()
              + " may not be all that it holds. Give it a Converter with @StoredAs");
    }
    addFields(TypeUse.of(owner.getAnnotatedSuperclass(), use.variables()), where);
    var annotations = new Annotations(owner);
    boolean nullMarked = isNullMarked(owner);
    for (Field field : owner.getDeclaredFields()) {
      if ((field.getModifiers() & (Modifier.STATIC | Modifier.TRANSIENT)) != 0) {
        continue;
      }
      if (field.isSynthetic()
          || fields.stream().anyMatch(it -> it.getName().equals(field.getName()))) {
        throw TypeGraph.refusal(
            where,
            owner.getName()
                + (field.isSynthetic()
                    ? " is an inner class. Make it static"
                    : " has two fields called " + field.getName()));
      }
      List<String> marks =
          Stream.concat(
                  annotations.on(field.getName()).stream().map(Annotations::nameOf),
                  Stream.of(field.getAnnotatedType().getAnnotations())
                      .map(it -> it.annotationType().getSimpleName()))
              .toList();
      boolean usuallyNullable =
          !nullMarked
              && field.getType() != Optional.class
              && marks.stream().noneMatch(NOT_NULL::contains);
      TypeUse held = TypeUse.of(field.getAnnotatedType(), use.variables());
      fields.add(field);
      parts.add(
          new Part(
              field.getName(), held.orNull(usuallyNullable || marks.contains("Nullable")), field));
    }
  }

  private static boolean hasOwnSerialForm(Class<?> owner) {
    return !AvroClasses.isRecord(owner)
        && Stream.of(owner.getDeclaredMethods())
            .map(Method::getName)
            .anyMatch(Set.of("writeObject", "writeReplace", "writeExternal")::contains);
  }

  private static boolean isNullMarked(Class<?> owner) {
    return Stream.<AnnotatedElement>of(owner, owner.getNestHost(), owner.getPackage())
        .flatMap(it -> Stream.of(it.getAnnotations()))
        .map(it -> it.annotationType().getSimpleName())
        .filter(it -> it.equals("NullMarked") || it.equals("NullUnmarked"))
        .findFirst()
        .equals(Optional.of("NullMarked"));
  }

  @Override
  public List<Part> parts() {
    return parts;
  }

  @Override
  public boolean isMutable() {
    return true;
  }

  @Override
  public MethodHandle getter(int part) throws IllegalAccessException {
    return Handles.getter(fields.get(part));
  }

  MethodHandle setter(int part) throws IllegalAccessException {
    fields.get(part).setAccessible(true);
    return Handles.LOOKUP.unreflectSetter(fields.get(part));
  }

  List<Field> fields() {
    return fields;
  }

  @Override
  public MethodHandle maker(List<MethodHandle> values) throws ReflectiveOperationException {
    List<MethodHandle> setters = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      setters.add(setter(i));
    }
    MethodHandle filled = Handles.fill(blank(), setters, values);
    Field only = KotlinObjects.isConstant(type) ? KotlinObjects.instanceOf(type) : null;
    return only == null
        ? filled
        : MethodHandles.guardWithTest(
            Handles.of(RulesInForce.class.getMethod("areOld")),
            filled,
            MethodHandles.dropArguments(Handles.getter(only), 0, Object.class)
                .asType(Handles.ON_OBJECT));
  }

  private MethodHandle blank() throws ReflectiveOperationException {
    for (Field field : type.getDeclaredFields()) {
      // Kotlin compares an object with its only instance.
      if (fields.isEmpty() && field.getName().equals("INSTANCE") && field.getType() == type) {
        return Handles.getter(field);
      }
    }
    return allocator(type);
  }

  static MethodHandle allocator(Class<?> type) throws ReflectiveOperationException {
    MethodHandle allocate = Handles.of(Unsafe.class.getMethod("allocateInstance", Class.class));
    return MethodHandles.insertArguments(allocate, 0, unsafe(), type);
  }

  static Unsafe unsafe() throws ReflectiveOperationException {
    Field unsafe = Unsafe.class.getDeclaredField("theUnsafe");
    unsafe.setAccessible(true);
    return (Unsafe) unsafe.get(null);
  }
}
