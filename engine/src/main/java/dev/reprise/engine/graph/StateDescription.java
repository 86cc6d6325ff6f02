package dev.reprise.engine.graph;

import dev.reprise.api.Aggregate;
import dev.reprise.api.internal.StateSettings;
import dev.reprise.formats.GeneratedUnits;
import dev.reprise.types.TypeChanges;
import dev.reprise.types.TypeGraph;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;

/**
 * What one operator's state means: its declared classes, its settings, and the functions whose
 * results it stores. A schema says only how the bytes are laid out. It is made from the code
 * whenever two versions are compared, and is never stored.
 */
public final class StateDescription implements StateSettings {
  private static final String WHOLE = "";
  private static final String HOSTED = "dev.reprise.flink.";

  /** The packages whose functions have settings that only they know. */
  private static final List<String> LIBRARIES = List.of(HOSTED, "dev.reprise.sql.runtime.");

  private final Logic logic;
  private final Map<String, Map<String, String>> parts = new TreeMap<>();
  private final Map<String, Aggregate<?, ?>> totals = new TreeMap<>();
  private final Map<String, Aggregate<?, ?>> placings = new TreeMap<>();
  private final boolean ofLibrary;
  private boolean knownInFull;

  StateDescription(Logic logic) {
    this.logic = logic;
    parts.put(WHOLE, new TreeMap<>());
    if (logic instanceof Logic.Keyed keyed) {
      keyed.describe(this);
    }
    ofLibrary =
        logic instanceof Logic.Processed<?, ?, ?, ?> it
            && LIBRARIES.stream().anyMatch(it.onRecord().getClass().getName()::startsWith);
    knownInFull = !ofLibrary;
  }

  /** Whether the operator's functions are those of SQL or of hosted Flink code. */
  public boolean isOfLibrary() {
    return ofLibrary;
  }

  boolean isHosted() {
    return logic instanceof Logic.Processed<?, ?, ?, ?> it
        && it.onRecord().getClass().getName().startsWith(HOSTED);
  }

  /** For the library that added the operator. */
  StateSettings toComplete() {
    knownInFull = true;
    return this;
  }

  @Override
  public StateSettings setting(String name, Object value) {
    return setting(WHOLE, name, value);
  }

  @Override
  public StateSettings setting(String part, String name, Object value) {
    parts.computeIfAbsent(part, _ -> new TreeMap<>()).put(name, value.toString());
    return this;
  }

  @Override
  public StateSettings total(String name, Aggregate<?, ?> ofInput) {
    totals.put(name, ofInput);
    return this;
  }

  @Override
  public <T> StateSettings placing(String name, Function<T, String> ofInput) {
    placings.put(name, new Aggregate<>(String.class, ofInput, (_, later) -> later));
    return this;
  }

  /** Numbers the aggregates, whose totals are told apart by their places alone. */
  static void totalsOf(List<? extends Aggregate<?, ?>> aggregates, StateSettings settings) {
    for (int i = 0; i < aggregates.size(); i++) {
      settings.total("aggregate " + (i + 1), aggregates.get(i));
    }
  }

  /** False if a library added the operator, and did not describe it. */
  public boolean isKnownInFull() {
    return knownInFull;
  }

  /** By name, the folds that only records can compare. */
  public Map<String, Aggregate<?, ?>> totals() {
    return Collections.unmodifiableMap(totals);
  }

  /** By name, the functions that place records, each as a fold that gives the last one's place. */
  public Map<String, Aggregate<?, ?>> placings() {
    return Collections.unmodifiableMap(placings);
  }

  /** All of its settings, as a text that is equal if they are. */
  public String settings() {
    return parts.toString();
  }

  /** Whether a library has said that it keeps windows. */
  public boolean hasHostedWindows() {
    return parts.getOrDefault(WHOLE, Map.of()).containsKey("window");
  }

  /** The converters through which its keys and values are stored. */
  public List<Object> converters() {
    return new TreeMap<>(storedTypes())
        .values().stream().flatMap(it -> new TypeGraph(it).converters().stream()).toList();
  }

  /**
   * Every reason, in words for a user, why a later version might misread or lose this one's state.
   * There is none only if both say the same, or differ by a change that is known to be safe.
   */
  public List<String> changesIn(StateDescription later) {
    List<String> changes = new ArrayList<>();
    if (knownInFull && later.knownInFull) {
      addChangesOfSettings(later, changes);
    } else {
      changes.add(
          "the library in its %s code does not say what its state means, as none did before release 0.8.0"
              .formatted(knownInFull ? "new" : "old"));
    }
    changes.addAll(changesOfTypes(storedTypes(), later.storedTypes()));
    return changes.stream().distinct().toList();
  }

  private void addChangesOfSettings(StateDescription later, List<String> changes) {
    parts.forEach((part, was) -> {
      Map<String, String> is = later.parts.get(part);
      if (is == null) {
        changes.add("its %s is gone".formatted(part));
        return;
      }
      for (String name : namesIn(was, is)) {
        if (!Objects.equals(was.get(name), is.get(name))) {
          changes.add(
              "%s was %s, and is now %s"
                  .formatted(
                      part.equals(WHOLE) ? "its " + name : "the %s of its %s".formatted(name, part),
                      was.getOrDefault(name, "none"),
                      is.getOrDefault(name, "none")));
        }
      }
    });
    unpaired(totals, later.totals, changes);
    unpaired(placings, later.placings, changes);
  }

  private static void unpaired(Map<String, ?> was, Map<String, ?> is, List<String> changes) {
    for (String name : namesIn(was, is)) {
      if (!was.containsKey(name) || !is.containsKey(name)) {
        changes.add("its %s is %s".formatted(name, is.containsKey(name) ? "new" : "gone"));
      }
    }
  }

  private static Set<String> namesIn(Map<String, ?> one, Map<String, ?> other) {
    Set<String> names = new TreeSet<>(one.keySet());
    names.addAll(other.keySet());
    return names;
  }

  private Map<String, Class<?>> storedTypes() {
    return logic instanceof Logic.Keyed keyed ? TypeChecks.storedIn(keyed) : Map.of();
  }

  private static List<String> changesOfTypes(Map<String, Class<?>> was, Map<String, Class<?>> is) {
    List<String> changes = new ArrayList<>();
    new TreeMap<>(was)
        .forEach((place, old) -> {
          Class<?> now = is.get(place);
          if (now != null) {
            changes.addAll(TypeChanges.between(old, now, "its " + place, place.startsWith("key")));
          }
        });
    String rescaled = GeneratedUnits.change(was, is);
    if (rescaled != null) {
      changes.add(rescaled);
    }
    return changes;
  }
}
