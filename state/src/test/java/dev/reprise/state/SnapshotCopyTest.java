package dev.reprise.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.Run;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SnapshotCopyTest {
  private static final int MIB = 1 << 20;
  private static final int PARTS = 6_000;
  private static final byte[] LARGE = {1};
  private static final byte[] SMALL = {2};

  private static byte[] part(long id, int version) {
    var bytes = new byte[1_500];
    new Random(2 * id + version).nextBytes(bytes);
    return bytes;
  }

  /** A replay rewrites whole cells, so it must come to the same. */
  @Test
  void aRewriteMayAddPartsEvenToAKeyThatHadNone(@TempDir Path cache) throws Exception {
    CellRewrite rewrite =
        (head, parts) -> {
          var random = new Random((31L * head.key()[0]) << 20);
          int seen = Boolean.hashCode(parts.isEmpty());
          for (int i = 0; i < 4; i++) {
            long id = random.nextInt(6);
            parts.set(id, random.nextInt(4) == 0 ? null : part(id, head.key()[0]));
            seen = 31 * seen + Arrays.hashCode(parts.get(random.nextInt(6)));
          }
          parts.retain(random.longs(5, 0, 6).sorted().toArray());
          return new Cell(head.key(), new byte[] {(byte) seen}, head.wake());
        };
    var store = new MemoryStore();
    try (var engine = new StateEngine(store, cache, 4 * MIB, 64 * MIB);
        KeyedState before = StateRig.open(engine, List.of());
        KeyedState after = StateRig.open(engine, List.of())) {
      for (byte key = 0; key < 100; key++) {
        before.put(new Cell(new byte[] {key}, new byte[] {8}, 7));
        LongStream.range(0, key % 3).forEach(id -> before.writePart(id, part(id, 0)));
      }
      var old = new SnapshotReader(store, StateRig.KEY_GROUPS, before.snapshot(1).get());
      List<Cell> expected = new ArrayList<>();
      old.forEach(cell -> expected.add(rewrite.apply(cell)));

      old.copyTo(after, rewrite);

      assertThat(new SnapshotReader(store, StateRig.KEY_GROUPS, after.snapshot(2).get()))
          .containsExactlyElementsOf(expected);
    }
  }

  /** The key is larger than the state's memory, and is never joined into one cell. */
  @Test
  void aKeysPartsAreRewrittenOneAtATime(@TempDir Path cache) throws Exception {
    var store = new MemoryStore();
    var rewrite =
        new CellRewrite() {
          @Override
          public Cell apply(Cell whole) {
            throw new AssertionError(
                "a key with " + whole.parts().size() + " parts was loaded whole");
          }

          @Override
          public Cell apply(Cell head, PartMap parts) {
            long[] even =
                LongStream.range(0, parts.isEmpty() ? 0 : PARTS / 2).map(i -> 2 * i).toArray();
            for (long id : even) {
              assertThat(parts.get(id)).isEqualTo(part(id, 0));
              parts.set(id, part(id, 1));
            }
            parts.retain(even);
            return new Cell(head.key(), new byte[] {9}, head.wake());
          }
        };
    try (var engine = new StateEngine(store, cache, 4 * MIB, 64 * MIB)) {
      List<Run> runs;
      try (KeyedState state = StateRig.open(engine, List.of())) {
        state.put(new Cell(SMALL, new byte[] {8}, 7));
        state.put(new Cell(LARGE, new byte[] {8}, 5));
        LongStream.range(0, PARTS).forEach(id -> state.writePart(id, part(id, 0)));
        runs = state.snapshot(1).get();
      }
      try (KeyedState state = StateRig.open(engine, List.of())) {
        new SnapshotReader(store, StateRig.KEY_GROUPS, runs).copyTo(state, rewrite);
        runs = state.snapshot(2).get();
      }

      List<Cell.Part> kept =
          LongStream.range(0, PARTS / 2)
              .mapToObj(i -> new Cell.Part(2 * i, part(2 * i, 1)))
              .toList();
      assertThat(new SnapshotReader(store, StateRig.KEY_GROUPS, runs))
          .containsExactlyInAnyOrder(
              new Cell(SMALL, new byte[] {9}, 7), new Cell(LARGE, new byte[] {9}, 5, kept));
    }
  }
}
