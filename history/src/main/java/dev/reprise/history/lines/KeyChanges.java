package dev.reprise.history.lines;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toSet;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.reprise.api.Message;
import dev.reprise.connect.sink.KeyContest;
import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.MessageLines;
import dev.reprise.history.lines.ChangedLines.Line;
import dev.reprise.history.lines.KeyTable.Row;
import dev.reprise.replay.Scratch;
import dev.reprise.store.manifest.Plan;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Compares each key's sequence of lines with production's, and ends the corrections of a key whose
 * sequence differs with its right last value.
 */
final class KeyChanges implements Closeable {
  private interface RowAction {
    void accept(OutputKey key, Row row, RouteIds route) throws IOException;
  }

  private record Routed(int route, KeyedLines.Line line) {}

  private interface LineAction {
    void accept(int turn, int route, KeyedLines.Line line);
  }

  /** One task's routes to one output in an epoch, and the number of the first. */
  private record Writer(int firstRoute, List<KeyedLines> routes) {
    /** Gives production's lines or the run's, in their order. */
    void forEach(boolean was, LineAction action) throws IOException {
      int[] turn = {0};
      KeyedLines.read(
          routes,
          (route, line) -> {
            if (was ? line.was() : line.is()) {
              action.accept(turn[0]++, firstRoute + route, line);
            }
          });
    }
  }

  private static final int LINES_AT_ONCE = 2048;

  private final KeyTable table;
  private final List<RouteIds> routes = new ArrayList<>();

  /** The keys that may differ, in the order that they were met. */
  private final Spool listed;

  private long listedKeys;

  /** Whether either side has a key that several tasks wrote in the epoch that is being added. */
  private boolean hasContests;

  private final KeySpaces spaces;
  private final SharedRows sharedRows;
  private final MetKeys metKeys;
  private final Set<KeySpace> differing = new HashSet<>();

  /** By output, the tables that get last values. */
  private final Map<String, String> correctedTables = new TreeMap<>();

  /** The tables from which production deleted a row that the corrections bring back. */
  private final Set<String> refilled = new TreeSet<>();

  /** Whether the run writes no line for some key that production wrote. */
  private boolean hasUnwrittenKeys;

  KeyChanges(Scratch scratch, KeySpaces spaces) {
    this.table = new KeyTable(scratch);
    this.spaces = spaces;
    this.sharedRows = new SharedRows(table);
    this.metKeys = new MetKeys(table, new Spool(scratch));
    this.listed = new Spool(scratch);
  }

  /** Takes the next epoch's routes. */
  void addEpoch(List<ChangedLines> all) throws IOException {
    int firstOfEpoch = routes.size();
    hasContests = false;
    var byWriter =
        all.stream()
            .filter(it -> !it.keyed.isEmpty())
            .collect(
                groupingBy(
                    it -> List.of(it.operator, it.task, it.ids.output()),
                    LinkedHashMap::new,
                    toList()));
    Map<String, List<Writer>> byOutput = new LinkedHashMap<>();
    for (List<ChangedLines> own : byWriter.values()) {
      int writer = routes.size();
      own.forEach(it -> routes.add(it.ids));
      List<KeyedLines> lines = own.stream().map(it -> it.keyed).toList();
      byOutput
          .computeIfAbsent(own.getFirst().output(), _ -> new ArrayList<>())
          .add(new Writer(writer, lines));
      List<Routed> batch = new ArrayList<>();
      KeyedLines.read(
          lines,
          (route, line) -> {
            batch.add(new Routed(writer + route, line));
            if (batch.size() == LINES_AT_ONCE
                || line.text().length() > KeyTable.MOST_INLINE_BYTES) {
              drain(batch, writer, firstOfEpoch);
            }
          });
      drain(batch, writer, firstOfEpoch);
    }
    for (List<Writer> writers : byOutput.values()) {
      if (writers.size() > 1 && hasContests) {
        settle(writers, true);
        settle(writers, false);
      }
    }
    for (ChangedLines route : all) {
      route.keyed.delete();
    }
  }

