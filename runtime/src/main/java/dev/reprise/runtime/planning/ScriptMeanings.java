package dev.reprise.runtime.planning;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toSet;

import dev.reprise.api.internal.Scripted;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.state.collection.TreeSchemas;
import dev.reprise.store.manifest.Plan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Compares what two compiled scripts say that their state means. Nothing need be tried, since each
 * knows all that its state depends on.
 *
 * @param atRisk the operators that have state or a position, and whose user has not vouched for it
 * @param kept the operators that their user has vouched for
 * @param ended the inputs that have been read to their end
 */
record ScriptMeanings(
    Scripted was, Scripted is, Set<String> atRisk, Set<String> kept, Set<String> ended) {
  /** Every reason why the new version can't carry on from the old one. */
  List<String> refusals(Plan before, Plan after) {
    Map<String, Set<String>> meanings =
        Stream.concat(was.parts().stream(), is.parts().stream())
            .filter(it -> !it.output())
            .collect(groupingBy(Scripted.Part::name, mapping(Scripted.Part::meaning, toSet())));
    List<String> refusals = new ArrayList<>();
    for (Scripted.Part part : is.parts()) {
      String lack = lackOfRows(part);
      if (lack != null) {
        return List.of(lack);
      }
      Stream.ofNullable(misfit(part, before, after)).forEach(refusals::add);
    }
    if (!atRisk.isEmpty()) {
      var wiring =
          new ScriptWiring(ScriptOutline.of(was), ScriptOutline.of(is), meanings, kept, ended);
      Stream.ofNullable(wiring.refusal()).forEach(refusals::add);
    }
    for (Scripted.Part part : is.parts()) {
      String change =
          !part.output() && atRisk.contains(part.name()) ? otherRows(part.name(), was, is) : null;
      if (change != null) {
        refusals.add(
            ("%1$s (%2$s) can't carry on from its snapshot, since %3$s. To start it afresh, rename"
                    + " it with SELECT /*+ NAME('other') */, add --drop %1$s, and have it read its"
                    + " tables under other names. To join by the rows that it has, add"
                    + " --keep-state %1$s")
                .formatted(part.name(), part.description(), change));
      }
    }
    return refusals;
  }

  /** How a join's stored rows differ from those that it would now have chosen, or null. */
  private static @Nullable String otherRows(String join, Scripted was, Scripted is) {
    List<String> old = choiceOfKeptRows(was, join);
    List<String> now = choiceOfKeptRows(is, join);
    if (old == null || now == null) {
      return null;
    } else if (!old.equals(now)) {
      return "the rows that it keeps passed other steps (was: %s; now: %s)"
          .formatted(onlyIn(old, now), onlyIn(now, old));
    }
    String rows = Scripted.ROWS_OF + join;
    if (ScriptOutline.of(is).keepsAllRows(join)
        && differExactly(was, is, rows, Scripted.Basis::meaning)) {
      return "the rows that it keeps were chosen by other columns or types";
    }
    String function =
        now.isEmpty()
            ? null
            : changedFunction(was, is, was.bases().get(rows), is.bases().get(rows), true);
    return function == null ? null : "the rows that it keeps passed other code of " + function;
  }

  private static @Nullable List<String> choiceOfKeptRows(Scripted script, String operator) {
    ScriptOutline outline = ScriptOutline.of(script);
    ScriptOutline.Block block = outline.stage(operator);
    return block == null ? null : outline.choiceOfKeptRows(block);
  }

  private static String onlyIn(List<String> steps, List<String> others) {
    List<String> own = steps.stream().filter(it -> !others.contains(it)).toList();
    return own.isEmpty() ? "none" : String.join(", then ", own);
  }

  /** See {@link StateDifferences#of}. */
  static List<String> changesOf(String operator, Scripted was, Scripted is) {
    Scripted.Part old = partOf(was, operator, false);
    Scripted.Part part = partOf(is, operator, false);
    if (old == null || part == null) {
      return old == null && part == null ? List.of() : List.of("only one script gives it state");
    }
    Scripted.Basis had = was.bases().get(old.id());
    Scripted.Basis has = is.bases().get(part.id());
    if (!basis(old, had, has).meaning().equals(basis(part, has, had).meaning())
        || differExactly(was, is, part.id(), Scripted.Basis::meaning)) {
      return List.of(
          "it or its input has another meaning (was: %s; now: %s)"
              .formatted(described(old, was, is), described(part, is, was)));
    }
    String function = changedFunction(was, is, had, has, true);
    return Stream.of(
            function == null ? null : "the code of " + function + " has changed",
            otherRows(operator, was, is))
        .filter(Objects::nonNull)
        .toList();
  }

  private static Scripted.@Nullable Part partOf(Scripted script, String name, boolean output) {
    return script.parts().stream()
        .filter(it -> it.name().equals(name) && it.output() == output)
        .findAny()
        .orElse(null);
  }

  /** The same words may mean another thing in another plan version. */
  private static String described(Scripted.Part part, Scripted script, Scripted other) {
    return part.description()
        + (script.planVersion() == other.planVersion()
            ? ""
            : ", in plan version " + script.planVersion());
  }

  /** A refusal that no option overrules, and that therefore stands alone. */
  private @Nullable String lackOfRows(Scripted.Part part) {
    String updater = updaterOf(part);
    if (updater == null
        || partOf(was, part.name(), part.output()) != null
        || !is.correctRetractions().contains(part.name())) {
      return null;
    }
    return ("%1$s (%2$s) is new, and lacks the rows that %3$s has already given. If %3$s never"
            + " repeats a change and always has the whole old row, and no query uses a change's"
            + " time or place, begin the script with SET"
            + " 'table.exec.source.cdc-events-duplicate' = 'false'. Otherwise the state may be"
            + " wrong already, so submit the script as a new pipeline, with empty outputs")
        .formatted(part.name(), part.description(), updater);
  }

  private @Nullable String updaterOf(Scripted.Part part) {
    return part.updatedBy().stream().filter(atRisk::contains).findFirst().orElse(null);
  }

  private @Nullable String misfit(Scripted.Part part, Plan before, Plan after) {
    Scripted.Basis had = was.bases().get(part.id());
    Scripted.Basis has = is.bases().get(part.id());
    Scripted.Part old = partOf(was, part.name(), part.output());
    String updater = updaterOf(part);
    boolean hasState = !part.output() && atRisk.contains(part.name());
    boolean byKey = has == null ? part.output() : has.byKey();
    if (old != null
        && hasState
        && !(basis(old, had, has).meaning().equals(basis(part, has, had).meaning())
            && !differExactly(was, is, part.id(), Scripted.Basis::meaning)
            && storedFields(before, part).equals(storedFields(after, part)))) {
      return ("%1$s can't carry on from its snapshot, since it or its input has another"
              + " meaning.\n"
              + "  was: %2$s\n"
              + "  now: %3$s\n"
              + "To start it afresh, rename it with SELECT /*+ NAME('other') */ and add"
              + " --drop %1$s. To keep its state all the same, add --keep-state %1$s")
          .formatted(part.name(), described(old, was, is), described(part, is, was));
    } else if (updater != null
        && !kept.contains(part.name())
        && (old == null
            ? !byKey
            : !basis(old, had, has).updates().equals(basis(part, has, had).updates())
                || differExactly(was, is, part.id(), Scripted.Basis::updates))) {
      return ("%1$s (%2$s) %3$s, so %4$s would retract rows that %1$s never had. To start %4$s"
              + " afresh too, rename it and add --drop %4$s. To go on all the same, add"
              + " --keep-state %4$s")
          .formatted(
              part.name(),
              part.description(),
              old == null ? "is new" : "now gets other rows",
              updater);
    }
    if (old != null && (hasState || (updater != null && !kept.contains(part.name())))) {
      String function = changedFunction(was, is, had, has, hasState);
      if (function != null) {
        return ("%1$s (%2$s) can't carry on, since the code of %3$s has changed. To start it"
                + " afresh, rename it with SELECT /*+ NAME('other') */ and add --drop %4$s."
                + " If the function gives what it gave, and any accumulator has the fields"
                + " that it had, add --keep-state %4$s")
            .formatted(part.name(), part.description(), function, hasState ? part.name() : updater);
      }
    }
    return null;
  }

  private static boolean differExactly(
      Scripted was, Scripted is, String id, Function<Scripted.Basis, String> digest) {
    Scripted.Basis had = was.bases().get(Scripted.EXACTLY + id);
    Scripted.Basis has = is.bases().get(Scripted.EXACTLY + id);
    return had != null && has != null && !digest.apply(had).equals(digest.apply(has));
  }

  /** What a part has that can be compared with another version of it. */
  private static Scripted.Basis basis(
      Scripted.Part part, Scripted.@Nullable Basis own, Scripted.@Nullable Basis other) {
    return own != null && other != null
        ? own
        : new Scripted.Basis(part.meaning(), part.updates(), List.of(), List.of(), false);
  }

  private static @Nullable String changedFunction(
      Scripted was,
      Scripted is,
      Scripted.@Nullable Basis before,
      Scripted.@Nullable Basis now,
      boolean ofState) {
    if (now == null) {
      return null;
    }
    return (ofState ? now.functions() : now.updateFunctions())
        .stream()
            .filter(it ->
                (before != null && before.functions().indexOf(it) != now.functions().indexOf(it))
                    || !new ScriptCode(was)
                        .ofFunction(it)
                        .equals(new ScriptCode(is).ofFunction(it)))
            .findFirst()
            .orElse(null);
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
