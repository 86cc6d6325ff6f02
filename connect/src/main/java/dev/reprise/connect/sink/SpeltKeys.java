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
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Asks a table which of an epoch's keys are spellings of one row. Its memory is bounded: if the
 * keys don't fit, it goes through them again for each range of hashes.
 */
final class SpeltKeys {
  private static final int ROWS_A_QUESTION = 10_000;
  private static final long BYTES_A_QUESTION = 4 << 20;

  /** Two hashes, with room to gather and sort them. */
  private static final int BYTES_A_KEY = 40;

  /** The hash of each key as it was written, and of the row that it names, alike at each call. */
  interface Names {
    void giveTo(Taker taker) throws IOException;
  }

  interface Taker {
    void take(long key, long row);
  }

  private final Store store;
  private final Sink table;
  private final StagedRows staged;

  /** For each part, the lines that are asked about. Each key has one. */
  private final Map<OutgoingPart, BitSet> lines = new HashMap<>();

  private final List<TableRow> question = new ArrayList<>();
  private final List<Long> keys = new ArrayList<>();
  private long questionBytes;

  private SpeltKeys(Store store, Sink table, StagedRows staged) {
    this.store = store;
    this.table = table;
    this.staged = staged;
  }

  static SpeltRows in(StagedPositions epoch, Store store, Sink table, StagedRows staged)
      throws IOException {
    if (table.storedKeys(staged.schema(), List.of()) == null) {
      return SpeltRows.NONE;
    }
    long[] entries = {0};
    epoch.forEach((_, _, _) -> entries[0]++);
    long ranges = 1 + entries[0] * BYTES_A_KEY / (Runtime.getRuntime().maxMemory() / 8);
    var spelt = new SpeltKeys(store, table, staged);
    for (long range = 0; range < ranges; range++) {
      spelt.chooseLines(epoch, inRange(range, ranges));
    }
    return sharingARow(spelt::askAboutAll, ranges);
  }

  private static LongPredicate inRange(long range, long ranges) {
    return hash -> Math.floorMod(hash, ranges) == range;
  }

  private void chooseLines(StagedPositions epoch, LongPredicate wanted) throws IOException {
    LongStream.Builder all = LongStream.builder();
    epoch.forEach((_, _, entry) -> {
      if (wanted.test(entry.key)) {
        all.add(entry.key);
      }
    });
    long[] sorted = all.build().toArray();
    Arrays.sort(sorted);
    var chosen = new BitSet();
    // A deletion lacks the other columns, which a table may need.
    for (boolean deletions : List.of(false, true)) {
      epoch.forEach((_, part, entry) -> {
        if (entry.deletes == deletions && wanted.test(entry.key)) {
          int index = Arrays.binarySearch(sorted, entry.key);
          if (!chosen.get(index)) {
            chosen.set(index);
            lines.computeIfAbsent(part, _ -> new BitSet()).set(entry.line);
          }
        }
      });
    }
  }

  private void askAboutAll(Taker taker) throws IOException {
    var buffer = new ByteWriter();
    for (var own : lines.entrySet()) {
      OutgoingPart part = own.getKey().only(ChosenLines.of(0, own.getValue()));
      part.pass(
          StagedOutput.read(store, part.object(), buffer),
          (id, message) -> {
            byte[] key = requireNonNull(message.key());
            question.add(staged.read(id, message));
            keys.add(KeyPositions.hashOf(Bytes.of(key)));
            questionBytes += message.value() == null ? key.length : message.value().length;
            if (question.size() == ROWS_A_QUESTION || questionBytes >= BYTES_A_QUESTION) {
              ask(taker);
            }
          });
    }
    ask(taker);
  }

  /** A key that the table can't hold is a spelling of no other. */
  private void ask(Taker taker) throws IOException {
    List<@Nullable String> answers =
        question.isEmpty() ? null : table.storedKeys(staged.schema(), List.copyOf(question));
    for (int i = 0; answers != null && i < answers.size(); i++) {
      String row = answers.get(i);
      if (row != null) {
        taker.take(keys.get(i), ~KeyPositions.hashOf(Bytes.of(row.getBytes(UTF_8))));
      }
    }
    question.clear();
    keys.clear();
    questionBytes = 0;
  }

  static SpeltRows sharingARow(Names names, long ranges) throws IOException {
    LongStream.Builder keys = LongStream.builder();
    IntStream.Builder numbers = IntStream.builder();
    int count = 0;
    for (long range = 0; range < ranges; range++) {
      LongPredicate wanted = inRange(range, ranges);
      LongStream.Builder gathered = LongStream.builder();
      names.giveTo((key, row) -> {
        if (wanted.test(row)) {
          gathered.add(key).add(row);
        }
      });
      long[] pairs = gathered.build().toArray();
      long[] rows = new long[pairs.length / 2];
      Arrays.setAll(rows, i -> pairs[2 * i + 1]);
      Arrays.sort(rows);
      long[] shared =
          IntStream.range(1, rows.length)
              .filter(i -> rows[i - 1] == rows[i] && (i == 1 || rows[i - 2] != rows[i]))
              .mapToLong(i -> rows[i])
              .toArray();
      for (int i = 0; i < pairs.length; i += 2) {
        int at = Arrays.binarySearch(shared, pairs[i + 1]);
        if (at >= 0) {
          keys.add(pairs[i]);
          numbers.add(count + at);
        }
      }
      count += shared.length;
    }
    return new SpeltRows(keys.build().toArray(), numbers.build().toArray(), count);
  }
}
