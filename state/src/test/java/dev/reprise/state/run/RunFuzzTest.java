package dev.reprise.state.run;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.LittleEndian;
import dev.reprise.data.bytes.Malformed;
import dev.reprise.fixtures.Fuzz;
import dev.reprise.state.Cell;
import dev.reprise.state.CellsAsRun;
import dev.reprise.state.SnapshotReader;
import dev.reprise.state.StoredTimers;
import dev.reprise.store.Checked;
import dev.reprise.store.Damaged;
import dev.reprise.store.MemoryStore;
import dev.reprise.store.StoredObject;
import dev.reprise.store.manifest.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class RunFuzzTest {
  private static final int KEY_GROUPS = 8;

  /** A block's content, without its checksum. One in a summary has its original's checksum. */
  private record Block(int from, int length, long original) {}

  @Test
  void aDamagedBlockWithAValidChecksumIsReadOrRefused() throws IOException {
    List<Cell> cells = cells(0);
    byte[] sound = CellsAsRun.encode(KEY_GROUPS, cells);
    assertThat(directory(sound).summaryBytes()).isZero();
    fuzz(sound, blocks(sound, 0), cells, 1);
  }

  @Test
  void soIsOneOfARunWithASummary() throws IOException {
    List<Cell> cells = cells(3000);
    byte[] sound = CellsAsRun.encode(KEY_GROUPS, cells);
    RunDirectory directory = directory(sound);
    assertThat(directory.summaryBytes()).isPositive();
    List<Block> blocks = new ArrayList<>();
    int copy = (int) directory.summaryStart();
    for (int partition = 0; partition < directory.partitions(); partition++) {
      int start = (int) directory.indexStart(partition);
      int length = (int) directory.end(partition) - start - RunFormat.CHECK_BYTES;
      blocks.add(new Block(start, length, start));
      blocks.add(new Block(copy, length, start));
      copy += length + RunFormat.CHECK_BYTES;
    }
    blocks.addAll(blocks(sound, copy));
    fuzz(sound, blocks, cells, 8); // A summary is read only when a second index is missed.
  }

  private static List<Cell> cells(int leastBytes) {
    List<Cell> cells = new ArrayList<>();
    for (int i = 0; i < 100; i++) {
      var parts = i % 4 == 0 ? List.of(new Cell.Part(i, new byte[9])) : List.<Cell.Part>of();
      cells.add(new Cell(("key " + i).getBytes(UTF_8), new byte[leastBytes + i % 30], i, parts));
    }
    return cells;
  }

  private static void fuzz(byte[] sound, List<Block> blocks, List<Cell> cells, int keys) {
    Fuzz.run(
        1000,
        fuzz -> {
          Block block = fuzz.oneOf(blocks);
          int end = block.from + block.length;
          byte[] damaged = fuzz.damage(Arrays.copyOfRange(sound, block.from, end));
          byte[] run = sound.clone();
          System.arraycopy(Arrays.copyOf(damaged, block.length), 0, run, block.from, block.length);
          int check = RunFormat.check(run, block.from, block.length, block.original);
          LittleEndian.putInt(run, end, check);
          readOrRefuse(run, Stream.generate(() -> fuzz.oneOf(cells).key()).limit(keys).toList());
        });
  }

  private static RunDirectory directory(byte[] run) throws IOException {
    var store = new MemoryStore();
    return RunDirectory.read(RunSource.of(store, put(store, run)), run.length, KEY_GROUPS);
  }

  private static StoredObject put(MemoryStore store, byte[] run) throws IOException {
    store.put("run", ByteBuffer.wrap(run));
    return Checked.describe("run", ByteBuffer.wrap(run));
  }

  private static void readOrRefuse(byte[] run, List<byte[]> keys) throws IOException {
    var store = new MemoryStore();
    var whole = new Run(put(store, run), 0, KEY_GROUPS - 1);
    var reader = new SnapshotReader(store, KEY_GROUPS, List.of(whole));
    try {
      for (byte[] key : keys) {
        Cell cell = reader.get(key);
        assertThat(cell == null || Arrays.equals(cell.key(), key)).isTrue();
      }
      reader.forEach(_ -> {});
      StoredTimers.due(store, KEY_GROUPS, List.of(whole), Long.MAX_VALUE);
    } catch (Damaged | Malformed refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
    } catch (UncheckedIOException refusal) {
      assertThat(refusal).hasCauseInstanceOf(Damaged.class);
    }
  }

  /** Each block ends where its checksum is. */
  private static List<Block> blocks(byte[] run, int first) {
    List<Block> blocks = new ArrayList<>();
    for (int from = first, end = first + 1; from < run.length; end++) {
      if (LittleEndian.getInt(run, end) == RunFormat.check(run, from, end - from, from)) {
        blocks.add(new Block(from, end - from, from));
        from = end + RunFormat.CHECK_BYTES;
        end = from;
      }
    }
    return blocks;
  }
}
