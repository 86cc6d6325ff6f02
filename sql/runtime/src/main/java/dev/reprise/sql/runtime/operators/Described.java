package dev.reprise.sql.runtime.operators;

import dev.reprise.api.Aggregate;
import dev.reprise.api.Flow;
import dev.reprise.api.internal.StateSettings;
import java.util.Map;
import java.util.function.Function;

/** Says what the state of an operator means, for the upgrades of Java pipelines that call it. */
record Described(
    String kind,
    Map<String, Function<Object, String>> placings,
    Map<String, Aggregate<?, ?>> totals) {
  static Described as(String kind) {
    return new Described(kind, Map.of(), Map.of());
  }

  /** See {@link StateSettings#placing}. */
  @SuppressWarnings("unchecked") // It is given the operator's records.
  <T> Described placing(String name, Function<T, String> place) {
    return new Described(kind, Map.of(name, (Function<Object, String>) place), totals);
  }

  /** See {@link StateSettings#total}. */
  Described total(String name, Aggregate<?, ?> fold) {
    return new Described(kind, placings, Map.of(name, fold));
  }

  /** Describes the operator that made these results, and returns them. */
  <R> Flow<R> behind(Flow<R> results) {
    try {
      StateSettings settings = StateSettings.of(results).setting("kind", kind);
      placings.forEach(settings::placing);
      totals.forEach(settings::total);
    } catch (NoClassDefFoundError _) {
      // Release 0.7.0 runs later scripts and jars during a roll, and compares no descriptions.
    }
    return results;
  }
}
