package dev.reprise.state;

import static dev.reprise.state.StateModelTest.collidingKey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Timeout.ThreadMode.SEPARATE_THREAD;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.Run;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** So many keys of one hash take seconds. In quadratic time they would take many minutes. */
@Timeout(value = 45, threadMode = SEPARATE_THREAD)
@Tag("slow")
class CollidingKeysTest {
  private static final int KEYS = 150_000;

  private final MemoryStore store = new MemoryStore();

  private static Cell cell(int number) {
    return new Cell(collidingKey(number), new byte[] {(byte) number}, KEYS - number);
  }

  @Test
  void theyAreWrittenReadRestoredAndWokenInOrder() {
    assertThat(Runs.hash(collidingKey(KEYS))).isEqualTo(Runs.hash(collidingKey(0)));
    List<Run> runs;
    try (var engine = new StateEngine(store, null, 256 << 20, 0);
        var state = StateRig.open(engine, List.of())) {
      IntStream.range(0, KEYS).forEach(i -> StateRig.put(state, cell(i)));
      runs = state.snapshot(1).join();
      wakeAll(state);
    }
    try (var engine = new StateEngine(store, null, 256 << 20, 0);
        var state = StateRig.open(engine, runs)) {
      for (int first = 0; first < KEYS; first += 250) {
        List<Cell> batch = IntStream.range(first, first + 250).mapToObj(i -> cell(i)).toList();
        StateRig.prefetch(state, batch.stream().map(Cell::key).toList());
        batch.forEach(cell -> assertEquals(cell, StateRig.get(state, cell.key())));
      }
      wakeAll(state);
    }
  }

  private static void wakeAll(KeyedState state) {
    var key = new ByteWriter();
    for (int time = 1; time <= KEYS; time++) {
      assertEquals(time, state.firstDue(KEYS, key));
      assertArrayEquals(collidingKey(KEYS - time), key.toArray());
      StateRig.put(state, new Cell(key.toArray(), null, KeyedState.NO_WAKE));
    }
    assertEquals(KeyedState.NO_WAKE, state.firstDue(KEYS, key));
  }
}
