package dev.reprise.types;

import dev.reprise.types.compiled.CompiledClasses;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A record, which may be generic. */
final class RecordStructure implements Structure {
  private final Class<?> type;
  private final RecordComponent[] components;
  private final List<Part> parts = new ArrayList<>();

  RecordStructure(TypeUse use) {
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
  public MethodHandle getter(int part) throws IllegalAccessException {
    return Handles.of(components[part].getAccessor());
  }

  @Override
  public MethodHandle maker(List<MethodHandle> values) throws ReflectiveOperationException {
    Class<?>[] types = Stream.of(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    return Handles.spread(Handles.of(type.getDeclaredConstructor(types)), values);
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
