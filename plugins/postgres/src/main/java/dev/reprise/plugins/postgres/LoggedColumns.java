package dev.reprise.plugins.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
  private record Namesakes(int former, int present, boolean dropped) {
    boolean differIn(List<@Nullable String> row) {
      return !Objects.equals(row.get(former), row.get(present))
          && !(dropped && row.get(present) == null);
    }
  }

  private final List<String> inLog;
  private final List<Integer> modifiers;
  private final List<String> expected;
  private final Map<Integer, String> found = new HashMap<>();
  private final List<Namesakes> doubts = new ArrayList<>();
  private @Nullable String lost;
  private @Nullable String generated;

  /**
   * {@code modifiers} are the types' lengths and digits. {@code wereGenerated} are the numbers of
   * the columns that are known to have been so.
   */
  LoggedColumns(
      List<String> inLog,
      List<Long> types,
      List<Integer> modifiers,
      List<String> expected,
      List<String> wereGenerated,
      PostgresTable table,
      Connection connection)
      throws SQLException {
    this.inLog = inLog;
    this.modifiers = modifiers;
    this.expected = expected;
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
    for (String column : expected) {
      if (noneIsLeftOut) {
        findByPlace(column, places, types);
      } else if (inLog.contains(column)) {
        findByName(column, logged, types);
      } else {
        findNew(column, all, places);
      }
      if (madePlain.contains(column) && !found.containsValue(column)) {
        generated = column;
      }
    }
  }

  /** Places are known up to the first dropped column, which the change may or may not have. */
  private void findByName(String column, List<String> places, List<Long> types) {
    int former = inLog.indexOf(column);
    int present =
        places.stream().takeWhile(it -> !it.isEmpty()).limit(inLog.size()).toList().indexOf(column);
    takeFormer(new Namesakes(former, present < 0 ? former : present, false), types);
  }

  private void takeFormer(Namesakes both, List<Long> types) {
    take(both.former, inLog.get(both.former));
    if (both.former != both.present
        && types.get(both.former).equals(types.get(both.present))
        && (!both.dropped || modifiers.get(both.former).equals(modifiers.get(both.present)))) {
      doubts.add(both);
    }
  }

  /**
   * A pipeline that reads a name which has changed hands may be written for either column, unless
   * it reads both. One of another type is taken to have replaced the former, with its values.
   */
  private void findByPlace(String column, List<String> places, List<Long> types) {
    int former = inLog.indexOf(column);
    int present = places.indexOf(column);
    if (former < 0 || expected.contains(places.get(former))) {
      take(present, column);
      return;
    }
    takeFormer(new Namesakes(former, present, places.get(former).isEmpty()), types);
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
  void check(@Nullable List<@Nullable String> row) {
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
      if (row != null && doubt.differIn(row)) {
        throw new IllegalArgumentException(
            "the next change is from before '%s' took the name of '%s', and nothing shows which of the two the pipeline means. Give the columns their old names until it has caught up"
                .formatted(inLog.get(doubt.present), inLog.get(doubt.former)));
      }
    }
  }
}
