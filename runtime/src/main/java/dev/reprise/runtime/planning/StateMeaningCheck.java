package dev.reprise.runtime.planning;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.internal.Scripted;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.effects.code.Reloaded;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.engine.graph.Stage;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.runtime.planning.origins.OriginChanges;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Finds the upgrades whose schemas fit and yet might misread the state. It compares what both
 * versions say that their state means, and where their code gets its keys, totals and orders from.
 * It also tries those on real records, with a join's sides. Unlike {@link UpgradeCheck}, the user
 * may overrule it, so one refusal has every reason.
 */
public final class StateMeaningCheck {
  /**
   * One version of a pipeline.
   *
   * @param confined the copy that is given records, which may be refused even its definition
   */
  public record Code(
      Supplier<PipelineDefinition> definition,
      Supplier<PipelineDefinition> confined,
      Map<String, String> parameters,
      Plan plan) {
    public Code(
        Supplier<PipelineDefinition> definition, Map<String, String> parameters, Plan plan) {
      this(definition, definition, parameters, plan);
    }

    /** Null if the code is not from a jar. */
    private @Nullable PipelineCode confinedAgain() throws IOException {
      return confined instanceof PipelineCode jar ? jar.again() : null;
    }

    private Code confinedAs(@Nullable PipelineCode copy) {
      return copy == null ? this : new Code(definition, copy, parameters, plan);
    }
  }

  /** Finds records that an operator has consumed. */
  public interface Samples {
    /** Gives them newest first, some at a time and of one plan, while the trial wants more. */
    void offer(String operator, Trial trial) throws IOException;

    /** Whether finding none shows that the operator has never consumed any. */
    default boolean coverAllOf(String operator) {
      return false;
    }
  }

  /** Tries records. */
  public interface Trial {
    /** Returns whether more are wanted. */
    boolean take(List<DryRun.Sample> some) throws IOException;
  }

  private interface Following {
    @Nullable OriginChanges changes() throws IOException;
  }

  private final Code was;
  private final Code is;
  private final Samples samples;
  private final Set<String> staying;
  private final Set<String> atRisk;
  private final Dataflow changed;

  /** Null unless both versions were compiled from scripts. */
  private final @Nullable ScriptMeanings scripts;

  private boolean mendsTotals;

  /** Null if the code can't be looked into, as that of a test may not. */
  private @Nullable Following following;

  private @Nullable OriginChanges origins;
  private final Set<String> kept;

  /** By operator, what shows that its state would be misread. */
  private final Map<String, Set<String>> reasons = new TreeMap<>();

  /** By operator, why something that its state depends on could not be compared. */
  private final Map<String, Set<String>> doubts = new TreeMap<>();

  /**
   * {@link UpgradeCheck} must have found no fault.
   *
   * @param kept the operators whose state is to be kept whatever it now means
   */
  public StateMeaningCheck(
      Code was, Code is, List<TaskSnapshot> snapshots, Samples samples, Collection<String> kept) {
    kept.forEach(is.plan::operator); // Refuses a name that the pipeline doesn't have.
    this.was = was;
    this.is = is;
    this.samples = samples;
    this.kept = Set.copyOf(kept);
    this.changed = Dataflow.of(is.definition.get(), is.parameters);
    this.staying =
        is.plan.operators().stream().map(Plan.Operator::name).collect(Collectors.toSet());
    this.atRisk =
        snapshots.stream()
            .filter(task -> !task.runs().isEmpty())
            .map(TaskSnapshot::operator)
            .filter(name -> staying.contains(name) && !kept.contains(name))
            .collect(Collectors.toSet());
    Set<String> carriedOn = new HashSet<>(atRisk);
    snapshots.stream()
        .map(TaskSnapshot::operator)
        .filter(it -> was.plan.isSource(it) && !kept.contains(it))
        .forEach(carriedOn::add);
    Set<String> ended = new HashSet<>(carriedOn);
    snapshots.stream()
        .filter(it -> !EndOfInput.is(it.watermark()))
        .forEach(it -> ended.remove(it.operator()));
    this.scripts =
        is.definition.get() instanceof Scripted now && was.definition.get() instanceof Scripted old
            ? new ScriptMeanings(old, now, carriedOn, Set.copyOf(kept), ended)
            : null;
  }

  /** Lets an aggregate give other totals, as a repair's fix may from the epoch that it names. */
  public StateMeaningCheck mendingTotals() {
    mendsTotals = true;
    return this;
  }

  /** Has it follow the code in these jars, and not rest on samples alone. */
  public StateMeaningCheck following(Path oldJar, Path newJar) {
    following =
        () ->
            OriginChanges.between(
                new OriginChanges.Program(oldJar, was.parameters),
                new OriginChanges.Program(newJar, is.parameters));
    return this;
  }

