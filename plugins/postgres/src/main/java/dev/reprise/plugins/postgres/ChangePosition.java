package dev.reprise.plugins.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.connect.Source;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far a table's rows and changes have been read.
 *
 * <p>The rows are read in order of their key. A reader that starts again can't have the snapshot
 * that it had, so it reads on in a new one. The log is then read from before the first of them, and
 * a change counts unless the snapshot in which its key was read had it already.
 *
 * @param copying whether rows are still being read
 * @param lsn the place in the log before which every transaction has been read
 * @param skip how many changes of the next transaction have been read
 * @param horizon no snapshot has a transaction that commits beyond this place
 * @param stretches in order of key. They are dropped at the horizon
 * @param last follows every row and change that was read
 */
record ChangePosition(
    boolean copying,
    long lsn,
    long skip,
    long horizon,
    List<Stretch> stretches,
    TableVersion table,
    Landmark last) {
  static ChangePosition first(boolean copying, long lsn, TableVersion table) {
    return new ChangePosition(copying, lsn, 0, 0, List.of(), table, Landmark.NONE);
  }

  /**
   * The keys that were read in one snapshot.
   *
   * @param snapshot as {@code pg_current_snapshot} gives it
   * @param lastKey where it ends. The last stretch of a table that has been read has no end
   */
  record Stretch(String snapshot, List<String> lastKey) {
    /** Whether the snapshot has a committed transaction. The log gives only 32 bits of its id. */
    boolean has(int transaction) {
      String[] parts = snapshot.split("[:,]", -1);
      return transaction - (int) Long.parseLong(parts[1]) < 0
          && Arrays.stream(parts)
              .skip(2)
              .noneMatch(
                  running -> !running.isEmpty() && (int) Long.parseLong(running) == transaction);
    }
  }

  static ChangePosition of(Source.Cursor cursor) {
    if (cursor.note().isEmpty()) {
      return first(true, 0, TableVersion.NONE);
    }
    String[] parts = cursor.note().split(" ", -1);
    List<Stretch> stretches =
        Arrays.stream(parts)
            .skip(6)
            .map(it -> it.split("/", -1))
            .map(it ->
                new Stretch(
                    it[0],
                    Arrays.stream(it).skip(1).map(key -> URLDecoder.decode(key, UTF_8)).toList()))
            .toList();
    return new ChangePosition(
        parts[0].equals("rows"),
        cursor.offset(),
        Long.parseLong(parts[1]),
        Long.parseLong(parts[2]),
        stretches,
        TableVersion.parse(parts[3]),
        new Landmark(Long.parseLong(parts[4]), Long.parseLong(parts[5])));
  }

  Source.Cursor cursor() {
    var note = new StringBuilder((copying ? "rows " : "log ") + skip + " " + horizon);
    note.append(" " + table.text() + " " + last.lsn() + " " + last.stamp());
    for (Stretch stretch : stretches) {
      note.append(' ').append(stretch.snapshot);
      stretch.lastKey.forEach(key -> note.append('/').append(URLEncoder.encode(key, UTF_8)));
    }
    return new Source.Cursor(lsn, note.toString());
  }

  boolean isStart() {
    return lsn == 0;
  }

  /** After one more stretch, which has no last key if it reached the table's end. */
  ChangePosition afterRows(Stretch next, Landmark afterSnapshot) {
    var all = Stream.concat(stretches.stream(), Stream.of(next)).toList();
    return new ChangePosition(
        !next.lastKey.isEmpty(), lsn, 0, afterSnapshot.lsn(), all, table, afterSnapshot);
  }

  ChangePosition afterChanges(long count, Landmark transaction) {
    return new ChangePosition(
        false, lsn, count, horizon, stretches, table, last.orLater(transaction));
  }

  ChangePosition with(TableVersion version) {
    return new ChangePosition(copying, lsn, skip, horizon, stretches, version, last);
  }

  /** Between two transactions. */
  ChangePosition at(long later) {
    return later > horizon
        ? new ChangePosition(false, later, 0, 0, List.of(), table, last)
        : new ChangePosition(false, later, 0, horizon, stretches, table, last);
  }
}
