package dev.reprise.incident.fetch;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.node.TextNode;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.codec.Codecs;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.engine.output.SpreadKeys;
import dev.reprise.replay.describe.Describer;
import dev.reprise.replay.describe.UnsignedMarks;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/** A key as a person gave it: a string as it is or in quotes, or anything else as JSON. */
public record TypedKey(String text) {
  private static final String ONLY_A_DIGEST =
      "A script keeps only a digest of a ROW, an ARRAY or a MAP in a key, so give that as `reprise"
          + " state scan` shows it, or look for the value with `reprise find --field`";

  /** Its bytes in an operator. Text in quotes may be either of two strings, with JSON's first. */
  public List<byte[]> in(Plan.Operator operator) {
    List<byte[]> keys = new ArrayList<>();
    if (operator.keySchema() != null) {
      Schema schema = UnsignedMarks.of(List.of(operator)).parse(operator.keySchema());
      for (String reading :
          text.startsWith("\"")
              ? List.of(text, TextNode.valueOf(text).toString())
              : ScriptKeys.isOfAScript(schema)
                  ? ScriptKeys.readingsOf(text, schema)
                  : List.of(text)) {
        try {
          byte[] key = SchemaJson.encode(schema, reading);
          if (keys.isEmpty() || !Arrays.equals(key, keys.getFirst())) {
            keys.add(key);
          }
        } catch (IllegalArgumentException _) {
          // It is no key of this type.
        }
      }
    }
    return keys;
  }

  /** The same, with the other forms in which a script may have stored it. */
  public List<byte[]> formsIn(Plan.Operator operator) {
    if (operator.keySchema() == null) {
      return List.of();
    }
    Schema schema = new Schema.Parser().parse(operator.keySchema());
    return in(operator).stream().flatMap(it -> ScriptKeys.formsOf(it, schema).stream()).toList();
  }

  /** The same, with those that stand for it where hot keys were added up by so many tasks. */
  public List<byte[]> in(Plan plan, Plan.Operator operator, Set<Integer> widths) {
    List<byte[]> keys = new ArrayList<>(formsIn(operator));
    Plan.Operator window = plan.spreadBy(operator);
    for (byte[] own : window == null ? List.<byte[]>of() : formsIn(window)) {
      for (int width : widths) {
        for (int task = 0; task < width; task++) {
          var key = new ByteWriter();
          Codecs.of(byte[].class).write(SpreadKeys.of(own, plan.keyGroups(), width, task), key);
          keys.add(key.toArray());
        }
      }
    }
    return keys;
  }

  /** Whether an operator is the one with a name, or adds up its hot keys. Null names them all. */
  public static boolean isNamed(@Nullable String name, Plan plan, Plan.Operator operator) {
    Plan.Operator window = plan.spreadBy(operator);
    return name == null
        || operator.name().equals(name)
        || (window != null && window.name().equals(name));
  }

  /**
   * Refuses a key that no operator, or not the named one, can have in any of some plans, newest
   * last.
   */
  public void check(List<Plan> plans, @Nullable String operator) {
    Plan plan = having(plans, operator);
    if (plans.stream()
        .noneMatch(each ->
            each.operators().stream()
                .anyMatch(
                    it -> isNamed(operator, each, it) && !in(each, it, Set.of(1)).isEmpty()))) {
      String keys =
          plan.operators().stream()
              .filter(it -> it.keySchema() != null)
              .map(it ->
                  it.name() + " has " + Describer.shape(new Schema.Parser().parse(it.keySchema())))
              .collect(joining("; "));
      throw new IllegalArgumentException(
          "%s can't be a key of %s. Give a string as it is, and anything else as JSON. In its keys, %s%s"
              .formatted(
                  text,
                  operator == null ? "any operator" : operator,
                  keys,
                  plan.operators().stream()
                          .anyMatch(it ->
                              it.keySchema() != null
                                  && ScriptKeys.isOfAScript(
                                      new Schema.Parser().parse(it.keySchema())))
                      ? ". " + ONLY_A_DIGEST
                      : ""));
    }
  }

  /** For a key that was not found: refuses it if it may be there all the same, as a digest. */
  public void checkAbsence(List<Plan> plans, @Nullable String operator) {
    for (Plan plan : plans) {
      for (Plan.Operator each : plan.operators()) {
        if (each.keySchema() != null && isNamed(operator, plan, each)) {
          Schema schema = new Schema.Parser().parse(each.keySchema());
          if (ScriptKeys.isOfAScript(schema)
              && ScriptKeys.mayBeDigested(text, schema)
              && !in(each).isEmpty()) {
            throw new IllegalArgumentException(
                "%s was not found as a text. %s".formatted(text, ONLY_A_DIGEST));
          }
        }
      }
    }
  }

  /** The newest of some plans that has an operator. It refuses a name that none has. */
  public static Plan having(List<Plan> plans, @Nullable String operator) {
    Plan plan =
        plans.reversed().stream()
            .filter(each -> each.operators().stream().anyMatch(it -> it.name().equals(operator)))
            .findFirst()
            .orElse(plans.getLast());
    if (operator != null) {
      plan.operator(operator);
    }
    return plan;
  }
}