  /** The same for a test, if its definitions can be copied and the copies work. */
  public StateMeaningCheck followingCopies() {
    if (scripts == null && !atRisk.isEmpty()) {
      PipelineDefinition old = Reloaded.toInspect(was.definition.get());
      PipelineDefinition now = Reloaded.toInspect(is.definition.get());
      OriginChanges changes =
          old == null || now == null ? null : OriginChanges.between(old, now, is.parameters);
      following = changes == null ? null : () -> changes;
    }
    return this;
  }

  /** Adds reasons that another check has found, by operator. */
  public StateMeaningCheck besides(Map<String, List<String>> found) {
    found.forEach((name, some) -> some.forEach(it -> note(reasons, name, it)));
    return this;
  }

  /** What shows that the new version would misread the snapshots, or null. */
  public @Nullable String refusal() throws IOException {
    return refusal(false);
  }

  /** As {@link #refusal}, but state that could not be compared is a reason too. */
  public @Nullable String refusalUnlessTried() throws IOException {
    return refusal(true);
  }

  private @Nullable String refusal(boolean doubtsCount) throws IOException {
    List<String> refusals = new ArrayList<>();
    if (scripts != null) {
      refusals.addAll(scripts.refusals(was.plan, is.plan));
    } else if (!atRisk.isEmpty()) {
      compareAll();
    }
    if (!doubtsCount) {
      doubts.clear();
    }
    reasons.forEach((name, some) -> {
      some.addAll(Objects.requireNonNullElse(doubts.remove(name), Set.of()));
      refusals.add(
          "%1$s can't carry on from its snapshot: %2$s. Keep it as it was; or start it afresh, with a new name and --drop %1$s; or, if this is meant, add --keep-state %1$s"
              .formatted(name, String.join("; and ", some)));
    });
    if (!doubts.isEmpty()) {
      refusals.add(
          "the code or its parameters have changed, and could not be tried against the state of %s. If their keys, aggregates, settings and sides are as before, add --keep-state %s"
              .formatted(
                  doubts.entrySet().stream()
                      .map(it -> "%s (%s)".formatted(it.getKey(), String.join("; ", it.getValue())))
                      .collect(Collectors.joining(", ")),
                  String.join(" --keep-state ", doubts.keySet())));
    }
    return refusals.isEmpty() ? null : String.join("\n", refusals);
  }

  private static void note(Map<String, Set<String>> notes, String operator, String text) {
    notes.computeIfAbsent(operator, _ -> new LinkedHashSet<>()).add(text);
  }

  private void compareAll() throws IOException {
    Dataflow old = null;
    try {
      old = Dataflow.of(was.definition.get(), was.parameters, was.plan);
    } catch (RuntimeException | LinkageError e) {
      atRisk.forEach(it -> note(doubts, it, "its old code can't be defined: " + e.getMessage()));
    }
    origins = following == null ? null : following.changes();
    for (Plan.Operator operator : was.plan.operators()) {
      String name = operator.name();
      if (old != null && atRisk.contains(name)) {
        compareDescriptions(name, old);
      }
      if (staying.contains(name)) {
        compareOnRecords(name, old);
      }
    }
    for (String name : following == null ? Set.<String>of() : new TreeSet<>(atRisk)) {
      String named = withItsHotKeys(name);
      if (!kept.contains(named) && !reasons.containsKey(named) && !doubts.containsKey(named)) {
        doubtsOfCode(name).forEach(it -> note(doubts, named, it));
      }
    }
  }

  /** What may have changed for records that no sample has. */
  private List<String> doubtsOfCode(String name) {
    if (origins == null) {
      return List.of("the code before it could not be followed");
    }
    List<String> found = new ArrayList<>();
    if (origins.mayChangeKeysOf(name)) {
      found.add("the code that its keys come from is different");
    }
    changedFoldsOf(name, origins)
        .forEach(it -> found.add("the code of its %s is different".formatted(it)));
    origins
        .changedConvertersOf(name)
        .forEach(it -> found.add("the code of its converter %s is different".formatted(it)));
    return found;
  }

  /** A fix may change a total, but never an order. */
  private Set<String> changedFoldsOf(String name, OriginChanges code) {
    Set<String> names = new TreeSet<>(code.changedFoldsOf(name));
    if (mendsTotals) {
      names.retainAll(changed.stage(name).state().placings().keySet());
    }
    return names;
  }

  /**
   * Whether the code alone shows that every record keeps its key and its side. A key that changed
   * code computes must also be reached by a sample, lest the expressions hide a difference.
   */
  private boolean keepsKeysOf(String name) {
    return origins != null
        && !origins.mayChangeKeysOf(name)
        && (origins.keepsAllBefore(name)
            || (origins.onlyCopiesKeysOf(name) && !DryRun.holdsSides(changed.stage(name).logic())));
  }

