package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A record, which may be generic. */
final class RecordStructure implements Structure {
  private final Class<?> type;
  private final boolean mutable;
  private final RecordComponent[] components;
  private final List<Part> parts = new ArrayList<>();

  RecordStructure(TypeUse use) {
    this(use, false);
  }

  RecordStructure(TypeUse use, boolean mutable) {
    this.mutable = mutable;
    type = use.raw();
    components = type.getRecordComponents();
    for (RecordComponent component : components) {
      TypeUse held = TypeUse.of(component.getAnnotatedType(), use.variables());
      parts.add(
          new Part(
              component.getName(),
              held.orNull(TypeUse.isNullable(component.getAccessor())),
              component));
    }
  }

  @Override
  public List<Part> parts() {
    return parts;
  }

  @Override
  public MethodHandle getter(int part) throws ReflectiveOperationException {
    MethodHandle getter = Handles.of(components[part].getAccessor());
    TypeUse held = parts.get(part).type();
    if (!mutable
        || (held.raw() != Set.class && held.raw() != Map.class)
        || held.arguments().isEmpty()
        || !KeyOrder.suits(held.arguments().getFirst().raw())) {
      return getter;
    }
    MethodHandle check =
        MethodHandles.lookup()
            .findVirtual(
                RecordStructure.class,
                "refuseLinked",
                MethodType.methodType(Object.class, int.class, Object.class));
    Class<?> given = getter.type().returnType();
    return MethodHandles.filterReturnValue(
        getter,
        MethodHandles.insertArguments(check, 0, this, part)
            .asType(MethodType.methodType(given, given)));
  }

  /** A record's collections are made elsewhere, so only the value can show that it has an order. */
  @Nullable Object refuseLinked(int part, @Nullable Object value) {
    if (value instanceof LinkedHashSet || value instanceof LinkedHashMap) {
      throw TypeGraph.refusal(
          type.getSimpleName() + "." + parts.get(part).name(),
          NewTypeCheck.losesOrder(value.getClass().getSimpleName()));
    }
    return value;
  }

  @Override
  public boolean isMutable() {
    return mutable;
  }

  @Override
  public MethodHandle maker(List<MethodHandle> values) throws ReflectiveOperationException {
    return Handles.spread(constructor(), values);
  }

  MethodHandle constructor() throws ReflectiveOperationException {
    Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    return Handles.of(type.getDeclaredConstructor(types));
  }

  @Override
  public boolean remakesFields() {
    return CompiledClasses.constructors(type).stream()
        .filter(it -> it.methodTypeSymbol().parameterCount() == components.length)
        .flatMap(it -> CompiledClasses.instructions(it).stream())
        .anyMatch(it ->
            it instanceof InvokeInstruction call
                && !call.owner().asInternalName().matches("java/(lang/.*|util/Objects)"));
  }
}
