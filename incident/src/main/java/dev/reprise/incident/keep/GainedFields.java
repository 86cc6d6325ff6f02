package dev.reprise.incident.keep;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.reprise.api.PipelineDefinition;
import dev.reprise.capture.log.LogEntry;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.codec.Kind;
import dev.reprise.data.codec.Shape;
import dev.reprise.data.json.JsonLines;
import dev.reprise.engine.graph.FusedStep;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.Stage;
import dev.reprise.replay.ChainParts;
import dev.reprise.replay.Code;
import dev.reprise.replay.Scratch;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.bundle.Event;
import dev.reprise.replay.bundle.Frame;
import dev.reprise.replay.bundle.Step;
import dev.reprise.replay.bundle.Tape;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.Trees;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.avro.Schema;

/**
 * Lets an approved file of release 0.7.0 or earlier outlive fields that records have gained since:
 * it vouches for those that it has. A map that has gained a key is no such case, so only an object
 * that has exactly the fields of one of the code's records may have more than was approved. Nor is
 * a field that production had there: the fix removed it, and the test must notice if it comes back.
 */
public final class GainedFields {
  /** The place of every state. An output's is its destination, which can't have this name. */
  private static final String STATE = "(state)";

  /** The JSON names of each record's fields. */
  private final Set<Set<String>> records = new HashSet<>();

  /** By place, the same for the objects that production had. */
  private final Map<String, Set<Set<String>>> production = new HashMap<>();

  /**
   * A field of production's, by the field that held its object, and the object's case if it had
   * one.
   */
  private record Held(String place, String holder, String variant, String field) {}

  private final Set<Held> held = new HashSet<>();

  GainedFields() {}

  static GainedFields of(Bundle bundle, Supplier<PipelineDefinition> code, Scratch scratch)
      throws IOException {
    var gained = new GainedFields();
    if (bundle.isStrict()) {
      return gained;
    }
    Frame.Opening last = null;
    try (ChainParts parts = ChainParts.of(bundle, scratch)) {
      for (Bundle part : parts.all()) {
        try (Tape tape = part.tape()) {
          while (tape.next() instanceof Frame.Opening opening) {
            gained.addProductions(opening, tape);
            last = opening;
          }
        }
      }
    }
    for (Stage stage : last == null ? List.<Stage>of() : Code.define(code, last).stages()) {
      schemas(stage).forEach(schema -> addRecords(schema, gained.records));
    }
    return gained;
  }

  private void addProductions(Frame.Opening opening, Tape epoch) throws IOException {
    var task = new Describer(opening.plan(), opening.task());
    if (task.operator().stateSchema() != null) {
      addRecords(task.schema(task.operator().stateSchema()), at(STATE));
      addHeld("state", "", Shape.of(task.schema(task.operator().stateSchema())), new HashSet<>());
    }
    while (epoch.next() instanceof Step step) {
      for (Event event : step.split(task.routes())) {
        for (LogEntry.Output output : event.outputs()) {
          addObjects(
              task.routes().get(output.route()).target(), "record", Trees.of(task.output(output)));
        }
      }
    }
  }

  private Set<Set<String>> at(String place) {
    return production.computeIfAbsent(place, _ -> new HashSet<>());
  }

  private void addObjects(String place, String holder, JsonNode tree) {
    if (tree.isObject()) {
      at(place).add(names(tree));
      names(tree).forEach(it -> held.add(new Held(place, holder, variant(tree), it)));
      tree.properties().forEach(it -> addObjects(place, it.getKey(), it.getValue()));
    } else {
      tree.forEach(item -> addObjects(place, holder, item));
    }
  }

