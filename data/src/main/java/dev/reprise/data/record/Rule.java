package dev.reprise.data.record;

import dev.reprise.data.json.JsonRule;

/**
 * A change in what a task does. A log says which version of the rules its task ran by, and a replay
 * follows the same, so a capture replays as it was recorded. Ask only as a task is built, and
 * choose the old or the new piece there.
 */
public enum Rule {
  /** Other programs' spellings of names, their wrappers and their units of time are known. */
  FOREIGN_FIELDS(JsonRule.FOREIGN_FIELDS.since),
  /** When timers see the end of input, and which watermarks a task emits after it. */
  END_OF_INPUT(4),
  /** Which clock timers fire before a record and at the end, and with what event time. */
  CLOCK_TIMERS(4),
  /** A key's own timer waits for the earlier ones of its sets. */
  TIMER_ORDER(4),
  /** In which order a window merges its panes, when they move to a tree, and what is spread. */
  PANES(4),
  /** An iterator of a list sees what is added after the list was emptied. */
  EMPTIED_LISTS(4),
  /** Which series of timers is stopped as endless. */
  TIMER_LIMIT(4),
  /** From when the lifetime of state counts. */
  EXPIRY(4),
  /** A plain object in state is renewed only if it is set or changed. */
  STATE_RENEWAL(4),
  /** Every function that may change a plain object has one of its own. */
  COPIES(4),
  /** At a parallelism of 1, all of a spread window's records pass through its adder, in order. */
  SPREAD_IN_LINE(5),
  /** A record that is still needed is made again, where release 0.4.0 copied it by reflection. */
  REMAKING(5),
  /** An iterator of a list or a map can remove an entry, and a map's entry can be set. */
  ITERATOR_EDITS(5),
  /**
   * To an iterator of a sorted map, a decimal that is put back at another scale is the same key.
   */
  ITERATOR_RANKS(6),
  /** A new list, map or other tree has packed nodes. Only the bytes of state show it. */
  PACKED_TREES(5),
  /** All that a task writes to one output takes one route, and so stays in order. */
  ONE_ROUTE(4),
  /** Which values may be stored. */
  STORED_VALUES(4),
  /** Each event's random numbers have a seed of their own, which tells nothing of another's. */
  RANDOM_BY_EVENT(4),
  /** A default zone or locale that a pipeline sets is its own, and is not in the log. */
  OWN_DEFAULTS(4),

  /** How input is decoded. */
  DECODING(JsonRule.DECODING.since),
  /** How output is encoded. */
  ENCODING(4),
  /** A record that waits for its time has a seed of its own, and its own readings of the clock. */
  RECORD_SEEDS(5),
  /** A generated Avro class gets its own schema's scales and defaults, wherever it is nested. */
  AVRO_RESOLUTION(5),
  /** A SQL table reads an Avro field whose name differs from its column's only in case. */
  AVRO_CASE(7),
  /** A schema's id may be a GUID, may be in a header, and may precede JSON. */
  SCHEMA_IDS(5),
  /** An output of late records counts among those that would lose a message's unknown fields. */
  LATE_OUTPUTS(5),
  /** Keys and headers become text, and text becomes them, exactly or not at all. */
  MESSAGE_TEXT(5),
  /**
   * The guards on an output's values know of its conversions, and a codec of Avro refuses what it
   * would have as negative.
   */
  CONVERSIONS(6),

  /** Text, CSV and Protobuf refuse half a surrogate pair, for which they wrote a question mark. */
  WHOLE_CHARACTERS(6),
  /** A script's lookup waits for its table, and for no watermark of its other input. */
  LOOKUP_WAIT(6),
  /**
   * A change is seen in an Avro fixed, in a list that a record made, and in a session's late
   * record.
   */
  HIDDEN_CHANGES(6),
  /** An input waits for the bounded broadcast tables that its records will meet. */
  TABLE_WAIT(7),
  /** A long list or set may be of a subclass that decodes only the elements that code asks for. */
  ENCODED_COLLECTIONS(7),
  /** Whether a function changed a value that expires is first judged by the stored bytes. */
  RENEWAL_BY_BYTES(7),
  /** A block of a window's panes is always merged as it would come back from state. */
  STORED_BLOCKS(7),
  /** A key's visit may stop among its timers, and a barrier may pass the records that wait. */
  HELD_RECORDS(7),
  /** A side's only record stays in an interval join until the key is swept for the other side. */
  LONE_RECORDS(7),
  /**
   * A change to an object that a function got from a key's list or map, or put there, is stored.
   */
  CHANGED_ENTRIES(8),
  /** An input also waits for what its tables' followed inputs have at the start. */
  FOLLOWED_TABLE_WAIT(8),
  /** A time that leaps some way past the clock may be refused, and snapshots say what is known. */
  CLOCK_LEAPS(8),

  /**
   * Records that need their stamps wait until every channel has said whether it has input, and keep
   * them through a step that reads tables or has several senders.
   */
  FIRST_WORDS(8),

  /** For a hosted function's timers, the watermark follows the record that raises it. */
  WATERMARK_AFTER_RECORD(8),

  /** Among tasks that write one key of an output, the rows of timers go by those timers' times. */
  LATEST_TIMER(8),

  /** A Java {@code String} gets the text of Parquet's unmarked bytes, and not their Base64. */
  UNMARKED_TEXT(8),

  /** A record that holds a calendar or a time zone can be proved unchanged too. */
  WITNESSED_CALENDARS(8),

  /** More records are proved unchanged, so fewer are made again and found not to repeat. */
  WIDER_WITNESS(7);

  /** The version of this release's rules. It is 4 for 0.4.0, 3 for 0.3.0, and 0 before that. */
  public static final int CURRENT = 8;

  private final int since;

  Rule(int since) {
    this.since = since;
  }

  /** Whether that version of the rules has this one. */
  public boolean isIn(int rules) {
    return rules >= since;
  }
}
