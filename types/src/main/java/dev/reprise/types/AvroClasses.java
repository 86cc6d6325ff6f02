package dev.reprise.types;

import dev.reprise.api.internal.WrittenWithSchema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the classes that Avro's compiler generates say of themselves. */
public final class AvroClasses {
  static final String RECORD = "org.apache.avro.specific.SpecificRecordBase";
  static final String FIXED = "org.apache.avro.specific.SpecificFixed";
  private static final String ENUM = "org.apache.avro.generic.GenericEnumSymbol";

  private AvroClasses() {}

  static boolean isRecord(Class<?> type) {
    return Reflected.extendsClass(type, RECORD);
  }

  /** The schema that a class was generated from, as JSON, or null for any other class. */
  public static @Nullable String schemaOf(Class<?> type) {
    WrittenWithSchema given = type.getAnnotation(WrittenWithSchema.class);
    return given != null ? given.value() : isRecord(type) ? classSchema(type) : null;
  }

  /** The schemas of the generated records and enums that a type is or holds, at any depth. */
  public static Map<Class<?>, String> schemasIn(Class<?> root) {
    Map<Class<?>, String> schemas = new HashMap<>();
    for (NamedType named : new TypeGraph(root).namedTypes()) {
      Class<?> type = named.type();
      if (isRecord(type)
          || Stream.of(type.getInterfaces()).anyMatch(it -> it.getName().equals(ENUM))) {
        schemas.put(type, classSchema(type));
      }
    }
    return schemas;
  }

  /**
   * The schemas of the generated fixed classes in a type, by the field that holds each, alone or in
   * a collection. A field is its record's full name, a dot and its own name. The type itself is "".
   */
  public static Map<String, String> fixedSchemasIn(Class<?> root) {
    var graph = new TypeGraph(root);
    Map<String, String> schemas = new HashMap<>();
    addFixed("", graph.root, schemas);
    for (NamedType named : graph.namedTypes()) {
      for (int i = 0; i < named.fields.size(); i++) {
        String field = named.standInName() + "." + named.members.get(i).name();
        addFixed(field, named.fields.get(i), schemas);
      }
    }
    return schemas;
  }

  private static void addFixed(String field, TypeNode node, Map<String, String> schemas) {
    if (Reflected.extendsClass(node.type().raw(), FIXED)) {
      schemas.put(field, classSchema(node.type().raw()));
    } else if (node instanceof TypeNode.Holder holder) {
      addFixed(field, holder.held().getLast(), schemas);
    } else if (node instanceof TypeNode.Converted converted) {
      addFixed(field, converted.stored(), schemas);
    }
  }

  private static String classSchema(Class<?> generated) {
    return Reflected.ofStatic(generated, "getClassSchema").object().toString();
  }

  /** A field's type, of which just those parts may be null that its schema says. */
  static TypeUse typeOf(Class<?> record, int field, TypeUse declared) {
    return by(
        Reflected.ofStatic(record, "getClassSchema").list("getFields").get(field).get("schema"),
        declared);
  }

  private static TypeUse by(Reflected schema, TypeUse declared) {
    List<TypeUse> inside = declared.arguments();
    return switch (schema.text("getType")) {
      case "UNION" -> {
        List<Reflected> branches = schema.list("getTypes");
        List<Reflected> held =
            branches.stream().filter(it -> !it.text("getType").equals("NULL")).toList();
        yield (held.size() == 1 ? by(held.getFirst(), declared) : declared)
            .orNull(held.size() < branches.size());
      }
      case "ARRAY" ->
          TypeUse.of(declared.raw(), by(schema.get("getElementType"), inside.getFirst()));
      case "MAP" ->
          TypeUse.of(
              declared.raw(), inside.getFirst(), by(schema.get("getValueType"), inside.getLast()));
      default -> declared.notNull();
    };
  }
}