  /** Makes the winner of each key that several tasks wrote its last line, on one side. */
  private void settle(List<Writer> writers, boolean was) throws IOException {
    KeyContest contest =
        KeyContest.among(taker -> {
          for (Writer writer : writers) {
            writer.forEach(
                was,
                (turn, _, line) ->
                    taker.row(
                        writer.firstRoute, turn, line.key().low(), line.position(), line.timer()));
          }
        });
    for (Writer writer : writers) {
      if (contest.hasOvertakers(writer.firstRoute)) {
        writer.forEach(
            was,
            (turn, route, line) -> {
              if (contest.overtakes(writer.firstRoute, turn)) {
                makeLast(line, route, was);
              }
            });
      }
    }
  }

  private void makeLast(KeyedLines.Line line, int route, boolean was) {
    Row row = table.select(line.key());
    if (was) {
      row.wasLast = line.hash();
      table.put(row);
    } else {
      row.isLast = line.hash();
      setLast(row, route, line.number(), line.change(), line.text());
    }
  }

  private void drain(List<Routed> batch, int writer, int firstOfEpoch) throws IOException {
    table.expect(batch.stream().map(it -> it.line.key()).toList());
    for (Routed next : batch) {
      add(next.line, next.route, writer, firstOfEpoch);
    }
    batch.clear();
  }

  private void add(KeyedLines.Line line, int route, int writer, int firstOfEpoch)
      throws IOException {
    sharedRows.note(routes.get(route).space(), line.key(), line.text());
    Row row = table.select(line.key());
    if (row.route == Row.NONE) {
      metKeys.note(routes.get(route).space(), line.key(), line.text());
      row = table.select(line.key());
    }
    hasContests |= row.route >= firstOfEpoch && row.route < writer;
    if (line.was()) {
      row.was = Hashing.xxh3_64().hashLongLongToLong(row.was, line.hash());
      row.wasLast = line.hash();
      row.contested = row.wasWriter == writer ? row.contested : row.wasWriter >= firstOfEpoch;
      row.wasWriter = writer;
      hasContests |= row.contested;
    }
    if (line.is()) {
      row.is = Hashing.xxh3_64().hashLongLongToLong(row.is, line.hash());
      row.isLast = line.hash();
    }
    row.changed |= line.change() != KeyedLines.UNCHANGED;
    if (line.was() != line.is() && !row.listed) {
      row.listed = true;
      line.key().write(listed.out());
      listedKeys++;
    }
    if (line.is() || !row.hasValue) {
      row.hasValue = line.is();
      setLast(row, route, line.number(), line.change(), line.text());
    } else {
      table.put(row);
    }
  }

  private void setLast(Row row, int route, long number, int change, Bytes text) {
    row.route = route;
    row.number = number;
    row.change = change;
    row.cause = RecordedCauses.UNKNOWN;
    table.put(row, text);
  }

  /** Whether the key has the lines that it had, in the same order. */
  boolean isAsPublished(OutputKey key) {
    return !table.select(key).differs();
  }

