package dev.reprise.engine.state;

import dev.reprise.engine.record.Keys;
import dev.reprise.store.manifest.Run;
import dev.reprise.store.manifest.TaskSnapshot;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Divides runs among tasks. */
public final class Runs {
  /** The order of cells in a run. */
  public static final Comparator<Cell> ORDER =
      Comparator.<Cell, Long>comparing(cell -> hash(cell.key()), Long::compareUnsigned)
          .thenComparing(Cell::key, Arrays::compareUnsigned);

  private Runs() {}

  static long hash(byte[] key) {
    return Keys.hash(key, 0, key.length);
  }

  /** The runs that a task starts from, whatever parallelism wrote them. Nothing is rewritten. */
  public static List<Run> forTask(
      List<TaskSnapshot> ofOneOperator, int firstKeyGroup, int lastKeyGroup) {
    return ofOneOperator.stream()
        .flatMap(task -> task.runs().stream())
        .filter(run -> run.firstKeyGroup() <= lastKeyGroup && run.lastKeyGroup() >= firstKeyGroup)
        .map(run -> run.within(firstKeyGroup, lastKeyGroup))
        .toList();
  }
}
