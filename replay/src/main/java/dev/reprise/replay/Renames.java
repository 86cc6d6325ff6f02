package dev.reprise.replay;

import dev.reprise.store.manifest.Plan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Works out which of production's operators some later code has under other names. */
final class Renames {
  private Renames() {}

  /**
   * Production's name for each operator that it did not know. Those of one kind are paired by their
   * types, and the rest in the order of their definition, if as many have come as gone.
   */
  static Map<String, String> between(Plan production, Plan code) {
    Map<String, String> names = new HashMap<>();
    for (Plan.Kind kind : Plan.Kind.values()) {
      List<Plan.Operator> gone = only(production, code, kind);
      List<Plan.Operator> come = only(code, production, kind);
      for (int i = 0; i < come.size(); i++) {
        List<Plan.Operator> alike = alike(gone, come.get(i));
        if (alike.size() == 1 && alike(come, come.get(i)).size() == 1) {
          names.put(come.get(i).name(), alike.getFirst().name());
        }
      }
      gone = gone.stream().filter(it -> !names.containsValue(it.name())).toList();
      come = come.stream().filter(it -> !names.containsKey(it.name())).toList();
      for (int i = 0; gone.size() == come.size() && i < come.size(); i++) {
        names.put(come.get(i).name(), gone.get(i).name());
      }
    }
    return names;
  }

  private static List<Plan.Operator> only(Plan in, Plan notIn, Plan.Kind kind) {
    return in.operators().stream()
        .filter(it -> it.kind() == kind)
        .filter(it -> notIn.operators().stream().noneMatch(other -> other.name().equals(it.name())))
        .toList();
  }

  private static List<Plan.Operator> alike(List<Plan.Operator> some, Plan.Operator one) {
    return some.stream()
        .filter(it ->
            it.inputSchema().equals(one.inputSchema())
                && Objects.equals(it.stateSchema(), one.stateSchema()))
        .toList();
  }
}
