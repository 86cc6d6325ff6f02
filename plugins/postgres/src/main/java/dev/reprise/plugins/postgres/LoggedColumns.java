package dev.reprise.plugins.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/**
 * Finds the columns that a pipeline reads in changes that may be older than a migration. Those have
 * each column's name at the time, and leave out any that was generated, dropped or not yet added.
 */
final class LoggedColumns {
  /**
   * The places of the column that had a name, and of the one that has it now.
   *
   * @param dropped whether the former is gone, so that the other may be a copy that was yet to be
   *     filled
   */
  private record Namesakes(int former, int present, boolean dropped) {}

  private final Connection connection;
  private final List<String> inLog;
  private final List<Long> types;
  private final List<String> expected;
  private final Map<Integer, String> found = new HashMap<>();
  private final List<Namesakes> doubts = new ArrayList<>();
  private @Nullable String lost;
  private @Nullable String generated;

  /** {@code version} is what the input knows of the table's past. */
  LoggedColumns(
      List<String> inLog,
      List<Long> types,
      List<String> expected,
      TableVersion version,
      PostgresTable table,
      Connection connection)
      throws SQLException {
    this.connection = connection;
    this.inLog = inLog;
    this.types = types;
    this.expected = expected;
    TableVersion.Traits traits = version.traits();
    List<String> wereGenerated = traits == null ? List.of() : traits.generated();
    List<String> all = ExpectedColumns.logged(table);
    List<String> places =
        Sql.texts(
            connection,
            "SELECT CASE WHEN attisdropped THEN '' ELSE attname END FROM pg_attribute WHERE"
                + " attrelid = ?::oid AND attnum > 0 AND attgenerated = '' ORDER BY attnum",
            table.oid());
    boolean noneIsLeftOut =
        places.size() == inLog.size()
            && places.stream().filter(it -> !it.isEmpty()).toList().equals(all);
    List<String> madePlain =
        Sql.texts(
            connection,
            "SELECT attname FROM pg_attribute WHERE attrelid = ?::oid AND attnum = ANY (?::int[])",
            table.oid(),
            "{" + String.join(",", wereGenerated) + "}");
    List<String> logged =
        places.stream().filter(it -> inLog.contains(it) || !madePlain.contains(it)).toList();
    List<String> known = knownPlaces(version.excuse(), table);
    for (String column : expected) {
      if (noneIsLeftOut) {
        findByPlace(column, places);
      } else if (inLog.contains(column)) {
        findByName(column, logged, known);
      } else {
        findNew(column, all, places);
      }
      if (madePlain.contains(column) && !found.containsValue(column)) {
        generated = column;
      }
    }
  }

  /**
   * The present names of the change's first columns, if those are the ones that the table had
   * before its last excused migration. One that has been dropped since has an empty name.
   */
  private List<String> knownPlaces(@Nullable Excuse excuse, PostgresTable table)
      throws SQLException {
    if (excuse == null || excuse.numbers().isEmpty() || excuse.numbers().size() > inLog.size()) {
      return List.of();
    }
    var identities = new StringJoiner(",");
    for (int i = 0; i < excuse.numbers().size(); i++) {
      identities.add(excuse.numbers().get(i) + " " + inLog.get(i) + " " + types.get(i));
    }
    List<String> names =
        Sql.texts(
            connection,
            """
            SELECT CASE WHEN attisdropped THEN '' ELSE attname END FROM pg_attribute
            WHERE attrelid = ?::oid AND md5(?) = ? AND (attnum = ANY (?::int[]) OR attnum > ?::int AND attgenerated = '')
            ORDER BY attnum\
            """,
            table.oid(),
            identities.toString(),
            excuse.identities(),
            "{" + String.join(",", excuse.numbers()) + "}",
            excuse.numbers().getLast());
    int sure = Math.min(names.size(), excuse.numbers().size());
    while (sure < Math.min(names.size(), inLog.size()) && !names.get(sure).isEmpty()) {
      sure++;
    }
    return names.subList(0, sure);
  }

