package dev.reprise.types;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Makes the code that turns values into their stand-ins, or the code that turns them back. */
final class TransformMaker {
  enum Way {
    TO_STORE,
    TO_OUTPUT,
    BACK,
    /** Back from what {@link #TO_STORE} gave, with no codec between. */
    BACK_AS_COPY
  }

  private final StandInLoader loader;
  private final Way way;
  private final boolean storing;
  private final Map<NamedType, Transform> made = new HashMap<>();

  TransformMaker(StandInLoader loader, Way way) {
    this.loader = loader;
    this.storing = way == Way.TO_STORE || way == Way.TO_OUTPUT;
    this.way = way;
  }

  Transform of(TypeNode node) throws ReflectiveOperationException {
    return switch (node) {
      case TypeNode.Known _ -> Transform.NONE;
      case TypeNode.Named named -> of(named.target());
      case TypeNode.Converted it ->
          storing ? it.to().then(of(it.stored())) : of(it.stored()).then(it.from());
      case TypeNode.Holder holder -> {
        List<Transform> held = new ArrayList<>();
        for (TypeNode each : holder.held()) {
          held.add(of(each));
        }
        yield storing
            ? Holders.toStored(holder, held, way == Way.TO_STORE)
            : Holders.fromStored(holder, held, way == Way.BACK);
      }
    };
  }

  private Transform of(NamedType named) throws ReflectiveOperationException {
    Transform known = named.replaced ? made.get(named) : Transform.NONE;
    if (known != null) {
      return known;
    }
    var later = new Transform.Recursive(named.type().getSimpleName());
    made.put(named, later);
    later.target =
        named.structure != null
            ? fields(named, named.structure)
            : named.type().isEnum() ? constants(named) : cases(named);
    made.put(named, later.target);
    return later.target;
  }

  private Transform fields(NamedType named, Structure original)
      throws ReflectiveOperationException {
    var standIn = new RecordStructure(TypeUse.of(loader.standIn(named)));
    List<MethodHandle> values = new ArrayList<>();
    for (int i = 0; i < named.fields.size(); i++) {
      MethodHandle getter = (storing ? original : standIn).getter(i);
      Transform transform = of(named.fields.get(i));
      values.add(
          transform.equals(Transform.NONE) ? getter : Handles.then(getter, Handles.of(transform)));
    }
    Transform whole = Transform.by((storing ? standIn : original).maker(values));
    return storing && original instanceof ClassStructure ? new Exactly(named.type(), whole) : whole;
  }

  record Exactly(Class<?> type, Transform transform) implements Transform {
    @Override
    public Object of(Object value) {
      if (value.getClass() != type) {
        throw new IllegalArgumentException(
            "A %s is declared as a %s, so its own fields would be lost. Declare an abstract sealed type that permits it."
                .formatted(value.getClass().getName(), type.getSimpleName()));
      }
      return transform.of(value);
    }
  }

  private Transform constants(NamedType named) throws ReflectiveOperationException {
    Object[] results = (storing ? loader.standIn(named) : named.type()).getEnumConstants();
    return new Constants(List.of(results), named.type().getSimpleName());
  }

  private record Constants(List<Object> results, String name) implements Transform {
    @Override
    @SuppressWarnings("EnumOrdinal")
    public Object of(Object value) {
      int index = ((Enum<?>) value).ordinal();
      if (index >= results.size()) {
        throw new IllegalArgumentException(
            "A "
                + name
                + " has a number that its .proto file lacks. Generate it from a later one.");
      }
      return results.get(index);
    }
  }

  private Transform cases(NamedType sealed) throws ReflectiveOperationException {
    List<Class<?>> types = new ArrayList<>();
    List<Transform> transforms = new ArrayList<>();
    for (NamedType option : sealed.cases) {
      types.add(storing ? option.type() : loader.standIn(option));
      transforms.add(of(option));
    }
    return new Cases(List.copyOf(types), List.copyOf(transforms));
  }

  private record Cases(List<Class<?>> types, List<Transform> transforms) implements Transform {
    @Override
    public Object of(Object value) {
      int index = 0;
      while (!types.get(index).isInstance(value)) {
        index++;
      }
      return transforms.get(index).of(value);
    }
  }
}
