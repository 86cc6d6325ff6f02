package dev.reprise.flink;

import java.util.AbstractMap;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.flink.api.common.state.BroadcastState;
import org.apache.flink.api.common.state.MapStateDescriptor;
import org.apache.flink.api.common.state.ReadOnlyBroadcastState;
import org.apache.flink.api.common.state.StateDescriptor;
import org.jspecify.annotations.Nullable;

/**
 * A function's broadcast states, whose keys and values are kept as text. One operator has the
 * function change them, and then sends them whole to a table, so that no reader sees half of a
 * change. A reader makes only the objects that it asks for.
 */
final class SharedMaps {
  /** Each state's entries, by its name. */
  record Version(Map<String, Map<String, String>> states) {
    static final Version EMPTY = new Version(Map.of());
  }

  private record Forms<K, V>(StoredForm<K> keys, StoredForm<V> values) {}

  private final FlinkJob job;
  private final String operator;

  /** A function names a state only as it uses it, so this has those that it keeps in fields. */
  private final Map<String, List<FlinkType<?>>> described = new TreeMap<>();

  private final Map<String, Forms<?, ?>> forms = new HashMap<>();
  private final Map<String, View<?, ?>> changing = new TreeMap<>();
  private Version before = Version.EMPTY;
  private Supplier<Version> table = () -> Version.EMPTY;

  /**
   * @param isKeyed whether a descriptor is that of one of the function's keyed states
   */
  SharedMaps(
      FlinkJob job, String operator, Object function, Predicate<StateDescriptor<?, ?>> isKeyed) {
    this.operator = operator;
    this.job = job;
    for (MapStateDescriptor<?, ?> each : FunctionClass.mapsOf(function)) {
      if (!isKeyed.test(each)) {
        described.put(each.getName(), DeclaredStates.described(each));
      }
    }
    described.values().forEach(types -> checkKeys(types.getFirst()));
  }

  private void checkKeys(FlinkType<?> type) {
    KeyEquality.check(job, type.shape, "a key in the broadcast state of " + operator);
  }

  Meaning meaning() {
    return settings ->
        described.forEach((name, types) ->
            settings
                .all()
                .setting("broadcast state " + name, "type of keys", types.getFirst().name())
                .setting("broadcast state " + name, "type", types.getLast().name()));
  }

  void readFrom(Supplier<Version> latest) {
    table = latest;
  }

  <K, V> ReadOnlyBroadcastState<K, V> read(MapStateDescriptor<K, V> descriptor) {
    return new View<>(
        formsOf(descriptor), table.get().states.getOrDefault(descriptor.getName(), Map.of()));
  }

  @SuppressWarnings("unchecked")
  private <K, V> Forms<K, V> formsOf(MapStateDescriptor<K, V> descriptor) {
    return (Forms<K, V>)
        forms.computeIfAbsent(
            descriptor.getName(),
            _ -> {
              List<FlinkType<?>> types = DeclaredStates.described(descriptor);
              checkKeys(types.getFirst());
              return new Forms<>(job.formOf(types.getFirst()), job.formOf(types.getLast()));
            });
  }

  void beginChange(Version current) {
    before = current;
    changing.clear();
  }

  @SuppressWarnings("unchecked")
  <K, V> BroadcastState<K, V> change(MapStateDescriptor<K, V> descriptor) {
    return (BroadcastState<K, V>)
        changing.computeIfAbsent(
            descriptor.getName(),
            name ->
                new View<>(
                    formsOf(descriptor),
                    new TreeMap<>(before.states.getOrDefault(name, Map.of()))));
  }

  Version endChange() {
    Map<String, Map<String, String>> states = new TreeMap<>(before.states);
    changing.forEach((name, view) -> states.put(name, view.stored()));
    return new Version(states);
  }

  private static final class View<K, V> implements BroadcastState<K, V> {
    private final Forms<K, V> forms;
    private final Map<String, String> texts;

    /** The values that the function has seen, and so may change in place. */
    private final Map<String, @Nullable V> held = new HashMap<>();

    View(Forms<K, V> forms, Map<String, String> texts) {
      this.forms = forms;
      this.texts = texts;
    }

    Map<String, String> stored() {
      held.forEach((key, value) -> texts.put(key, forms.values.textOf(value, Sharing.KRYO)));
      return texts;
    }

    @Override
    public @Nullable V get(@Nullable K key) {
      return valueAt(forms.keys.keyOf(key));
    }

    private @Nullable V valueAt(String key) {
      String text = texts.get(key);
      return text == null ? null : held.computeIfAbsent(key, _ -> forms.values.read(text));
    }

    @Override
    public boolean contains(@Nullable K key) {
      return texts.containsKey(forms.keys.keyOf(key));
    }

    @Override
    public void put(K key, V value) {
      String text = forms.keys.keyOf(key);
      texts.put(text, "null");
      held.put(text, value);
    }

    @Override
    public void putAll(Map<K, V> entries) {
      entries.forEach(this::put);
    }

    @Override
    public void remove(K key) {
      String text = forms.keys.keyOf(key);
      texts.remove(text);
      held.remove(text);
    }

    @Override
    public void clear() {
      texts.clear();
      held.clear();
    }

    @Override
    public Iterator<Map.Entry<K, V>> iterator() {
      Iterator<String> keys = texts.keySet().iterator();
      return new Iterator<>() {
        private @Nullable String last;

        @Override
        public boolean hasNext() {
          return keys.hasNext();
        }

        @Override
        public Map.Entry<K, V> next() {
          last = keys.next();
          return entryAt(last);
        }

        @Override
        public void remove() {
          keys.remove();
          held.remove(last);
        }
      };
    }

    private Map.Entry<K, V> entryAt(String key) {
      return new AbstractMap.SimpleEntry<>(forms.keys.read(key), valueAt(key)) {
        @Override
        public V setValue(V replacement) {
          texts.put(key, "null");
          held.put(key, replacement);
          return super.setValue(replacement);
        }
      };
    }

    @Override
    public Iterable<Map.Entry<K, V>> entries() {
      return this::iterator;
    }

    @Override
    public Iterable<Map.Entry<K, V>> immutableEntries() {
      return entries();
    }
  }
}
