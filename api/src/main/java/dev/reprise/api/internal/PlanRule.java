package dev.reprise.api.internal;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A change in what a script means or stores. A script keeps the plan version with which its state
 * was begun, so a later compiler does not change the rows that it has stored. Fixes that leave
 * those alone need no rule, and reach a script when it is next compiled.
 */
public enum PlanRule {
  /** A temporal join whose table has its event time in a column, and not in metadata. */
  DELETIONS_ARE_DATED(2, "a deletion in a temporal join no longer counts from its old row's time"),

  /** A temporal join's results, whose records are 1 ms earlier than their column of time. */
  NEWEST_ROW_IS_JOINED(2, "a temporal join gives a quiet input's newest row"),

  /** A filter between a keyed change stream and an upsert table. It keeps the rows that passed. */
  FILTERS_KEEP_UPSERTS(
      2, "an update that passes a filter is no longer written as a deletion first"),

  /** A folder of changes with a primary key. Each key's last change is kept, with its time. */
  TIMES_ORDER_FILES(
      2, "a change's place in the database's log counts for more than the name of its file"),

  /** It puts the time in the folder's URL, which release 0.6.0 would refuse. */
  MONITOR_INTERVAL(
      2,
      "a folder is listed once in its source.monitor-interval, where it used to be every second"),

  /** A user's aggregate with no GROUP BY, in a subquery or a join. */
  OWN_EMPTY_TOTALS(
      2,
      "an aggregate of your own gives its value for no rows in an empty subquery, where it used to"
          + " give NULL"),
  /** Times in every format, and in the questions and answers of lookups. */
  TIMES_ARE_CUT(
      2, "a time is cut to its column's digits as it is read, where it used to keep more"),
  /** It names the columns in the stored plan, which release 0.6.0 would not heed. */
  CSV_HEADERS(
      2, "a CSV file's header is passed over with any title above it, where they used to be rows"),
  /** It names the columns in the folder's URL, which release 0.6.0 would refuse. */
  PARQUET_BYTES(
      2, "a BYTES column gets the UTF-8 of Parquet's text, which used to be decoded as Base64"),

  /** A key with a lifetime has a {@link KeyAlarm}, which release 0.6.0 would never ring. */
  EXPIRY_BY_ALARMS(2, "a key with a lifetime takes less room and time"),

  /** A keyed change stream's records have the old row of an update on their way to such a table. */
  OLD_ROWS_ARE_PASSED_ON(
      3,
      "a row from before the script's start leaves a keyed output when an update filters it out or"
          + " gives it another key there"),

  /** One operator merges the INSERTs that update one upsert table. */
  ROWS_MOVE_BETWEEN_INSERTS(
      3, "a row that an update takes from one INSERT's filter to another's stays in their table"),

  /** A regular join's results have dates on their way to an output with a key. */
  JOINS_DATE_THEIR_RESULTS(
      3, "with a lifetime, a joined row that is deleted no longer returns in an old form"),

  /** An operator that divides rows by another key takes and gives them with numbers. */
  ORDER_SURVIVES_SHUFFLES(
      3, "a key's rows stay in order through a deduplication, a join or an OVER by another key"),

  /** An argument that is no number, or that may vary. It is blank in a row that does not count. */
  FILTERS_GUARD_ALL_ARGUMENTS(
      3, "no argument of an aggregate stops the script at a row that its FILTER leaves out"),

  /** A group with a lifetime and no sum needs its wake time for that, and so has no alarm. */
  TOTALS_MAY_PASS(3, "with a lifetime, arithmetic no longer fails for a count amid an update"),

  /** A NOT NULL column of an Iceberg output is never null in its rows' schema. */
  LAKE_COLUMNS_ARE_REQUIRED(3, "a script can write an Iceberg table that has a required column"),

  /** It is for tables of several columns, since one word may well be its column's name. */
  LATER_HEADERS_ARE_BAD(3, "a CSV header that is repeated further down a file is no longer a row"),

  /** Both sides become decimals, where the text used to take the number's type. */
  TEXT_KEEPS_ITS_FRACTION(
      3, "text that is compared with a whole number or a decimal no longer loses digits"),

  /** Such a subquery is joined by the outer row's values, so its operators are others. */
  SUBQUERIES_CAST_FIRST(
      3, "a subquery that is compared with another type no longer doubles rows, or errs in ALL"),

  /** The column takes a type that holds both. */
  LAG_KEEPS_ITS_DEFAULT(3, "LAG's default is no longer cut to its column's type"),

  /** The jar has {@link Scripted#MAP_MARK}s, which an earlier node would take for columns. */
  MAPS_ARE_MARKED(3, "a misspelt row within a Parquet map is no longer taken for a key"),

  /** It used to become an interval, which counts milliseconds. */
  MICROSECONDS_ARE_ADDED(3, "TIMESTAMPADD adds parts of a millisecond to a timestamp");

  /** The plan version of every script that release 0.6.0 or earlier compiled. */
  public static final int FIRST = 1;

  /** The plan version of a new script. */
  public static final int CURRENT = 3;

  /** The feature level from which a cluster can store a later plan version than the first. */
  public static final int FEATURE_LEVEL = 7;

  private final int since;
  private final String effect;

  PlanRule(int since, String effect) {
    this.since = since;
    this.effect = effect;
  }

  /** Whether that plan version has this rule. */
  public boolean isIn(int planVersion) {
    return planVersion >= since;
  }

  /** The plan version of a script that is submitted to a cluster at this feature level. */
  public static int newestAt(int featureLevel) {
    return Math.clamp(featureLevel - FEATURE_LEVEL + FIRST + 1, FIRST, CURRENT);
  }

  /** The feature level that a later plan version than the first needs. Each came with the next. */
  public static int levelOf(int planVersion) {
    return FEATURE_LEVEL + planVersion - FIRST - 1;
  }

  /** A plan version as it is stored: the first is left out, as earlier releases leave it. */
  public static @Nullable Integer toStore(int planVersion) {
    return planVersion == FIRST ? null : planVersion;
  }

  /** The plan version for which {@link #toStore} gave this. */
  public static int stored(@Nullable Integer stored) {
    return stored == null ? FIRST : stored;
  }

  /** What later plan versions do better than this one, in words for a user. */
  public static List<String> lackedBy(int planVersion) {
    return Stream.of(values()).filter(it -> !it.isIn(planVersion)).map(it -> it.effect).toList();
  }
}
