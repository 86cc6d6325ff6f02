package dev.reprise.runtime.planning;

import dev.reprise.api.PipelineDefinition;
import dev.reprise.api.internal.Scripted;
import dev.reprise.data.bytes.ByteReader;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.json.SchemaJson;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.graph.Logic;
import dev.reprise.engine.graph.PipelineCode;
import dev.reprise.engine.upgrade.StateUpgrade;
import dev.reprise.formats.GeneratedUnits;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Finds the upgrades whose types fit and yet would misread the state: a key function that now gives
 * other keys, aggregates that give other totals, and a join's sides that have changed places. It
 * tries both versions on real records. Unlike {@link UpgradeCheck}, the user may overrule it.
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

  private final Code was;
  private final Code is;
  private final Samples samples;
  private final Set<String> staying;
  private final Set<String> atRisk;
  private final Dataflow changed;

  /** Null unless both versions were compiled from scripts. */
  private final @Nullable ScriptMeanings scripts;

  private boolean mendsTotals;

  /** Why each operator's keys, or its totals, could not be compared. */
  private final Map<String, String> untriedKeys = new TreeMap<>();

  private final Map<String, String> untriedTotals = new TreeMap<>();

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

  /** What the records show against the new version's taking over the snapshots, or null. */
  public @Nullable String refusal() throws IOException {
    if (scripts != null) {
      return scripts.refusal(was.plan, is.plan);
    }
    for (Plan.Operator operator : was.plan.operators()) {
      String refusal = atRisk.contains(operator.name()) ? unfit(operator) : null;
      if (refusal == null && staying.contains(operator.name())) {
        refusal = compare(operator);
      }
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  /** As {@link #refusal}, but state that could not be tried is a reason too. */
  public @Nullable String refusalUnlessTried() throws IOException {
    String refusal = refusal();
    if (refusal != null || scripts != null) {
      return refusal;
    }
    Map<String, String> untried = new TreeMap<>(untriedTotals);
    untried
        .keySet()
        .removeIf(it -> mendsTotals && DryRun.aggregatesOf(changed.stage(it).logic()).size() < 2);
    untried.putAll(untriedKeys);
    for (String name : atRisk) {
      Set<String> old = feeders(was.plan, name);
      Set<String> now = feeders(is.plan, name);
      if (!old.containsAll(now) && !now.containsAll(old)) {
        untried.put(name, "its keys now come from another operator");
      }
    }
    if (untried.isEmpty()) {
      return null;
    }
    return "the code or its parameters have changed, and could not be tried against the state of %s. If their keys, aggregates and sides are as before, add %s"
        .formatted(
            untried.entrySet().stream()
                .map(it -> "%s (%s)".formatted(it.getKey(), it.getValue()))
                .collect(Collectors.joining(", ")),
            untried.keySet().stream()
                .map(name -> "--keep-state " + name)
                .collect(Collectors.joining(" ")));
  }

  /** The operators that make this one's keys. */
  private static Set<String> feeders(Plan plan, String name) {
    return plan.feeding(name).stream()
        .filter(it -> it.kind() != Plan.Kind.BROADCAST)
        .map(Plan.Operator::name)
        .collect(Collectors.toSet());
  }

  /** What is wrong without trying any record. */
  private @Nullable String unfit(Plan.Operator operator) {
    String name = operator.name();
    StateUpgrade upgrade = StateUpgrade.between(operator, is.plan.operator(name), 0);
    try {
      if (upgrade != null) {
        upgrade.refuseRounding();
      }
    } catch (IllegalArgumentException e) {
      return refuse(name, e.getMessage() + " Keep its type");
    }
    String rescaled = changeOfUnit(name);
    if (rescaled != null) {
      return refuse(name, rescaled + ". Keep the old class for the state");
    }
    return lacksTimerFunction(changed, name)
            && operator.kind() == Plan.Kind.PROCESS
            && hadTimerFunction(name)
        ? refuse(
            name,
            "the new code has no timer function, so it would fail on a timer that is still set."
                + " Keep one, which may do nothing, until none is")
        : null;
  }

  private @Nullable String changeOfUnit(String name) {
    Map<String, Class<?>> types = changed.stage(name).storedTypes();
    if (types.values().stream().noneMatch(GeneratedUnits::areIn)) {
      return null;
    }
    Dataflow old;
    try {
      old = Dataflow.of(was.definition.get(), was.parameters, was.plan);
    } catch (RuntimeException | LinkageError _) {
      return "its old code can't be defined, so the scales and units in its state are unknown";
    }
    return GeneratedUnits.change(old.stage(name).storedTypes(), types);
  }

  private boolean hadTimerFunction(String name) {
    try {
      return !lacksTimerFunction(Dataflow.of(was.definition.get(), was.parameters), name);
    } catch (RuntimeException | LinkageError _) {
      return false; // Code that can't be defined must not stand in the way of its fix.
    }
  }

  private static boolean lacksTimerFunction(Dataflow dataflow, String name) {
    return dataflow.stage(name).logic() instanceof Logic.Processed<?, ?, ?, ?> logic
        && !logic.hasTimerFunction();
  }

  /** Compares the operator's own totals, and the keys that it gives to others. */
  private @Nullable String compare(Plan.Operator operator) throws IOException {
    String name = operator.name();
    // What adds up a window's hot keys neither makes keys nor has aggregates of its own.
    boolean adds = DryRun.spreadWindow(changed, name) != null;
    List<String> fed =
        atRisk.stream()
            .filter(it -> !adds && feeders(was.plan, it).contains(name))
            .filter(it -> feeders(is.plan, it).contains(name))
            .toList();
    boolean totals =
        atRisk.contains(name)
            && (operator.kind() == Plan.Kind.WINDOW || operator.kind() == Plan.Kind.SESSION)
            && !DryRun.aggregatesOf(changed.stage(name).logic()).isEmpty();
    // Only what is seen counts against these, since empty state may never lead to a total.
    boolean fields =
        atRisk.contains(name) && !mendsTotals && FieldTotals.areKeptBy(changed.stage(name).logic());
    if (fed.isEmpty() && !totals && !fields) {
      return null;
    }
    Comparison trial;
    // A refused call spoils its classes, and must not count against another operator.
    try (PipelineCode old = was.confinedAgain();
        PipelineCode now = is.confinedAgain()) {
      trial =
          new Comparison(
              name, was.confinedAs(old), is.confinedAs(now), !fed.isEmpty(), totals, fields);
      samples.offer(name, trial);
    }
    if (trial.refusal != null || (trial.newest == null && samples.coverAllOf(name))) {
      return trial.refusal;
    }
    String untried =
        trial.newest == null ? "no listed capture has a record of " + name : trial.untried;
    if (untried != null && totals) {
      untriedTotals.put(name, untried);
    }
    for (String consumer : fed) {
      if (untried != null) {
        untriedKeys.putIfAbsent(consumer, untried);
      } else if (!trial.reached.contains(withItsHotKeys(consumer))) {
        untriedKeys.putIfAbsent(
            consumer,
            "with empty state and only the recorded lookups, no captured record of %s reached it in both versions"
                .formatted(name));
      }
    }
    return null;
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
    private final boolean totals;
    private final boolean fields;
    private final Set<String> reached = new HashSet<>();
    private @Nullable Plan newest;
    private @Nullable String refusal;
    private @Nullable String untried;

    Comparison(
        String name, Code oldCode, Code newCode, boolean keys, boolean totals, boolean fields) {
      this.name = name;
      this.oldCode = oldCode;
      this.newCode = newCode;
      this.keys = keys;
      this.totals = totals;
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
        refusal = totals ? changedAggregate(name, before, after) : null;
        if (refusal == null && fields) {
          refusal = changedField(name, before, after);
        }
        if (refusal == null && keys) {
          refusal = misdirected(before, after);
        }
        return refusal == null;
      } catch (DryRun.Untried e) {
        // Neither version need be able to read what a still older one captured.
        untried = plan.equals(newest) ? e.reason : null;
        return false;
      } catch (IllegalStateException e) {
        if (keys || totals) {
          throw e;
        }
        return false;
      }
    }
  }

  private static @Nullable String changedField(String name, DryRun before, DryRun after)
      throws IOException {
    String change = before.fieldTotals.changeIn(after.fieldTotals);
    return change == null
        ? null
        : refuse(
            name,
            "for the same items, %s, so it would add the new totals to the old. Keep it as it was"
                .formatted(change));
  }

  private @Nullable String changedAggregate(String name, DryRun before, DryRun after)
      throws IOException {
    for (var now : after.totals.entrySet()) {
      List<TrialTotal> own = before.totals.getOrDefault(now.getKey(), List.of());
      for (int i = 0; i < own.size(); i++) {
        if (!own.get(i).differsFrom(now.getValue().get(i))) {
          continue;
        }
        for (var old : before.totals.entrySet()) {
          if (now.getValue().equals(old.getValue())) {
            return refuse(
                name,
                "its %s now gives what its %s gave, so open windows would mix the two up. Put them back in their order"
                    .formatted(now.getKey(), old.getKey()));
          }
        }
        if (mendsTotals) {
          break;
        }
        return refuse(
            name,
            "for the same records, its %s gave %s and now gives %s, so open windows would add the new totals to the old. Keep it as it was"
                .formatted(now.getKey(), own.get(i).print(), now.getValue().get(i).print()));
      }
    }
    return null;
  }

  private @Nullable String misdirected(DryRun before, DryRun after) {
    Set<String> keyed = atRisk.stream().map(this::withItsHotKeys).collect(Collectors.toSet());
    Exchange key = exchange(keyed, before.keys, after.keys);
    if (key != null) {
      Schema schema = new Schema.Parser().parse(was.plan.operator(key.consumer).keySchema());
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
