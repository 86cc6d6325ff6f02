package dev.reprise.sql.runtime.operators;

import static java.util.Objects.requireNonNull;

import dev.reprise.api.KeyState;
import dev.reprise.api.ListState;
import dev.reprise.api.StateField;
import dev.reprise.sql.runtime.ScriptRow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Copies records for a pipeline's own functions, which may change them, by passing each through a
 * field of state. A script's rows need no copies.
 */
record Copies<T>(@Nullable StateField<ListState<T>> passage) {
  static <T> Copies<T> forType(Class<T> type) {
    return new Copies<>(
        ScriptRow.class.isAssignableFrom(type) ? null : StateField.list("copy", type));
  }

  /** What the operator must declare. */
  List<StateField<?>> fields() {
    return passage == null ? List.of() : List.of(passage);
  }

  T of(T record, KeyState<?> state) {
    if (passage == null) {
      return record;
    }
    ListState<T> list = state.get(passage);
    list.add(record);
    return requireNonNull(list.removeFirst());
  }
}
