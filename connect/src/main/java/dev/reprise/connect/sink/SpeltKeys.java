package dev.reprise.connect.sink;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.formats.table.StagedRows;
import dev.reprise.store.Store;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Asks a table which of an epoch's keys are spellings of one row. It keeps no object for a key. */
final class SpeltKeys {
  private static final int ROWS_A_QUESTION = 10_000;
  private static final long BYTES_A_QUESTION = 4 << 20;

  private final Sink table;
  private final StagedRows staged;

  /** The hash of each key as it was written, in rising order, and of the row that it names. */
  private final long[] keys;

  private final long[] rows;
  private final BitSet asked = new BitSet();
  private final List<TableRow> question = new ArrayList<>();
  private final List<Integer> indexes = new ArrayList<>();
  private long questionBytes;

  private SpeltKeys(Sink table, StagedRows staged, long[] keys) {
    this.table = table;
    this.staged = staged;
    this.keys = keys;
    this.rows = keys.clone();
  }

  /** For each key whose row has other spellings in the epoch, its hash and that of the row. */
  static Map<Long, Long> in(StagedPositions epoch, Store store, Sink table, StagedRows staged)
      throws IOException {
    if (table.storedKeys(staged.schema(), List.of()) == null) {
      return Map.of();
    }
    LongStream.Builder all = LongStream.builder();
    epoch.forEach((_, _, entry) -> all.add(entry.key));
    var spelt = new SpeltKeys(table, staged, withoutRepeats(all.build().sorted().toArray()));
    // A deletion lacks the other columns, which a trigger may need.
    spelt.askAbout(epoch, store, false);
    spelt.askAbout(epoch, store, true);
    spelt.ask();
    return spelt.several();
  }

  private static long[] withoutRepeats(long[] sorted) {
    int count = 0;
    for (long key : sorted) {
      if (count == 0 || sorted[count - 1] != key) {
        sorted[count++] = key;
      }
    }
    return Arrays.copyOf(sorted, count);
  }

  private void askAbout(StagedPositions epoch, Store store, boolean deletions) throws IOException {
    Map<OutgoingPart, BitSet> lines = new HashMap<>();
    epoch.forEach((_, part, entry) -> {
      int index = Arrays.binarySearch(keys, entry.key);
      if (entry.deletes == deletions && !asked.get(index)) {
        asked.set(index);
        lines.computeIfAbsent(part, _ -> new BitSet()).set(entry.line);
      }
    });
    var buffer = new ByteWriter();
    for (var own : lines.entrySet()) {
      OutgoingPart part = own.getKey().only(ChosenLines.of(0, own.getValue()));
      part.pass(
          StagedOutput.read(store, part.object(), buffer),
          (id, message) -> {
            byte[] key = requireNonNull(message.key());
            question.add(staged.read(id, message));
            indexes.add(Arrays.binarySearch(keys, KeyPositions.hashOf(Bytes.of(key))));
            questionBytes += message.value() == null ? key.length : message.value().length;
            if (question.size() == ROWS_A_QUESTION || questionBytes >= BYTES_A_QUESTION) {
              ask();
            }
          });
    }
  }

  /** A key that the table can't hold is a spelling of no other. */
  private void ask() throws IOException {
    List<@Nullable String> answers =
        question.isEmpty() ? null : table.storedKeys(staged.schema(), List.copyOf(question));
    for (int i = 0; answers != null && i < answers.size(); i++) {
      String row = answers.get(i);
      if (row != null) {
        rows[indexes.get(i)] = ~KeyPositions.hashOf(Bytes.of(row.getBytes(UTF_8)));
      }
    }
    question.clear();
    indexes.clear();
    questionBytes = 0;
  }

  private Map<Long, Long> several() {
    long[] sorted = rows.clone();
    Arrays.sort(sorted);
    Map<Long, Long> found = new HashMap<>();
    for (int i = 0; i < keys.length; i++) {
      int at = Arrays.binarySearch(sorted, rows[i]);
      if ((at > 0 && sorted[at - 1] == rows[i])
          || (at + 1 < sorted.length && sorted[at + 1] == rows[i])) {
        found.put(keys[i], rows[i]);
      }
    }
    return found;
  }
}
