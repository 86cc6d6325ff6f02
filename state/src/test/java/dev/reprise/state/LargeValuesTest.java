package dev.reprise.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertEquals;

import dev.reprise.store.MemoryStore;
import dev.reprise.store.Store;
import dev.reprise.store.manifest.Run;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Values of megabytes pass through the heap one or two at a time. */
class LargeValuesTest {
  private static final int MIB = 1 << 20;

  private final MemoryStore objects = new MemoryStore();

  private static Cell cell(int number, int version) {
    var value = new byte[MIB];
    Arrays.fill(value, (byte) (number + version));
    return new Cell(("key" + number).getBytes(UTF_8), value, number);
  }

  private Store telling(int leastBytes, Consumer<ByteBuffer> largeReads) {
    return (Store)
        Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {Store.class},
            (_, method, arguments) -> {
              if (method.getName().equals("read")
                  && arguments[2] instanceof ByteBuffer into
                  && into.remaining() >= leastBytes) {
                largeReads.accept(into);
              }
              return method.invoke(objects, arguments);
            });
  }

  @Test
  void aBatchOfColdKeysIsNotReadAllAtOnce() {
    List<Run> runs;
    try (var engine = new StateEngine(objects, null, 1024 * MIB, 0);
        var state = StateRig.open(engine, List.of())) {
      IntStream.range(0, 64).forEach(i -> StateRig.put(state, cell(i, 0)));
      runs = state.snapshot(1).join();
    }
    var read = new AtomicLong();
    try (var engine =
            new StateEngine(telling(MIB, it -> read.addAndGet(it.remaining())), null, 8 * MIB, 0);
        var state = StateRig.open(engine, runs)) {
      StateRig.prefetch(state, IntStream.range(0, 64).mapToObj(i -> cell(i, 0).key()).toList());
      assertThat(read).hasValueLessThanOrEqualTo(16 * MIB);

      IntStream.range(0, 64)
          .forEach(i -> assertEquals(cell(i, 0), StateRig.get(state, cell(i, 0).key())));
    }
  }

  @Test
  @SuppressWarnings({
    "UndefinedEquals",
    "ByteBufferBackingArray"
  }) // It counts the arrays themselves.
  void aMergeDoesNotHoldAValueOfEachLayer() throws Exception {
    Set<byte[]> buffers = Collections.newSetFromMap(new WeakHashMap<>());
    var mostHeld = new AtomicInteger();
    Store store =
        telling(
            MIB,
            into -> {
              synchronized (buffers) {
                buffers.add(into.array());
                System.gc();
                mostHeld.accumulateAndGet(buffers.toArray().length, Math::max);
              }
            });
    List<Run> runs;
    try (var engine = new StateEngine(store, null, 1024 * MIB, 0);
        var state = StateRig.open(engine, List.of())) {
      for (int epoch = 1; epoch <= 6; epoch++) {
        StateRig.put(state, cell(0, epoch));
        StateRig.put(state, cell(epoch, 0));
        state.snapshot(epoch).join();
      }
      while (state.snapshot(7).join().size() == 6) {
        Thread.sleep(5);
      }
      runs = state.snapshot(8).join();
    }

    assertThat(mostHeld).hasValueBetween(1, 2);
    try (var engine = new StateEngine(objects, null, 1024 * MIB, 0);
        var state = StateRig.open(engine, runs)) {
      for (int key = 0; key <= 6; key++) {
        Cell expected = cell(key, key == 0 ? 6 : 0);
        assertEquals(expected, StateRig.get(state, expected.key()));
      }
    }
  }

  @Test
  void theKeysThatWereLeftOutAreReadTogetherLater() {
    List<Cell> cells =
        IntStream.range(0, 256)
            .mapToObj(i -> new Cell(cell(i, 0).key(), new byte[200_000], i))
            .toList();
    List<Run> runs;
    try (var engine = new StateEngine(objects, null, 1024 * MIB, 0);
        var state = StateRig.open(engine, List.of())) {
      cells.forEach(cell -> StateRig.put(state, cell));
      runs = state.snapshot(1).join();
    }
    var reads = new AtomicInteger();
    try (var engine =
            new StateEngine(telling(200_000, _ -> reads.incrementAndGet()), null, 48 * MIB, 0);
        var state = StateRig.open(engine, runs)) {
      StateRig.prefetch(state, cells.stream().map(Cell::key).toList());
      int waits = 0;
      for (Cell cell : cells) {
        int before = reads.get();
        assertEquals(cell, StateRig.get(state, cell.key()));
        waits += reads.get() > before ? 1 : 0;
      }
      assertThat(waits).isBetween(1, 64);
    }
  }
}