  private void addHeld(String holder, String variant, Shape shape, Set<List<Object>> seen) {
    if (!seen.add(List.of(holder, shape))) {
      return;
    }
    switch (shape.kind()) {
      case NULLABLE, LIST, SET -> addHeld(holder, "", shape.element(), seen);
      case SEALED ->
          shape.members().forEach(it -> addHeld(holder, it.jsonName(), it.shape(), seen));
      case RECORD ->
          shape
              .members()
              .forEach(it -> {
                held.add(new Held(STATE, holder, variant, it.jsonName()));
                addHeld(it.jsonName(), "", it.shape(), seen);
              });
      default -> {}
    }
  }

  private static String variant(JsonNode object) {
    return object.path(JsonLines.CASE_FIELD).asText();
  }

  private static Set<String> names(JsonNode object) {
    Set<String> names = new HashSet<>();
    object.fieldNames().forEachRemaining(names::add);
    names.remove(JsonLines.CASE_FIELD);
    return names;
  }

  /** The types of a stage's input, its state and its outputs. */
  static List<Schema> schemas(Stage stage) {
    List<Schema> all = new ArrayList<>(List.of(stage.logic().input().schema()));
    if (stage.logic() instanceof Logic.Keyed keyed) {
      all.add(keyed.stateSchema());
    }
    for (FusedStep step : FusedStep.leaves(stage.steps())) {
      if (step instanceof FusedStep.ToSink<?> sink) {
        all.add(Codecs.of(sink.type()).schema());
      }
    }
    return all;
  }

  /** Adds the JSON names of the fields of each record that a type holds. */
  static void addRecords(Schema schema, Set<Set<String>> found) {
    addRecords(Shape.of(schema), new HashSet<>(), found);
  }

  private static void addRecords(Shape shape, Set<Shape> seen, Set<Set<String>> found) {
    if (!seen.add(shape)) {
      return;
    }
    if (shape.kind() == Kind.RECORD) {
      found.add(shape.members().stream().map(Shape.Member::jsonName).collect(Collectors.toSet()));
    }
    switch (shape.kind()) {
      case NULLABLE, LIST, SET, MAP -> addRecords(shape.element(), seen, found);
      default -> shape.members().forEach(member -> addRecords(member.shape(), seen, found));
    }
  }

  /** The actual lines, with the approved one in the place of each that has only gained fields. */
  List<String> overlooked(List<String> approved, List<String> actual) {
    List<String> lines = new ArrayList<>(actual);
    for (int i = 0; i < Math.min(approved.size(), actual.size()); i++) {
      if (!approved.get(i).equals(actual.get(i)) && onlyGained(approved.get(i), actual.get(i))) {
        lines.set(i, approved.get(i));
      }
    }
    return lines;
  }

  private boolean onlyGained(String approved, String actual) {
    JsonNode was = Trees.of(approved);
    JsonNode is = Trees.of(actual);
    return dropGained(was, is, is.path("to").asText(STATE), "")
        && was.toString().equals(is.toString());
  }

  /** Whether the fix took a field out of what it left with these, if it changed that at all. */
  private static boolean wasRemoved(
      String field, Set<String> approved, Set<Set<String>> production) {
    return !production.contains(approved)
        && production.stream()
            .anyMatch(it ->
                it.contains(field) && (approved.isEmpty() || !Collections.disjoint(it, approved)));
  }

  /** Returns whether it dropped any. */
  private boolean dropGained(JsonNode was, JsonNode is, String place, String holder) {
    boolean dropped = false;
    if (is instanceof ObjectNode object && was.isObject()) {
      Set<String> names = names(object);
      if (records.contains(names)) {
        names.removeIf(it ->
            was.has(it)
                || held.contains(new Held(place, holder, variant(is), it))
                || wasRemoved(it, names(was), at(place)));
        dropped = !names.isEmpty();
        object.remove(names);
      }
      for (var field : object.properties()) {
        dropped |= dropGained(was.path(field.getKey()), field.getValue(), place, field.getKey());
      }
    }
    for (int i = 0; is.isArray() && i < is.size(); i++) {
      dropped |= dropGained(was.path(i), is.get(i), place, holder);
    }
    return dropped;
  }
}
