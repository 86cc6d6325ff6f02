package dev.reprise.incident.keep;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.api.internal.Scripted;
import dev.reprise.data.json.JsonLines;
import dev.reprise.replay.CannotVerify;
import dev.reprise.replay.bundle.Bundle;
import dev.reprise.replay.describe.Describer;
import dev.reprise.store.manifest.Plan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Finds the values of some fields that a test's bundles hold, under whatever name. */
final class SensitiveValues {
  /** Where in an operator's state a text or a number stands. The keys of maps are all {@code *}. */
  private record Slot(String operator, String path) {}

  private static final int MOST_EVENTS_PLAYED = 20_000;

  /** A shorter number is more likely a count or an amount than an account or a phone. */
  private static final int DIGITS_LISTED = 7;

  private final Pseudonyms pseudonyms;
  private final Set<Slot> sensitive = new HashSet<>();
  private boolean hasUnreadableLine;
  private final Set<String> given = new HashSet<>();
  private final Set<String> whole = new HashSet<>();
  private final Set<String> pieces = new HashSet<>();
  private final Map<Slot, Set<JsonNode>> stored = new HashMap<>();
  private final Map<Slot, Set<JsonNode>> atTheStart = new LinkedHashMap<>();
  private final Map<Slot, Set<JsonNode>> keys = new LinkedHashMap<>();
  private final Map<Plan.Operator, Set<String>> fieldNames = new HashMap<>();

  /** Tells {@code pseudonyms} of them. The test was cut from {@code fetched}. */
  SensitiveValues(Pseudonyms pseudonyms, List<Path> test, Bundle fetched, UserData data)
      throws IOException, CannotVerify {
    this.pseudonyms = pseudonyms;
    var visitor =
        new UserData.Visitor() {
          @Override
          public void data(JsonNode tree) {
            pseudonyms.note(tree);
            tree.findValues(Scripted.FINGERPRINT_FIELD).forEach(pseudonyms::noteAnywhere);
            index(tree);
          }

          @Override
          public void state(Describer task, JsonNode tree, boolean start) {
            data(tree);
            collect(task, "", tree, start ? atTheStart : stored);
          }

          @Override
          public void key(String owner, JsonNode tree) {
            data(tree);
            collectKey(new Slot(owner, "(key)"), tree);
          }

          @Override
          public void given(JsonNode tree) {
            if (tree.isValueNode()) {
              given.add(tree.asText());
            }
            tree.forEach(this::given);
          }

          @Override
          public void unreadable() {
            hasUnreadableLine = true;
          }
        };
    for (Path file : test) {
      try (Bundle bundle = Bundle.open(file)) {
        UserData own = file.equals(test.getFirst()) ? data : data.ofTheFix();
        own.recorded(bundle, visitor);
        own.played(bundle, visitor);
      }
    }
    // An event that was dropped may have left its value in a state.
    data.recorded(fetched, tree -> pseudonyms.note(tree, this::mayBeInTheTest));
    if (hasUnreadableLine) {
      throw new CannotVerify(
          "the test needs a line of input that neither version can read, so the values in it can't"
              + " be found and replaced. Review the data, and keep it without pseudonyms");
    }
    pseudonyms.checkAllMet();
    if (fetched.contents().events() <= MOST_EVENTS_PLAYED) {
      data.played(fetched, new Stores());
    }
    noteOlderValues();
  }

  /** Notes where an event that is not in the test stores a value that it was given. */
  private final class Stores implements UserData.Visitor {
    private Pseudonyms ofTheEvent = pseudonyms.blank();

    @Override
    public void data(JsonNode tree) {
      ofTheEvent.note(tree);
    }

    @Override
    public void state(Describer task, JsonNode tree, boolean atTheStart) {
      Map<Slot, Set<JsonNode>> slots = new HashMap<>();
      collect(task, "", tree, slots);
      slots.forEach((slot, values) -> {
        if (!sensitive.contains(slot) && values.stream().anyMatch(ofTheEvent::isIn)) {
          sensitive.add(slot);
        }
      });
      ofTheEvent = pseudonyms.blank();
    }
  }

  private void index(JsonNode tree) {
    tree.fieldNames().forEachRemaining(this::index);
    if (tree.isValueNode()) {
      EscapedText.readings(tree.asText()).forEach(this::index);
    }
    tree.forEach(this::index);
  }

