package dev.reprise.engine.graph;

import dev.reprise.api.Format;
import dev.reprise.data.record.Rule;
import dev.reprise.types.Mutability;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Finds from a stage's declared types where a step could change a record that is still needed, by a
 * later branch or by the function that emitted it. Nothing is checked anywhere else.
 */
public final class Sharing {
  private final Stage stage;
  private final int rules;

  /** The lists of steps whose records could be changed. */
  private final Set<List<FusedStep>> exposed = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Set<List<FusedStep>> frozen = Collections.newSetFromMap(new IdentityHashMap<>());

  public Sharing(Stage stage, int rules) {
    this.stage = stage;
    this.rules = rules;
    if (givesFrozenInput()) {
      exposeBehindFunctions(stage.steps());
    } else {
      expose(stage.steps());
    }
    stage.lateSteps().forEach(stage.inputMayChange() ? this::expose : this::exposeBehindFunctions);
  }

  private boolean givesFrozenInput() {
    boolean givesInput =
        switch (stage.logic()) {
          case Logic.Source<?> it -> !runsCode(it.format());
          case Logic.Processed<?, ?, ?, ?> it -> it.onlyPasses();
          default -> false;
        };
    return givesInput && !stage.inputMayChange();
  }

  private void expose(List<FusedStep> steps) {
    Class<?> type = stage.typeOf(steps);
    if (type != null && Mutability.of(type, Rule.HIDDEN_CHANGES.isIn(rules)).asMade()) {
      exposed.add(steps);
    }
    steps.forEach(step -> expose(step.next()));
  }

  /** Takes steps whose records are frozen, as they still are behind a filter. */
  private void exposeBehindFunctions(List<FusedStep> steps) {
    frozen.add(steps);
    for (FusedStep step : steps) {
      if (step instanceof FusedStep.Filtered) {
        exposeBehindFunctions(step.next());
      } else {
        expose(step.next());
      }
    }
  }

  /** Whether any record of the stage may have to be made again. */
  public boolean mayRemake() {
    return endangersState()
        || endangersABranch(stage.steps())
        || stage.lateSteps().stream().anyMatch(this::endangersABranch);
  }

  /** Whether the steps could change a result that the operator's function goes on to use. */
  public boolean endangersState() {
    return stage.logic() instanceof Logic.Processed<?, ?, ?, ?> it
        && !it.onlyPasses()
        && mayChange(stage.steps());
  }

  /** Whether one branch could change another's record, among these steps or behind them. */
  public boolean endangersABranch(List<FusedStep> steps) {
    return IntStream.range(0, steps.size())
        .anyMatch(i ->
            (i < steps.size() - 1 && mayChange(steps, i)) || endangersABranch(steps.get(i).next()));
  }

  /** Whether these steps take records straight from a decoder, and nothing can change them. */
  public boolean takeFrozenInput(List<FusedStep> steps) {
    return frozen.contains(steps);
  }

  /** Whether the step at an index could change the record that it is given. */
  public boolean mayChange(List<FusedStep> steps, int index) {
    return exposed.contains(steps) && runsCode(steps.get(index));
  }

  private boolean mayChange(List<FusedStep> steps) {
    return exposed.contains(steps) && steps.stream().anyMatch(this::runsCode);
  }

  /** Whether a step shows its record to the pipeline's own code. */
  private boolean runsCode(FusedStep step) {
    return switch (step) {
      case FusedStep.ToSink<?> it -> runsCode(it.format());
      case FusedStep.Forwarded<?> _ -> false;
      case FusedStep.Filtered<?> it when it.keep() instanceof FusedStep.OfClass ->
          mayChange(it.next());
      default -> true;
    };
  }

  private boolean runsCode(Format<?> format) {
    return switch (format) {
      case Format.Custom<?> _,
          Format.Messages<?, ?> _,
          Format.TableRows<?> _,
          Format.Enveloped<?> _ ->
          true;
      case Format.Converted<?, ?> _ -> Rule.CONVERSIONS.isIn(rules);
      // Its function sees only bytes.
      case Format.Mended<?> it -> runsCode(it.format());
      case Format.Json _,
          Format.Text _,
          Format.Csv _,
          Format.Avro _,
          Format.RegistryAvro _,
          Format.Protobuf _,
          Format.RegistryProtobuf _ ->
          false;
    };
  }
}
