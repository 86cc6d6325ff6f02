package dev.reprise.runtime;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Finds the upgrades that keep every type and yet would misread the state: a key function that now
 * gives other keys, and aggregates or a join's sides that have changed places. It tries both
 * versions on real records.
 */
public final class StateMeaningCheck {
  /** One version of a pipeline. */
  public record Code(
      Supplier<PipelineDefinition> definition, Map<String, String> parameters, Plan plan) {}

  /** Finds records that an operator has consumed. */
  public interface Samples {
    List<DryRun.Sample> of(String operator) throws IOException;
  }

  private StateMeaningCheck() {}

  /**
   * Why the new version should not take over the snapshots, or null. {@link UpgradeCheck} must have
   * found no fault.
   *
   * @param kept the operators whose state is to be kept whatever it now means
   */
  public static @Nullable String refusal(
      Code was, Code is, List<TaskSnapshot> snapshots, Samples samples, Collection<String> kept)
      throws IOException {
    kept.forEach(is.plan::operator); // Refuses a name that the pipeline doesn't have.
    Set<String> staying =
        is.plan.operators().stream().map(Plan.Operator::name).collect(Collectors.toSet());
    Set<String> atRisk =
        snapshots.stream()
            .filter(task -> !task.runs().isEmpty())
            .map(TaskSnapshot::operator)
            .filter(name -> staying.contains(name) && !kept.contains(name))
            .collect(Collectors.toSet());
    for (Plan.Operator operator : was.plan.operators()) {
      String name = operator.name();
      boolean keys =
          operator.kind() != Plan.Kind.BROADCAST
              && operator.ports().stream()
                  .anyMatch(it -> !it.sink() && atRisk.contains(it.target()));
      boolean totals =
          atRisk.contains(name)
              && (operator.kind() == Plan.Kind.WINDOW || operator.kind() == Plan.Kind.SESSION);
      List<DryRun.Sample> some =
          staying.contains(name) && (keys || totals) ? samples.of(name) : List.of();
      if (some.isEmpty()) {
        continue;
      }
      DryRun before = DryRun.of(was, some, keys);
      DryRun after = before == null ? null : DryRun.of(is, some, keys);
      if (before == null || after == null) {
        continue;
      }
      String refusal = totals ? movedAggregate(name, before, after) : null;
      refusal = refusal != null ? refusal : misdirected(was.plan, atRisk, before, after);
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  /** An aggregate that has merely changed is taken for a fix. */
  private static @Nullable String movedAggregate(String name, DryRun before, DryRun after) {
    for (var now : after.totals.entrySet()) {
      for (var old : before.totals.entrySet()) {
        if (now.getValue().equals(old.getValue())
            && !now.getValue().equals(before.totals.get(now.getKey()))) {
          return refuse(
              name,
              "its %s now gives what its %s gave, so open windows would mix the two up. Put them back in their order"
                  .formatted(now.getKey(), old.getKey()));
        }
      }
    }
    return null;
  }

  private static @Nullable String misdirected(
      Plan plan, Set<String> atRisk, DryRun before, DryRun after) {
    Exchange key = exchange(atRisk, before.keys, after.keys);
    if (key != null) {
      Schema schema = new Schema.Parser().parse(plan.operator(key.consumer).keySchema());
      return refuse(
          key.consumer,
          "a record that had the key %s now has %s, so it would not find its state. Give the keys as before"
              .formatted(print(schema, key.lost), print(schema, key.gained)));
    }
    Exchange side = exchange(atRisk, before.sides, after.sides);
    return side == null
        ? null
        : refuse(
            side.consumer,
            "its left and right have changed places, and the records that it holds have not. Put"
                + " them back");
  }

  private record Exchange(String consumer, Bytes lost, Bytes gained) {}

  /** An event that now gives more or fewer records, and otherwise the same, is of no concern. */
  private static @Nullable Exchange exchange(
      Set<String> atRisk,
      Map<DryRun.Sending, List<Bytes>> before,
      Map<DryRun.Sending, List<Bytes>> after) {
    for (var sent : before.entrySet()) {
      List<Bytes> old = sent.getValue();
      List<Bytes> now = after.getOrDefault(sent.getKey(), List.of());
      var lost = old.stream().filter(it -> !now.contains(it)).findFirst();
      var gained = now.stream().filter(it -> !old.contains(it)).findFirst();
      if (atRisk.contains(sent.getKey().consumer()) && lost.isPresent() && gained.isPresent()) {
        return new Exchange(sent.getKey().consumer(), lost.get(), gained.get());
      }
    }
    return null;
  }

  private static String print(Schema schema, Bytes key) {
    return SchemaJson.print(schema, new ByteReader(key.toArray()));
  }

  private static String refuse(String name, String why) {
    return "%1$s can't carry on from its snapshot: %2$s; or start it afresh, with a new name and --drop %1$s; or, if this is meant, add --keep-state %1$s"
        .formatted(name, why);
  }
}
