package dev.reprise.engine.collection;

import dev.reprise.api.StateField;
import dev.reprise.engine.codec.Codecs;
import java.util.List;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.SchemaNormalization;

/** The Avro schemas of values that hold trees. */
public final class TreeSchemas {
  private TreeSchemas() {}

  /**
   * A tree, or null for an empty one. Its entries are opaque bytes that schema resolution can't
   * convert, so its one field is named after their types: a change to those is then refused.
   */
  public static Schema optionalTree(String name, List<? extends Class<?>> entryTypes) {
    long fingerprint = 0;
    for (Class<?> type : entryTypes) {
      fingerprint =
          fingerprint * 31 + SchemaNormalization.parsingFingerprint64(Codecs.of(type).schema());
    }
    Schema tree =
        SchemaBuilder.record("dev.reprise.tree." + name)
            .fields()
            .requiredBytes("entries_of_type_%08x".formatted(Long.hashCode(fingerprint)))
            .endRecord();
    return Schema.createUnion(Schema.create(Schema.Type.NULL), tree);
  }

  /** The value of a key whose operator keeps fields or expires its state. */
  public static Schema withFields(Class<?> valueType, List<StateField<?>> fields) {
    Schema value =
        SchemaBuilder.record("dev.reprise.Written")
            .fields()
            .requiredLong("time")
            .name("value")
            .type(Codecs.of(valueType).schema())
            .noDefault()
            .endRecord();
    var state =
        SchemaBuilder.record("dev.reprise.Fields")
            .fields()
            .requiredLong("_next_part")
            .optionalLong("_wake")
            .name("_value")
            .type(Schema.createUnion(Schema.create(Schema.Type.NULL), value))
            .withDefault(null);
    for (StateField<?> field : fields) {
      state.name(field.name()).type(tree(field)).withDefault(null);
    }
    return state.endRecord();
  }

  private static Schema tree(StateField<?> field) {
    return switch (field) {
      case StateField.OfList<?> list ->
          optionalTree("list_" + field.name(), List.of(list.elementType()));
      case StateField.OfMap<?, ?> map ->
          optionalTree("map_" + field.name(), List.of(map.keyType(), map.valueType()));
      case StateField.OfTotal<?, ?> total ->
          optionalTree("total_" + field.name(), List.of(total.aggregate().type()));
    };
  }
}
