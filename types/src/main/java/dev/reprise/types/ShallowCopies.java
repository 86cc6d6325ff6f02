package dev.reprise.types;

import java.lang.invoke.MethodHandle;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;

/** Copies an object's fields into a new object, and runs none of its class's code. */
public final class ShallowCopies {
  private ShallowCopies() {}

  /** Returns a handle from Object to Object, for a class that is neither a record nor hidden. */
  public static MethodHandle of(Class<?> type, List<Field> fields) {
    try {
      List<MethodHandle> getters = new ArrayList<>();
      List<MethodHandle> setters = new ArrayList<>();
      for (Field field : fields) {
        getters.add(Handles.getter(field));
        setters.add(Handles.LOOKUP.unreflectSetter(field));
      }
      return Handles.fill(ClassStructure.allocator(type), setters, getters);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
