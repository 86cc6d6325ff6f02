package dev.reprise.engine.upgrade;

import dev.reprise.data.record.Rule;
import dev.reprise.engine.graph.EndOfInput;
import dev.reprise.state.Cell;
import dev.reprise.state.CellRewrite;
import dev.reprise.state.KeyedState;
import dev.reprise.state.Runs;
import dev.reprise.state.SnapshotReader;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Plan;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Some key groups of an operator's last snapshot, as the code that starts from it sees them.
 *
 * @param upgrade null unless the snapshot's bytes are of another version
 */
public record StartingState(int keyGroups, List<Run> runs, @Nullable CellRewrite upgrade) {
  /** {@code written} is the plan that took the snapshots, which are of any operators. */
  public static StartingState of(
      Plan written, List<TaskSnapshot> all, Plan.Operator operator, int firstGroup, int lastGroup) {
    List<TaskSnapshot> own =
        all.stream().filter(task -> task.operator().equals(operator.name())).toList();
    long watermark = own.stream().mapToLong(TaskSnapshot::watermark).max().orElse(0);
    return new StartingState(
        written.keyGroups(),
        Runs.forTask(own, firstGroup, lastGroup),
        own.isEmpty() ? null : rewrite(written.operator(operator.name()), operator, watermark));
  }

  /**
   * A quiet key is erased by its timer, which was set for the old lifetime or not at all. So with a
   * shorter one every key is woken once, and then sets the timer that it needs.
   */
  public static @Nullable CellRewrite rewrite(Plan.Operator was, Plan.Operator is, long watermark) {
    return rewrite(was, is, watermark, is.rules());
  }

  /** The same, by the version of the {@code rules} under which the upgrade was made. */
  public static @Nullable CellRewrite rewrite(
      Plan.Operator was, Plan.Operator is, long watermark, int rules) {
    StateUpgrade types = StateUpgrade.between(was, is, watermark);
    CellRewrite timed =
        Rule.EXPIRY.isIn(rules) ? Lifetimes.around(types, was, is, watermark) : types;
    if (Lifetimes.of(is) >= Lifetimes.of(was)) {
      return timed;
    }
    long soon = Math.min(EndOfInput.plain(watermark), KeyedState.NO_WAKE - 2) + 1;
    return (stored, parts) -> {
      Cell cell = timed == null ? stored : timed.apply(stored, parts);
      return cell.value() == null || cell.wake() <= soon
          ? cell
          : new Cell(cell.key(), cell.value(), soon);
    };
  }

  public SnapshotReader reader(Store store) {
    return new SnapshotReader(
        store, keyGroups, runs, upgrade == null ? UnaryOperator.identity() : upgrade);
  }

  /**
   * Opens it for a task. State of another version is all rewritten first, so that every snapshot
   * has one schema, and nothing else that reads runs need know of versions.
   */
  public KeyedState open(Store store, Function<List<Run>, KeyedState> opener) {
    if (upgrade == null) {
      return opener.apply(runs);
    }
    KeyedState state = opener.apply(List.of());
    try {
      new SnapshotReader(store, keyGroups, runs).copyTo(state, upgrade);
      return state;
    } catch (IOException e) {
      state.close();
      throw new UncheckedIOException(e);
    } catch (RuntimeException | Error e) {
      state.close();
      throw e;
    }
  }
}
