package dev.reprise.flink;

import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Refuses a function whose own class calls a method that is not hosted, before any event reaches
 * the call. One that another class makes fails its event.
 */
final class UnhostedCalls {
  static final String NAME_IT =
      "give process a name, so that the function has an operator of its own";

  static final Map<String, String> REMEDIES =
      Map.of(
          "applyToKeyedState",
              "have each key look at the broadcast state when it next has a record or a timer",
          "windowState", "use a map in globalState(), with the window's end as its key");

  /** The names of the methods of Flink's contexts that each class calls. */
  private static final ClassValue<Set<String>> CALLED =
      new ClassValue<>() {
        @Override
        protected Set<String> computeValue(Class<?> type) {
          return FunctionClass.membersUsedBy(type).stream()
              .filter(
                  it -> it.owner().asInternalName().startsWith("org/apache/flink/streaming/api/"))
              .map(it -> it.name().stringValue())
              .collect(Collectors.toCollection(TreeSet::new));
        }
      };

  private UnhostedCalls() {}

  static void check(FlinkJob job, Class<?> function, boolean hasWatermark) {
    for (Class<?> type : ClassLayout.lineage(function).toList()) {
      for (String method : CALLED.get(type)) {
        String remedy =
            method.equals("currentWatermark") && !hasWatermark ? NAME_IT : REMEDIES.get(method);
        if (remedy != null && !job.neverCalled.contains(method)) {
          throw NotHosted.because(
              "%s, which %s calls".formatted(method, type.getName()),
              "%s. If no event will reach the call, add neverCalling(\"%s\") to the FlinkJob"
                  .formatted(remedy, method));
        }
      }
    }
  }

  static IllegalArgumentException refusal(String method) {
    return NotHosted.because(method, Objects.requireNonNull(REMEDIES.get(method)));
  }
}
