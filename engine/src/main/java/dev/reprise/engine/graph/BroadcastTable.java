package dev.reprise.engine.graph;

import dev.reprise.api.KeyedFlow;
import dev.reprise.api.internal.StateSettings;
import dev.reprise.data.codec.Codecs;
import org.apache.avro.Schema;

/**
 * Keeps a broadcast table as ordinary state, a value for each key, and sends each change to every
 * task of the operators that read it.
 */
public record BroadcastTable<K, T, V>(
    Class<K> keyType, CarriedType<T> input, Class<V> valueType, KeyedFlow.Update<T, V> update)
    implements Logic.Keyed {
  @Override
  public Schema stateSchema() {
    return Codecs.of(valueType).schema();
  }

  @Override
  public void describe(StateSettings settings) {
    settings.setting("kind", "a broadcast table");
  }
}
