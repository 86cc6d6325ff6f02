package dev.reprise.plugins.postgres;

import dev.reprise.api.connect.Sink;
import dev.reprise.api.connect.TableRow;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Puts an epoch's rows in an order in which they can be loaded bit by bit, and one task's row still
 * outlives another's deletion of its old spelling.
 */
final class RespeltEpoch {
  private final List<Sink.Part> parts;
  private final KeySpellings spellings;

  /** Of the keys with several spellings, a deletion of each spelling that has any. */
  private final Map<@Nullable String, Map<@Nullable String, TableRow>> deletions = new HashMap<>();

  /** By id, the rows that follow all others. */
  private final Map<String, TableRow> survivors = new LinkedHashMap<>();

  RespeltEpoch(List<Sink.Part> parts, KeySpellings spellings) throws IOException {
    this.parts = parts;
    this.spellings = spellings;
    var origins = new RowOrigins();
    Map<@Nullable String, SequencedMap<Integer, TableRow>> lastOfTasks = new LinkedHashMap<>();
    for (Sink.Part part : parts) {
      part.readRows(spelt -> {
        int epoch = origins.epoch();
        origins.next(spelt.id());
        if (origins.epoch() != epoch) {
          lastOfTasks.clear();
        }
        if (spellings.areSeveral(spelt)) {
          TableRow row = spellings.usual(spelt);
          lastOfTasks
              .computeIfAbsent(row.key(), _ -> new LinkedHashMap<>())
              .put(origins.task(), row);
          if (RowSieve.deletes(row)) {
            deletions.computeIfAbsent(row.key(), _ -> new HashMap<>()).put(spelt.key(), row);
          }
        }
      });
    }
    for (SequencedMap<Integer, TableRow> last : lastOfTasks.values()) {
      if (RowSieve.deletes(last.sequencedValues().getLast())) {
        last.sequencedValues().reversed().stream()
            .filter(it -> !RowSieve.deletes(it))
            .findFirst()
            .ifPresent(it -> survivors.put(it.id(), it));
      }
    }
  }

  /** Gives each row with the usual spelling as its key. */
  void read(TableRow.Receiver receiver) throws IOException {
    for (Sink.Part part : parts) {
      part.readRows(row -> {
        if (!survivors.containsKey(row.id())) {
          receiver.accept(spellings.usual(row));
        }
      });
    }
    for (TableRow row : survivors.values()) {
      receiver.accept(row);
    }
  }

  /** Puts before some of those rows the deletions by which the loader knows to respell them. */
  List<TableRow> afterOldSpellings(List<TableRow> rows) {
    Stream<TableRow> old =
        rows.stream()
            .filter(it -> !RowSieve.deletes(it))
            .flatMap(it -> deletions.getOrDefault(it.key(), Map.of()).values().stream());
    return Stream.concat(old, rows.stream()).toList();
  }
}
