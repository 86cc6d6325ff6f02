package dev.reprise.store.manifest;

/**
 * Everything that waits for a {@link FeatureLevel}, since a node of an earlier release would drop
 * it, misread it or refuse it. Changes in what a task computes are listed in {@code Rule}, whose
 * version is the same number, and those in what a script means in {@code PlanRule}.
 */
public enum Gate {
  /**
   * Every node grants each batch's credit as it takes that, and knows of overlap. Before, a sender
   * that kept within a short queue could wait for ever.
   */
  PACED_CREDIT(6),
  /** A node that waits for credit can hurry the link that it comes by. */
  HURRIED_LINKS(8),
  /** The cursor of a range of files holds their lengths. */
  RANGE_LENGTHS(6),
  /** The cursor of a file of rows holds a checksum of its end. */
  ROW_FILE_ENDS(6),
  /** Cursors note a directory's id, in place of its inode. */
  DIRECTORY_IDS(6),
  /** A repair stores {@link CorrectedIds}. */
  CORRECTED_IDS(6),
  /** A {@link Crash} has the event that was ahead, and the time of the first such crash. */
  CRASH_DETAILS(6),
  /** A plan may have a {@link Plan.Tenancy}. */
  TENANCIES(6),
  /** {@link Deliveries} remembers the places that an output has left. */
  PLACES_LEFT(6),
  /** A plan may limit the size of an output's messages. */
  MESSAGE_SIZES(8),

  /** A task can move at a barrier, without a restart. */
  MOVES(7),
  /** A consumer tells its senders how much of its time its records take. */
  OWN_TIME(8),
  /** A source's task that moves reads on before the commit, by notes between the nodes. */
  EARLY_SOURCES(8),
  /** A leader that is left an attempt works out its caution, and which files it began with. */
  WHOLE_HANDOVERS(8),
  /** Batches and rotated logs each have their own declaration. */
  DECLARED_FEEDS(7),
  /** A pipeline may use {@code sendTo}. */
  SEND_TO(7),
  /** A type may hold a {@code Date} or a {@code Timestamp}. */
  DATES(7),

  /** The ids that {@code sendTo} gives have an {@linkplain Layout#endOfSentIds end}. */
  UNIQUE_SENT_IDS(8),
  /** An input may say whether its table's readers wait for it. */
  AWAITED_OPTION(7),
  /** An encoding for the schema registry may have a key. */
  REGISTRY_KEYS(7),
  /** Snapshots have {@link ShortRows}. */
  SHORT_ROWS(7),
  /** The manifest has a pipeline's {@link Setbacks.Lag}. */
  STORED_LAG(7),
  /** Snapshots have the time of the {@link RunningClock}. Before, that is the wall clock. */
  RUNNING_CLOCK(7),
  /** That clock stands while any task can't run, and a task's clock moves with it. */
  STANDSTILLS(8),
  /** Tasks send and stage reading positions. */
  READING_POSITIONS(7),
  /** They do so too for a script's output that has keys and only appends. */
  POSITIONS_OF_APPENDED_KEYS(8),
  /** Large changes and summaries are stored in sections. */
  SECTIONS(7),
  /** A node can say whether another pipeline filters a change stream into the same table. */
  DIVIDED_TABLES(8),
  /** A manifest may have an {@link Amendment}. */
  AMENDMENTS(7),

  /**
   * A followed file asks unless its id or its bytes account for it, and options answer for good.
   */
  ACCOUNTED_FILES(8);

  private final int level;

  Gate(int level) {
    this.level = level;
  }

  /** The first level at which it is open. */
  public int level() {
    return level;
  }

  public boolean isOpenAt(int clusterLevel) {
    return clusterLevel >= level;
  }
}
