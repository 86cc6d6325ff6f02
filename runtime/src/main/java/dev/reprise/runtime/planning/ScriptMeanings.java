package dev.reprise.runtime.planning;

import dev.reprise.api.internal.Scripted;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.state.collection.TreeSchemas;
import dev.reprise.store.manifest.Plan;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Compares what two compiled scripts say that their state means. Nothing need be tried, since each
 * knows all that its state depends on.
 *
 * @param atRisk the operators that have state or a position, and whose user has not vouched for it
 * @param kept the operators that their user has vouched for
 */
record ScriptMeanings(Scripted was, Scripted is, Set<String> atRisk, Set<String> kept) {
  /** Why the new version can't carry on from the old one, or null if it can. */
  @Nullable String refusal(Plan before, Plan after) {
    for (Scripted.Part part : is.parts()) {
      Scripted.Part old =
          was.parts().stream()
              .filter(it -> it.name().equals(part.name()) && it.output() == part.output())
              .findAny()
              .orElse(null);
      String updater = part.updatedBy().stream().filter(atRisk::contains).findFirst().orElse(null);
      if (old != null
          && !part.output()
          && atRisk.contains(part.name())
          && !(old.meaning().equals(part.meaning())
              && storedFields(before, part).equals(storedFields(after, part)))) {
        return ("%1$s can't carry on from its snapshot, since it or its input has another"
                + " meaning.\n"
                + "  was: %2$s\n"
                + "  now: %3$s\n"
                + "To start it afresh, rename it with SELECT /*+ NAME('other') */ and add"
                + " --drop %1$s. To keep its state all the same, add --keep-state %1$s")
            .formatted(part.name(), old.description(), part.description());
      } else if (old == null && updater != null && is.correctRetractions().contains(part.name())) {
        return ("%1$s (%2$s) is new, and lacks the rows that %3$s has already given. If %3$s never"
                + " repeats a change and always has the whole old row, and no query uses a change's"
                + " time or place, begin the script with SET"
                + " 'table.exec.source.cdc-events-duplicate' = 'false'. Otherwise the state may be"
                + " wrong already, so submit the script as a new pipeline, with empty outputs")
            .formatted(part.name(), part.description(), updater);
      } else if (updater != null
          && !kept.contains(part.name())
          && (old == null ? !part.output() : !old.updates().equals(part.updates()))) {
        return ("%1$s (%2$s) %3$s, so %4$s would retract rows that %1$s never had. To start %4$s"
                + " afresh too, rename it and add --drop %4$s. To go on all the same, add"
                + " --keep-state %4$s")
            .formatted(
                part.name(),
                part.description(),
                old == null ? "is new" : "now gets other rows",
                updater);
      }
    }
    return null;
  }

  /**
   * One meaning can be stored in several ways, and a field that only the new way has would start
   * empty.
   */
  private static List<String> storedFields(Plan plan, Scripted.Part operator) {
    return paths(StateUpgrade.parse(plan.operator(operator.name()).stateSchema())).toList();
  }

  /** No type of a script is recursive. */
  private static Stream<String> paths(Schema schema) {
    return switch (schema.getType()) {
      case RECORD ->
          schema.getFields().stream()
              .filter(field -> !field.name().startsWith(Scripted.OPTIONAL_FIELD))
              .flatMap(field -> paths(field.schema()).map(rest -> "." + field.name() + rest));
      case UNION ->
          (TreeSchemas.holdsATree(schema)
                  ? TreeSchemas.entryTypes(schema.getTypes().getLast())
                  : schema.getTypes())
              .stream().flatMap(ScriptMeanings::paths);
      case ARRAY -> paths(schema.getElementType());
      case MAP -> paths(schema.getValueType());
      case NULL -> Stream.empty();
      default -> Stream.of("");
    };
  }
}
