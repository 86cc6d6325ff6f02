package dev.reprise.types;

import dev.reprise.types.compiled.KotlinConstructor;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Finds a plain class's defaults, and how to make the instance that they are taken from. */
final class Initials {
  private Initials() {}

  static List<StandIn.Initial> of(NamedType named, ClassStructure structure, StandInLoader loader)
      throws ReflectiveOperationException {
    List<Field> fields = structure.fields();
    KotlinConstructor kotlin = KotlinConstructor.of(named.type(), fields);
    Function<StandIn.Given, Object> bare = byBare(named);
    Function<StandIn.Given, Object> primary = kotlin == null ? bare : by(kotlin, named, loader);
    var toOutput = new TransformMaker(loader, TransformMaker.Way.TO_OUTPUT);
    List<StandIn.Initial> found = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      Field field = fields.get(i);
      boolean byKotlin = kotlin != null && (kotlin.takes(i) || kotlin.canBeCalled());
      MethodHandle value = null;
      if (kotlin == null || !byKotlin) {
        value = InitialValue.of(named.type(), field);
      } else if (kotlin.takes(i)
          ? kotlin.hasDefault(i)
          : InitialValue.isSet(field) || InitialValue.isKotlinsZero(field)) {
        value = Handles.getter(field);
      }
      if (value != null) {
        Transform make = Transform.by(value);
        Transform store = toOutput.of(named.fields.get(i));
        found.add(
            new StandIn.Initial(
                loader.standIn(named),
                i,
                byKotlin ? primary : bare,
                made -> store.ofNullable(make.of(made))));
      }
    }
    return found;
  }

  private static Function<StandIn.Given, Object> byBare(NamedType named)
      throws ReflectiveOperationException {
    Constructor<?> bare = InitialValue.bare(named.type());
    Transform create =
        bare == null
            ? Transform.NONE
            : Transform.by(MethodHandles.dropArguments(Handles.of(bare), 0, Object.class));
    return create::of;
  }

  private static Function<StandIn.Given, Object> by(
      KotlinConstructor kotlin, NamedType named, StandInLoader loader)
      throws ReflectiveOperationException {
    var maker = new TransformMaker(loader, TransformMaker.Way.BACK);
    List<Transform> back = new ArrayList<>();
    for (TypeNode field : named.fields) {
      back.add(maker.of(field));
    }
    return given ->
        kotlin.call(given::has, field -> back.get(field).ofNullable(given.value(field)));
  }
}
