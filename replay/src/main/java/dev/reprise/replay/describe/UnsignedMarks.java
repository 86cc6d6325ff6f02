package dev.reprise.replay.describe;

import dev.reprise.data.codec.Shape;
import dev.reprise.store.manifest.Plan;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.avro.Schema;

/** Marks Protobuf's unsigned numbers in a plan's schemas, so that they are shown and read so. */
public record UnsignedMarks(Set<String> places) {
  public static UnsignedMarks of(List<Plan.Operator> operators) {
    return new UnsignedMarks(
        operators.stream()
            .flatMap(it -> it.unsigned() == null ? Stream.empty() : it.unsigned().stream())
            .collect(Collectors.toSet()));
  }

  public Schema parse(String json) {
    return marked(new Schema.Parser().parse(json));
  }

  /** Changes the schema itself. */
  Schema marked(Schema schema) {
    mark(schema, "", new HashSet<>());
    return schema;
  }

  private void mark(Schema schema, String place, Set<String> seen) {
    switch (schema.getType()) {
      case INT, LONG -> {
        if (places.contains(place)) {
          schema.addProp(Shape.UNSIGNED, true);
        }
      }
      case UNION -> schema.getTypes().forEach(it -> mark(it, place, seen));
      case ARRAY -> mark(schema.getElementType(), place, seen);
      case MAP -> mark(schema.getValueType(), place, seen);
      case RECORD -> {
        if (!seen.add(schema.getFullName())) {
          return;
        }
        boolean entry = "java.util.Map".equals(schema.getNamespace());
        for (Schema.Field field : schema.getFields()) {
          String own = (entry ? place : schema.getFullName()) + "." + field.name();
          mark(field.schema(), entry && field.pos() == 1 ? place : own, seen);
        }
      }
      default -> {}
    }
  }
}