  /** Whether the code shows that its totals and orders give what they gave. */
  private boolean keepsFoldsOf(String name) {
    return origins != null && origins.changedFoldsOf(name).isEmpty();
  }

  private void compareDescriptions(String name, Dataflow old) {
    boolean known =
        old.stage(name).state().isKnownInFull() && changed.stage(name).state().isKnownInFull();
    StateDifferences.of(name, old, changed).forEach(it -> note(known ? reasons : doubts, name, it));
    Set<String> before = feeders(was.plan, name);
    Set<String> now = feeders(is.plan, name);
    if (!before.containsAll(now) && !now.containsAll(before)) {
      note(doubts, name, "its keys now come from another operator");
    }
  }

  /** The operators that make this one's keys. */
  private static Set<String> feeders(Plan plan, String name) {
    return plan.feeding(name).stream()
        .filter(it -> it.kind() != Plan.Kind.BROADCAST)
        .map(Plan.Operator::name)
        .collect(Collectors.toSet());
  }

  /** Compares the operator's own totals and orders, and the keys that it gives to others. */
  private void compareOnRecords(String name, @Nullable Dataflow old) throws IOException {
    // What adds up a window's hot keys neither makes keys nor has aggregates of its own.
    boolean adds = DryRun.spreadWindow(changed, name) != null;
    List<String> fed =
        atRisk.stream()
            .filter(it -> !adds && feeders(was.plan, it).contains(name))
            .filter(it -> feeders(is.plan, it).contains(name))
            .toList();
    Set<String> own = new TreeSet<>();
    if (old != null && atRisk.contains(name)) {
      own.addAll(functionsOf(old.stage(name)));
      own.retainAll(functionsOf(changed.stage(name)));
    }
    if (fed.isEmpty() && own.isEmpty()) {
      return;
    }
    boolean fields = !mendsTotals && !FieldTotals.keptBy(changed.stage(name).logic()).isEmpty();
    List<String> unsure = fed.stream().filter(it -> !keepsKeysOf(it)).toList();
    boolean sureOfOwn = own.isEmpty() || keepsFoldsOf(name);
    Comparison trial;
    // A refused call spoils its classes, and must not count against another operator.
    try (PipelineCode before = was.confinedAgain();
        PipelineCode now = is.confinedAgain()) {
      trial =
          new Comparison(name, was.confinedAs(before), is.confinedAs(now), !fed.isEmpty(), fields);
      trial.settled = unsure.isEmpty() && sureOfOwn;
      samples.offer(name, trial);
    }
    if (trial.differed || (trial.newest == null && samples.coverAllOf(name))) {
      return;
    }
    String untried =
        trial.newest == null ? "no listed capture has a record of " + name : trial.untried;
    for (String function : own) {
      if (untried != null || !(adds || sureOfOwn || trial.compared.contains(function))) {
        note(doubts, name, Objects.requireNonNullElse(untried, unreached(name, "its " + function)));
      }
    }
    for (String consumer : fed) {
      if (untried != null
          || (unsure.contains(consumer) && !trial.reached.contains(withItsHotKeys(consumer)))) {
        note(doubts, consumer, Objects.requireNonNullElse(untried, unreached(name, "it")));
      }
    }
  }

  private static String unreached(String operator, String what) {
    return "with empty state and only the recorded lookups, no captured record of %s reached %s in both versions"
        .formatted(operator, what);
  }

  /**
   * The names of those that must give what they gave. A fix may change a total, but not move it.
   */
  private Set<String> functionsOf(Stage stage) {
    Set<String> names = new HashSet<>(stage.state().placings().keySet());
    if (!mendsTotals || stage.state().totals().size() > 1) {
      names.addAll(stage.state().totals().keySet());
    }
    if (!mendsTotals) {
      FieldTotals.keptBy(stage.logic()).forEach(it -> names.add("total " + it));
    }
    return names;
  }

  private String withItsHotKeys(String operator) {
    return Objects.requireNonNullElse(DryRun.spreadWindow(changed, operator), operator);
  }

  /** Runs both versions of one operator until they disagree. */
  private final class Comparison implements Trial {
    private final String name;
    private final Code oldCode;
    private final Code newCode;
    private final boolean keys;
    private final boolean fields;

    /** The operators that got records in both versions. */
    private final Set<String> reached = new HashSet<>();

    /** The operator's own functions that gave results in both. */
    private final Set<String> compared = new HashSet<>();

    /**
     * Whether the code has shown that both agree. Records are still tried, since they run with a
     * node's zone and locale, and show what the code hides. A trial takes only the first.
     */
    private boolean settled;

    private @Nullable Plan newest;
    private boolean differed;
    private @Nullable String untried;