  /**
   * Beyond those that are {@code known}, places are sure up to the first dropped column, which the
   * change may or may not have.
   */
  private void findByName(String column, List<String> places, List<String> known) {
    int former = inLog.indexOf(column);
    int present =
        known.contains(column)
            ? known.indexOf(column)
            : places.stream()
                .takeWhile(it -> !it.isEmpty())
                .limit(inLog.size())
                .toList()
                .indexOf(column);
    boolean dropped = former < known.size() && known.get(former).isEmpty();
    takeFormer(new Namesakes(former, present < 0 ? former : present, dropped));
    if (present < 0 && hasChangedHands(column, places, known)) {
      // Any later column whose own name has gone may be the one that took it.
      for (int later = Math.max(known.size(), former + 1); later < inLog.size(); later++) {
        if (!places.contains(inLog.get(later))) {
          doubts.add(new Namesakes(former, later, true));
        }
      }
    }
  }

  /** Columns keep their order, so a change never has more after one than the table has had. */
  private boolean hasChangedHands(String column, List<String> places, List<String> known) {
    int former = inLog.indexOf(column);
    return former < known.size() || inLog.size() - former > places.size() - places.indexOf(column);
  }

  private void takeFormer(Namesakes both) {
    take(both.former, inLog.get(both.former));
    if (both.former != both.present) {
      doubts.add(both);
    }
  }

  /**
   * A pipeline that reads a name which has changed hands may be written for either column, unless
   * it reads both.
   */
  private void findByPlace(String column, List<String> places) {
    int former = inLog.indexOf(column);
    int present = places.indexOf(column);
    if (former < 0 || expected.contains(places.get(former))) {
      take(present, column);
      return;
    }
    takeFormer(new Namesakes(former, present, places.get(former).isEmpty()));
  }

  /** It was renamed, added, or made plain. Only the last, or a drop, moves the later columns. */
  private void findNew(String column, List<String> all, List<String> places) {
    int place = all.indexOf(column);
    if (places.stream().limit(place + 1).anyMatch(String::isEmpty)) {
      if (!all.subList(0, place).containsAll(inLog)) {
        lost = column;
      }
    } else if (place < inLog.size()) {
      if (all.contains(inLog.get(place))) {
        lost = column;
      } else {
        take(place, column);
      }
    }
  }

  private void take(int place, String column) {
    if (found.putIfAbsent(place, column) != null) {
      lost = column;
    }
  }

  /** The names under which the pipeline gets the values. */
  List<String> names() {
    List<String> names = new ArrayList<>(inLog);
    names.replaceAll(it -> expected.contains(it) ? "former " + it : it);
    found.forEach(names::set);
    return names;
  }

  /** Throws unless the expected columns' values in this row are known. */
  void check(@Nullable List<@Nullable String> row) throws SQLException {
    if (lost != null) {
      throw new IllegalArgumentException(
          "the next changes have the columns %s, and nothing shows whether one of those is '%s'. Read them with a version that does not use it, or rename it back"
              .formatted(inLog, lost));
    }
    if (generated != null) {
      throw new IllegalArgumentException(
          "the next changes are from when '%s' was generated, so the log lacks its values. Read them with a version that does not use it"
              .formatted(generated));
    }
    for (Namesakes doubt : doubts) {
      if (row != null && differ(doubt, row)) {
        throw new IllegalArgumentException(
            "the next change is from before '%s' took the name of '%s', and nothing shows which of the two the pipeline means. Give the columns their old names until it has caught up"
                .formatted(inLog.get(doubt.present), inLog.get(doubt.former)));
      }
    }
  }

  /** Two values agree if each becomes the other in that one's type, as 20 and 20.00 do. */
  private boolean differ(Namesakes both, List<@Nullable String> row) throws SQLException {
    String former = row.get(both.former);
    String present = row.get(both.present);
    if (former == null || present == null) {
      return present != null || (former != null && !both.dropped);
    } else if (former.equals(present)) {
      return false;
    }
    try {
      List<String> names =
          Sql.texts(
              connection,
              "SELECT format_type(id, -1) FROM unnest(ARRAY[?, ?]::oid[]) id",
              types.get(both.former),
              types.get(both.present));
      return Sql.texts(
              connection,
              "SELECT 1 FROM (SELECT ?::text::%s, ?::text::%s) pair (a, b) WHERE a::%2$s = b AND b::%1$s = a"
                  .formatted(names.get(0), names.get(1)),
              former,
              present)
          .isEmpty();
    } catch (SQLException e) {
      if (Sql.errorClass(e).matches("22|23|42")) {
        return true; // One does not fit the other's type, or there is no such cast.
      }
      throw e;
    }
  }
}