  /** Finds the values that the keys which have no line left had before the range. */
  void findEarlierValues(EarlierLines earlier) throws IOException {
    Map<String, Long> lacking = new HashMap<>();
    forEachDiffering((_, row, route) -> {
      differing.add(route.space());
      if (!row.hasValue) {
        lacking.merge(route.table(), 1L, Long::sum);
      }
    });
    hasUnwrittenKeys = !lacking.isEmpty();
    Map<RouteIds, Integer> numbers = new HashMap<>();
    while (!lacking.isEmpty() && earlier.stepBack(lacking.keySet())) {
      int firstOfEpoch = routes.size();
      earlier.forEachLine((route, number, text) -> {
        OutputKey key = OutputKey.of(route.space(), text);
        if (key != null) {
          sharedRows.note(route.space(), key, text);
          metKeys.note(route.space(), key, text);
        }
        Row row = key == null ? null : table.select(key);
        if (row != null && row.listed && (!row.hasValue || row.route >= firstOfEpoch)) {
          if (!row.hasValue) {
            lacking.computeIfPresent(route.table(), (_, keys) -> keys == 1 ? null : keys - 1);
          }
          if (numbers.putIfAbsent(route, routes.size()) == null) {
            routes.add(route);
          }
          row.hasValue = true;
          setLast(row, requireNonNull(numbers.get(route)), number, KeyedLines.UNCHANGED, text);
        }
      });
    }
    if (hasUnwrittenKeys || differing.stream().anyMatch(KeySpace::sharesRows)) {
      markUnknown(earlier);
    }
  }

  /** Where others write too, a key that the pipeline left without a value may have had theirs. */
  private void markUnknown(EarlierLines earlier) throws IOException {
    Set<KeySpace> own = differing.stream().filter(spaces::startedEmpty).collect(toSet());
    forEachDiffering((key, row, route) -> {
      boolean hadNone =
          !row.isWritten() && (!row.hasValue || OutputKey.isDeletion(table.text(row)));
      if ((hadNone && !own.contains(route.space()))
          || (!row.hasValue && !earlier.hasGivenAll(route.table()))
          || sharedRows.haveMet(route.space(), key)) {
        Row marked = table.select(key);
        marked.unknown = true;
        table.put(marked);
      }
    });
  }

  /** Writes a change, but leaves a key's last line to {@link #writeLastValues}. */
  void write(RouteIds route, @Nullable Line was, @Nullable Line is, CorrectionWriter out)
      throws IOException {
    if (was != null) {
      Row row = rowOf(route, was);
      out.withdraw(route.output(), was, markOf(route, was, row));
      if (row != null
          && row.hasValue
          && !row.unknown
          && OutputKey.isDeletion(requireNonNull(was.text()))
          && !OutputKey.isDeletion(table.text(row))) {
        refilled.add(route.table());
      }
    }
    if (is != null) {
      Row row = rowOf(route, is);
      if (row != null && !row.unknown && is.id().equals(idOfLast(row))) {
        row.replaces = was != null;
        row.cause = is.cause();
        table.put(row);
      } else {
        out.add(
            route.output(),
            is,
            was == null ? null : was.id(),
            row != null && !row.unknown
                ? CorrectionWriter.Mark.SUPERSEDED
                : markOf(route, is, row));
      }
    }
  }

  private static CorrectionWriter.@Nullable Mark markOf(
      RouteIds route, Line line, @Nullable Row row) {
    if (row != null) {
      return row.unknown ? CorrectionWriter.Mark.LAST_VALUE_UNKNOWN : null;
    }
    return route.space().form() == KeySpace.Form.APPENDED
            && OutputKey.bytesOf(requireNonNull(line.text())) != null
        ? CorrectionWriter.Mark.APPENDED
        : null;
  }

  private @Nullable Row rowOf(RouteIds route, Line line) {
    OutputKey key = OutputKey.of(route.space(), requireNonNull(line.text()));
    return key == null ? null : table.select(key);
  }

  private String idOfLast(Row row) {
    RouteIds route = routes.get(row.route);
    return row.change == KeyedLines.UNCHANGED
        ? route.published() + row.number
        : route.added() + row.change;
  }

  /**
   * The keys that the run writes come after those that it doesn't. The code may have renamed an
   * output, whose place is not yet known, and the old name's tombstones must not undo its values.
   */
  void writeLastValues(CorrectionWriter out) throws IOException {
    for (boolean written : hasUnwrittenKeys ? List.of(false, true) : List.of(true)) {
      forEachDiffering((_, row, route) -> {
        if (row.isWritten() == written && !row.unknown) {
          writeLastValue(row, route, out);
        }
      });
    }
  }