    Comparison(String name, Code oldCode, Code newCode, boolean keys, boolean fields) {
      this.name = name;
      this.oldCode = oldCode;
      this.newCode = newCode;
      this.keys = keys;
      this.fields = fields;
    }

    @Override
    public boolean take(List<DryRun.Sample> some) throws IOException {
      Plan plan = some.getFirst().plan();
      newest = Objects.requireNonNullElse(newest, plan);
      try {
        DryRun before = DryRun.of("the old code", oldCode, some, keys || fields, null);
        DryRun after = DryRun.of("the new code", newCode, some, keys || fields, before);
        before.keys.keySet().stream()
            .filter(after.keys::containsKey)
            .forEach(it -> reached.add(it.consumer()));
        if (atRisk.contains(name)) {
          compareOwn(before, after);
        }
        if (keys) {
          compareKeys(before, after);
        }
        return !differed && !(settled && mendsTotals);
      } catch (DryRun.Untried e) {
        // Neither version need be able to read what a still older one captured.
        untried = plan.equals(newest) ? e.reason : null;
        return false;
      } catch (IllegalStateException e) {
        untried = "%s: %s".formatted(e.getMessage(), e.getCause());
        return false;
      }
    }

    private void found(String operator, String reason) {
      note(reasons, operator, reason);
      differed = true;
    }

    private void compareOwn(DryRun before, DryRun after) throws IOException {
      for (var now : after.totals.entrySet()) {
        List<TrialTotal> own = before.totals.getOrDefault(now.getKey(), List.of());
        int first = firstDifference(now.getKey(), own, now.getValue());
        String moved =
            before.totals.entrySet().stream()
                .filter(it -> it.getValue().equals(now.getValue()))
                .map(Map.Entry::getKey)
                .findFirst()
                .orElse(null);
        if (first >= 0 && moved != null) {
          found(
              name,
              "its %s now gives what its %s gave, so open windows would mix the two up"
                  .formatted(now.getKey(), moved));
        } else if (first >= 0 && !mendsTotals) {
          found(
              name,
              "for the same records, its %s gave %s and now gives %s, so it would add the new totals to the old"
                  .formatted(
                      now.getKey(), own.get(first).print(), now.getValue().get(first).print()));
        }
      }
      for (var now : after.places.entrySet()) {
        List<TrialTotal> own = before.places.getOrDefault(now.getKey(), List.of());
        if (firstDifference(now.getKey(), own, now.getValue()) >= 0) {
          found(
              name,
              "its %s now gives a record another place, and those that it has stored keep theirs"
                  .formatted(now.getKey()));
        }
      }
      if (fields) {
        before.fieldTotals.changesIn(after.fieldTotals, compared).forEach(it -> found(name, it));
      }
    }

    /** Returns -1 if there is none. */
    private int firstDifference(String function, List<TrialTotal> old, List<TrialTotal> now)
        throws IOException {
      for (int i = 0; i < old.size(); i++) {
        if (old.get(i).canBeComparedWith(now.get(i))) {
          compared.add(function);
        }
        if (old.get(i).differsFrom(now.get(i))) {
          return i;
        }
      }
      return -1;
    }

    private void compareKeys(DryRun before, DryRun after) {
      for (String consumer : atRisk.stream().map(it -> withItsHotKeys(it)).distinct().toList()) {
        Exchange key = exchange(consumer, before.keys, after.keys);
        if (key != null) {
          Schema schema = StateUpgrade.parse(was.plan.operator(consumer).keySchema());
          found(
              consumer,
              "a record that had the key %s now has %s, so it would not find its state"
                  .formatted(print(schema, key.lost), print(schema, key.gained)));
        } else if (exchange(consumer, before.sides, after.sides) != null) {
          found(
              consumer,
              "its left and right have changed places, and the records that it holds have not");
        }
      }
    }
  }

  private record Exchange(Bytes lost, Bytes gained) {}

  /** An event that now gives more or fewer records, and otherwise the same, is of no concern. */
  private static @Nullable Exchange exchange(
      String consumer,
      Map<DryRun.Sending, List<Bytes>> before,
      Map<DryRun.Sending, List<Bytes>> after) {
    for (var sent : before.entrySet()) {
      if (!sent.getKey().consumer().equals(consumer)) {
        continue;
      }
      List<Bytes> old = sent.getValue();
      List<Bytes> now = after.getOrDefault(sent.getKey(), List.of());
      var lost = old.stream().filter(it -> !now.contains(it)).findFirst();
      var gained = now.stream().filter(it -> !old.contains(it)).findFirst();
      if (lost.isPresent() && gained.isPresent()) {
        return new Exchange(lost.get(), gained.get());
      }
    }
    return null;
  }

  private static String print(Schema schema, Bytes key) {
    return SchemaJson.print(schema, new ByteReader(key.toArray()));
  }
}
