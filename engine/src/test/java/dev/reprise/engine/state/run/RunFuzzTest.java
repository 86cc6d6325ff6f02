package dev.reprise.engine.state.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.engine.bytes.LittleEndian;
import dev.reprise.engine.bytes.Malformed;
import dev.reprise.engine.state.Cell;
import dev.reprise.engine.state.CellsAsRun;
import dev.reprise.engine.state.SnapshotReader;
import dev.reprise.engine.state.StoredTimers;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.manifest.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class RunFuzzTest {
  private static final int KEY_GROUPS = 8;

  /** A block's content, without its checksum. */
  private record Block(int from, int length) {}

  @Test
  void aDamagedBlockWithAValidChecksumIsReadOrRefused() {
    List<Cell> cells = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      var parts = i % 4 == 0 ? List.of(new Cell.Part(i, new byte[9])) : List.<Cell.Part>of();
      cells.add(new Cell(("key " + i).getBytes(UTF_8), new byte[i % 30], i, parts));
    }
    byte[] sound = CellsAsRun.encode(KEY_GROUPS, cells);
    List<Block> blocks = blocks(sound);
    Fuzz.run(
        1000,
        fuzz -> {
          Block block = fuzz.oneOf(blocks);
          int end = block.from + block.length;
          byte[] damaged = fuzz.damage(Arrays.copyOfRange(sound, block.from, end));
          byte[] run = sound.clone();
          System.arraycopy(Arrays.copyOf(damaged, block.length), 0, run, block.from, block.length);
          LittleEndian.putInt(run, end, RunFormat.check(run, block.from, block.length, block.from));
          readOrRefuse(run, fuzz.oneOf(cells).key());
        });
  }

  private static void readOrRefuse(byte[] run, byte[] key) throws IOException {
    var store = new MemoryStore();
    store.put("run", ByteBuffer.wrap(run));
    var whole = new Run(Checked.describe("run", ByteBuffer.wrap(run)), 0, KEY_GROUPS - 1);
    var reader = new SnapshotReader(store, KEY_GROUPS, List.of(whole));
    try {
      Cell cell = reader.get(key);
      assertThat(cell == null || Arrays.equals(cell.key(), key)).isTrue();
      reader.forEach(_ -> {});
      StoredTimers.due(store, KEY_GROUPS, List.of(whole), Long.MAX_VALUE);
    } catch (Damaged | Malformed refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
    } catch (UncheckedIOException refusal) {
      assertThat(refusal).hasCauseInstanceOf(Damaged.class);
    }
  }

  /** Each block ends where its checksum is. */
  private static List<Block> blocks(byte[] run) {
    List<Block> blocks = new ArrayList<>();
    for (int from = 0, end = 1; from < run.length; end++) {
      if (LittleEndian.getInt(run, end) == RunFormat.check(run, from, end - from, from)) {
        blocks.add(new Block(from, end - from));
        from = end + RunFormat.CHECK_BYTES;
        end = from;
      }
    }
    return blocks;
  }
}