  /** A last line that was published is withdrawn and added, so the count of lines stays right. */
  private void writeLastValue(Row row, RouteIds route, CorrectionWriter out) throws IOException {
    if (route.space().form() == KeySpace.Form.COLUMNS) {
      correctedTables.put(route.output(), route.table());
    }
    String published = route.published() + row.number;
    Bytes text = table.text(row);
    if (row.hasValue && !row.replaces && row.cause != RecordedCauses.UNKNOWN) {
      String event = requireNonNull(route.causes()).idOf(row.cause);
      out.addFrom(event, route.output(), new Line(idOfLast(row), text));
    } else if (row.hasValue && row.change != KeyedLines.UNCHANGED) {
      out.add(route.output(), new Line(idOfLast(row), text), row.replaces ? published : null);
    } else if (row.hasValue) {
      out.withdraw(route.output(), new Line(published, text), null);
      out.add(route.output(), new Line(published + "c", text), published, markOfRepeat(row, text));
    } else {
      out.add(
          route.output(),
          new Line(published + "c", tombstone(text)),
          null,
          CorrectionWriter.Mark.UNDOES);
    }
  }

  private static CorrectionWriter.@Nullable Mark markOfRepeat(Row row, Bytes text) {
    if (row.isWritten()) {
      return row.wasLast == row.isLast && !row.contested ? CorrectionWriter.Mark.UNCHANGED : null;
    }
    return OutputKey.isDeletion(text) ? CorrectionWriter.Mark.UNDOES : null;
  }

  private static Bytes tombstone(Bytes line) {
    byte[] key = requireNonNull(OutputKey.bytesOf(line)).toArray();
    var out = new ByteWriter();
    MessageLines.write(
        MessageLines.NO_OFFSET, new Message(key, null, List.of(), Message.NO_TIMESTAMP), out);
    return Bytes.of(out);
  }

  void writeKeys(Path file) throws IOException {
    if (!correctedTables.isEmpty()) {
      metKeys.write(correctedTables, file);
    }
  }

  /** No key counts as unknown unless corrections were written. */
  List<LineChanges.Keys> sum() throws IOException {
    Map<String, LineChanges.Keys> sums = new TreeMap<>();
    forEachDiffering((_, row, route) ->
        sums.merge(
            route.table(),
            new LineChanges.Keys(
                route.table(), 1, row.wasLast == row.isLast ? 0 : 1, row.unknown ? 1 : 0),
            LineChanges.Keys::plus));
    return List.copyOf(sums.values());
  }

  /**
   * What the written corrections can't put right in columns. {@code ran} has production's plans.
   */
  List<String> uncorrected(List<Plan> ran) {
    Set<String> found = new TreeSet<>();
    for (KeySpace space : differing) {
      Set<String> columns = spaces.abandonedColumns(space, ran);
      if (!columns.isEmpty()) {
        found.add(
            "this code does not write %s of %s, so what production wrote there stays"
                .formatted(String.join(" or ", columns), space.table()));
      }
    }
    refilled.stream()
        .filter(spaces::hasOtherColumns)
        .forEach(it ->
            found.add(
                "production deleted rows of %s that this code keeps. The corrections withdraw those deletions, but bring back only the columns that the pipeline writes"
                    .formatted(it)));
    return List.copyOf(found);
  }

  private void forEachDiffering(RowAction action) throws IOException {
    listed.close();
    try (var in = listed.open()) {
      for (long i = 0; i < listedKeys; i++) {
        OutputKey key = OutputKey.read(in);
        Row row = table.select(key);
        if (row.differs()) {
          action.accept(key, row, routes.get(row.route));
        }
      }
    }
  }

  @Override
  public void close() throws IOException {
    try (table;
        metKeys) {
      listed.close();
    }
  }
}
