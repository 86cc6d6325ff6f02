package dev.reprise.replay.keep;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Stage;
import dev.reprise.store.Json;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Lets an approved file outlive fields that records have gained since: it vouches for those that it
 * has. A map that has gained a key is no such case, so only an object that has exactly the fields
 * of one of the code's records may have more than was approved.
 */
public final class GainedFields {
  private final Set<Shape> seen = new HashSet<>();

  /** The JSON names of each record's fields. */
  private final Set<Set<String>> records = new HashSet<>();

  GainedFields() {}

  GainedFields(Dataflow dataflow) {
    for (Stage stage : dataflow.stages()) {
      add(Shape.of(stage.logic().input().schema()));
      if (stage.logic() instanceof Logic.Keyed keyed) {
        add(Shape.of(keyed.stateSchema()));
      }
      addSinks(stage.steps());
    }
  }

  private void addSinks(List<FusedStep> steps) {
    for (FusedStep step : steps) {
      switch (step) {
        case FusedStep.Mapped<?, ?> map -> addSinks(map.next());
        case FusedStep.Filtered<?> filter -> addSinks(filter.next());
        case FusedStep.FlatMapped<?, ?> flatMap -> addSinks(flatMap.next());
        case FusedStep.ToSink<?> sink -> add(Shape.of(Codecs.of(sink.type()).schema()));
        default -> {}
      }
    }
  }

  private void add(Shape shape) {
    if (!seen.add(shape)) {
      return;
    }
    if (shape.kind() == Kind.RECORD) {
      records.add(shape.members().stream().map(Shape.Member::jsonName).collect(Collectors.toSet()));
    }
    switch (shape.kind()) {
      case NULLABLE, LIST, SET, MAP -> add(shape.element());
      default -> shape.members().forEach(member -> add(member.shape()));
    }
  }

  /** The actual lines, with the approved one in the place of each that has only gained fields. */
  public List<String> overlooked(List<String> approved, List<String> actual) {
    List<String> lines = new ArrayList<>(actual);
    for (int i = 0; i < Math.min(approved.size(), actual.size()); i++) {
      if (!approved.get(i).equals(actual.get(i)) && onlyGained(approved.get(i), actual.get(i))) {
        lines.set(i, approved.get(i));
      }
    }
    return lines;
  }

  private boolean onlyGained(String approved, String actual) {
    var reader =
        Json.MAPPER
            .reader()
            .with(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
            .without(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES);
    try {
      JsonNode was = reader.readTree(approved);
      JsonNode is = reader.readTree(actual);
      return dropGained(was, is) && was.toString().equals(is.toString());
    } catch (JsonProcessingException e) {
      return false;
    }
  }

  /** Returns whether it dropped any. */
  private boolean dropGained(JsonNode was, JsonNode is) {
    boolean dropped = false;
    if (is instanceof ObjectNode object && was.isObject()) {
      Set<String> names = new HashSet<>();
      object.fieldNames().forEachRemaining(names::add);
      names.remove("@type");
      if (records.contains(names)) {
        names.removeIf(was::has);
        dropped = !names.isEmpty();
        object.remove(names);
      }
      for (var field : object.properties()) {
        dropped |= dropGained(was.path(field.getKey()), field.getValue());
      }
    }
    for (int i = 0; is.isArray() && i < is.size(); i++) {
      dropped |= dropGained(was.path(i), is.get(i));
    }
    return dropped;
  }
}
