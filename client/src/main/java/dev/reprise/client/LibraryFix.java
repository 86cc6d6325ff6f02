package dev.reprise.client;

import java.util.List;
import java.util.stream.Stream;

/**
 * A fix to code of which each pipeline has its own copy, so that no new release of the nodes brings
 * it. A library's <i>edition</i> rises with each release that has such fixes.
 */
enum LibraryFix {
  MAP_KEYS(Library.FLINK, 2, "a MapState whose keys are objects or arrays keeps just its entries"),
  WHOLE_VALUES(
      Library.FLINK,
      2,
      "state keeps what its own serializer writes, and a list that would lose its class is"
          + " refused"),
  RECORDS_AS_ON_FLINK(
      Library.FLINK,
      2,
      "an input's steps get copies and drop no null, and a Row has its type's names"),
  TIMES_AS_ON_FLINK(
      Library.FLINK,
      2,
      "sessions that touch are one, and clock windows and Kafka's schemas give the right times"),
  HOSTED_REPLAYS(Library.FLINK, 2, "exceptions and maps of enums replay, and a gauge may throw"),
  HOSTED_MEANINGS(Library.FLINK, 2, "an upgrade compares windows, aggregates and types of state"),
  SQL_OF_0_7(Library.SQL, 2, "those of release 0.7.0, which its changelog lists"),
  MISSING_PARTITIONS(Library.SQL, 3, "a file whose path lacks a partition's column is not read"),
  EARLIER_ROWS_ARE_DELETED(
      Library.SQL,
      3,
      "the deletion of a row from before the script's start reaches a keyed output"),
  CHANGES_ARE_READ_IN_ORDER(
      Library.SQL, 3, "a folder of changes with no primary key is read one file after another"),
  FIRST_PLAN_STOPS(
      Library.SQL,
      3,
      "earlier plan versions stop at an overflow or a value that is cut, and order files by time"),
  LOOKUPS_KEEP_MATCHES(Library.SQL, 3, "a lookup keeps a row that its table spells otherwise"),
  VALUES_OF_0_8(
      Library.SQL, 3, "SPLIT of an empty text is empty, and an aggregate drops retracted bytes");

  enum Library {
    /** A script's edition ends its digest, and is raised in {@code CodeFile}. */
    SQL,
    /** A jar has the file {@code dev/reprise/flink/edition-N}, or else the first edition. */
    FLINK
  }

  private final Library library;
  private final int edition;
  private final String effect;

  LibraryFix(Library library, int edition, String effect) {
    this.library = library;
    this.edition = edition;
    this.effect = effect;
  }

  /** What later editions do better than this one, in words for a user. */
  static List<String> lackedBy(Library library, int edition) {
    return Stream.of(values())
        .filter(it -> it.library == library && it.edition > edition)
        .map(it -> it.effect)
        .toList();
  }
}
