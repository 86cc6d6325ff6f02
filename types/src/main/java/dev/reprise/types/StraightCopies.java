package dev.reprise.types;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Makes code that copies a value in one pass, and gives what turning it into its stand-in and back
 * would give. It takes that longer way for any part but classes, records and changeable
 * collections.
 */
final class StraightCopies {
  private final TransformMaker to;
  private final TransformMaker back;
  private final Map<NamedType, Transform> made = new HashMap<>();

  StraightCopies(TransformMaker to, TransformMaker back) {
    this.to = to;
    this.back = back;
  }

  Transform of(TypeNode node) throws ReflectiveOperationException {
    if (isShared(node)) {
      return Transform.NONE;
    }
    return switch (node) {
      case TypeNode.Named it when it.target().hasPlainFields() -> fields(it.target());
      case TypeNode.Holder it
          when it.mutable() && (it.storedAs() == List.class || isShared(it.held().getFirst())) -> {
        List<Transform> held = new ArrayList<>();
        for (TypeNode each : it.held()) {
          held.add(of(each));
        }
        yield Holders.check(it, true).then(Holders.fromStored(it, held, false));
      }
      default -> to.of(node).then(back.of(node));
    };
  }

  private boolean isShared(TypeNode node) throws ReflectiveOperationException {
    return to.of(node).equals(Transform.NONE) && back.of(node).equals(Transform.NONE);
  }

  private Transform fields(NamedType named) throws ReflectiveOperationException {
    Transform whole = made.get(named);
    if (whole == null) {
      Structure structure = Objects.requireNonNull(named.structure);
      List<MethodHandle> values = new ArrayList<>();
      for (TypeNode field : named.fields) {
        MethodHandle getter = structure.getter(values.size());
        values.add(isShared(field) ? getter : Handles.then(getter, Handles.of(of(field))));
      }
      whole = new TransformMaker.Exactly(named.type(), Transform.by(structure.maker(values)));
      made.put(named, whole);
    }
    return whole;
  }
}