  private void index(String text) {
    whole.add(text);
    for (int at = 0; at + Pseudonyms.TELLING_LENGTH <= text.length(); at++) {
      pieces.add(text.substring(at, at + Pseudonyms.TELLING_LENGTH));
    }
  }

  /** A fetched bundle may have millions of values, each of which would be looked for everywhere. */
  private boolean mayBeInTheTest(String value) {
    int last = value.length() - Pseudonyms.TELLING_LENGTH;
    return whole.contains(value)
        || (last >= 0
            && IntStream.rangeClosed(0, last)
                .allMatch(
                    at -> pieces.contains(value.substring(at, at + Pseudonyms.TELLING_LENGTH))));
  }

  private void collect(Describer task, String path, JsonNode tree, Map<Slot, Set<JsonNode>> into) {
    if (tree.isTextual() || tree.isNumber()) {
      into.computeIfAbsent(new Slot(task.operator().name(), path), _ -> new LinkedHashSet<>())
          .add(tree);
    } else if (tree.isArray()) {
      tree.forEach(item -> collect(task, path, item, into));
    }
    for (var field : tree.properties()) {
      boolean isKey = !fieldsOf(task).contains(field.getKey());
      if (isKey) {
        collect(task, path + ".(key)", TextNode.valueOf(field.getKey()), into);
      }
      collect(task, path + "." + (isKey ? "*" : field.getKey()), field.getValue(), into);
    }
  }

  /** Any key may be older than the bundle, since a timer or a table's row has no record in it. */
  private void collectKey(Slot slot, JsonNode tree) {
    if (tree.isTextual() || tree.isNumber()) {
      keys.computeIfAbsent(slot, _ -> new LinkedHashSet<>()).add(tree);
    }
    for (var field : tree.properties()) {
      collectKey(new Slot(slot.operator, slot.path + "." + field.getKey()), field.getValue());
    }
  }

  private Set<String> fieldsOf(Describer task) {
    return fieldNames.computeIfAbsent(
        task.operator(),
        operator -> {
          Set<Set<String>> records = new HashSet<>();
          GainedFields.addRecords(task.schema(operator.stateSchema()), records);
          Set<String> names =
              new HashSet<>(List.of("key", "value", "_value", "time", JsonLines.CASE_FIELD));
          records.forEach(names::addAll);
          return names;
        });
  }

  /**
   * A starting state may be older than any event in the bundle. Wherever the code is seen to store
   * one of the values, what stood there before is taken for one too.
   */
  private void noteOlderValues() {
    List<JsonNode> older = new ArrayList<>();
    atTheStart.forEach((slot, values) -> {
      if (sensitive.contains(slot)
          || Stream.concat(values.stream(), stored.getOrDefault(slot, Set.of()).stream())
              .anyMatch(pseudonyms::isIn)) {
        older.addAll(values);
      }
    });
    keys.values().stream()
        .filter(values -> values.stream().anyMatch(pseudonyms::isIn))
        .forEach(older::addAll);
    older.forEach(pseudonyms::noteAnywhere);
  }

  /**
   * The texts and long numbers of keys and starting states, and the keys of undeclared maps, that
   * are not known to be such values. Those of one place come together.
   */
  private Stream<List<JsonNode>> unknown(Pseudonyms known) {
    return Stream.concat(
            Stream.concat(atTheStart.values().stream(), keys.values().stream()),
            pseudonyms.undeclaredKeys().map(Set::of))
        .map(values ->
            values.stream()
                .filter(it ->
                    (it.isTextual()
                            ? !it.textValue().isEmpty()
                            : it.asText().length() >= DIGITS_LISTED)
                        && !known.isIn(it)
                        && known.replace(it).equals(it))
                .toList());
  }

  /**
   * Of the unknown values, those that no event brings under another field's name. Each may be an
   * older value of the named fields, or one that the code has derived from them.
   */
  List<List<JsonNode>> doubtful() {
    return unknown(pseudonyms)
        .map(values ->
            values.stream()
                .filter(it -> !given.contains(it.asText()) && pseudonyms.mayBeOne(it))
                .toList())
        .filter(it -> !it.isEmpty())
        .toList();
  }

  /** The unknown values that stay as they are under some pseudonyms. */
  List<String> textsLeftBy(Pseudonyms used) {
    return unknown(used).flatMap(List::stream).map(JsonNode::toString).distinct().toList();
  }
}
