package dev.reprise.engine.collection;

import dev.reprise.api.Aggregate;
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

  /** Adds a field for each aggregate's total. */
  public static SchemaBuilder.FieldAssembler<Schema> withTotals(
      SchemaBuilder.FieldAssembler<Schema> fields, List<? extends Aggregate<?, ?>> aggregates) {
    List<Schema> totals = Codecs.schemasOf(aggregates.stream().map(Aggregate::type).toList());
    for (int i = 0; i < totals.size(); i++) {
      fields.name("total" + i).type(totals.get(i)).noDefault();
    }
    return fields;
  }

  /** Null, or a tree whose entries hold the aggregates' totals, with the id of its next part. */
  public static Schema optionalTotals(
      String name, String treeName, List<? extends Aggregate<?, ?>> aggregates) {
    Schema some =
        SchemaBuilder.record("dev.reprise." + name)
            .fields()
            .requiredLong("next_part")
            .name("tree")
            .type(optionalTree(treeName, aggregates.stream().map(Aggregate::type).toList()))
            .noDefault()
            .endRecord();
    return Schema.createUnion(Schema.create(Schema.Type.NULL), some);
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
