package dev.reprise.engine.task;

import dev.reprise.capture.log.LogHeader;
import dev.reprise.data.record.Keys;
import dev.reprise.engine.graph.Dataflow;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.engine.upgrade.StartingState;
import dev.reprise.state.Cell;
import dev.reprise.state.KeyedState;
import dev.reprise.state.Runs;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a task starts from: its share of the last snapshots. Nodes, the test kit and replays from a
 * store all open a task's state through this.
 *
 * @param written the plan that took the snapshots
 * @param snapshots of any operators
 */
public record TaskStart(
    Store store, Plan written, List<TaskSnapshot> snapshots, Plan plan, Plan.Task task) {
  /** Opens the state of a range of key groups, which starts from some runs. */
  @FunctionalInterface
  public interface StateOpener {
    KeyedState open(int keyGroups, int firstGroup, int lastGroup, List<Run> runs);
  }

  /** A keyed task that is ready for its first cause, with the state that its runner must close. */
  public record Opened(
      KeyedTask task, KeyedState state, @Nullable ClockTimerIndex clockTimerIndex) {}

  /**
   * The watermark that a task of an operator starts at. A table has none until its inputs have
   * given it again, since an upgrade may have added one that its readers must wait for. An operator
   * that begins to add up a window's hot keys must not be behind that window, which would drop its
   * totals.
   */
  public static long watermark(Plan.Operator operator, List<TaskSnapshot> snapshots) {
    if (operator.kind() == Plan.Kind.BROADCAST) {
      return Long.MIN_VALUE;
    }
    long[] own = watermarks(operator.name(), snapshots);
    String window = operator.ports().isEmpty() ? "" : operator.ports().getFirst().target();
    boolean addsUp = operator.kind() == Plan.Kind.WINDOW && operator.name().equals(window + "-hot");
    return EndOfInput.resumed(own.length == 0 && addsUp ? watermarks(window, snapshots) : own);
  }

  private static long[] watermarks(String operator, List<TaskSnapshot> snapshots) {
    return snapshots.stream()
        .filter(it -> it.operator().equals(operator))
        .mapToLong(TaskSnapshot::watermark)
        .toArray();
  }

  /** The task's keys' state. */
  public StartingState state() {
    return StartingState.of(written, snapshots, task.operator(), firstGroup(), lastGroup());
  }

  /** The broadcast tables that every task of its operator starts with. */
  public List<Cell> tables() {
    return TableCopies.read(store, written, snapshots, plan, task.operator().name());
  }

  /** Opens {@link #state}, or a copy of it. */
  public KeyedState openState(StartingState state, StateOpener opener) {
    return state.open(store, runs -> open(runs, opener));
  }

  /** Opens a keyed task. {@code tables} are usually {@link #tables}. */
  public Opened open(Dataflow dataflow, LogHeader header, List<Cell> tables, StateOpener opener) {
    KeyedState state = openState(state(), opener);
    try {
      var keyed = new KeyedTask(dataflow, plan, header, state);
      tables.forEach(keyed.tables()::load);
      return new Opened(keyed, state, keyed.hasClockTimers() ? clockTimerIndex(opener) : null);
    } catch (RuntimeException | Error e) {
      state.close();
      throw e;
    }
  }

  /** Opens the index of its clock timers, which is the caller's to close. */
  public ClockTimerIndex clockTimerIndex(StateOpener opener) {
    return new ClockTimerIndex(open(Runs.ofClockTimers(own(), firstGroup(), lastGroup()), opener));
  }

  /** The records of its keys that the snapshots' barrier passed, in the order to handle them. */
  public List<HeldRecord> heldRecords() {
    List<Run> runs = Runs.ofHeldRecords(own(), firstGroup(), lastGroup());
    if (runs.isEmpty()) {
      return List.of();
    }
    Plan.Operator operator = task.operator();
    if (!written.operator(operator.name()).inputSchema().equals(operator.inputSchema())) {
      throw new IllegalStateException(operator.name() + " holds records of another type");
    }
    return HeldRecord.read(store, written.keyGroups(), runs);
  }

  /** Opens a state of its key groups that holds nothing. */
  public KeyedState openEmpty(StateOpener opener) {
    return open(List.of(), opener);
  }

  private List<TaskSnapshot> own() {
    return snapshots.stream().filter(it -> it.operator().equals(task.operator().name())).toList();
  }

  private KeyedState open(List<Run> runs, StateOpener opener) {
    return opener.open(plan.keyGroups(), firstGroup(), lastGroup(), runs);
  }

  private int firstGroup() {
    return Keys.firstGroup(task.index(), plan.keyGroups(), task.operator().parallelism());
  }

  private int lastGroup() {
    return Keys.firstGroup(task.index() + 1, plan.keyGroups(), task.operator().parallelism()) - 1;
  }
}
