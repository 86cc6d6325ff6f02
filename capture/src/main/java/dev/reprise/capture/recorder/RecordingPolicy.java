package dev.reprise.capture.recorder;

/**
 * When recording gives way, and to what. Logs that the store has not taken wait in a node's
 * <em>room</em>, which is the recorder's memory and then its disk.
 *
 * <ol>
 *   <li>Logs are compressed only while no record waits for a core, and only if that pays.
 *   <li>A log waits for its node's state and output, in {@link
 *       dev.reprise.store.upload.UploadQueue}.
 *   <li>Once memory runs short, the newest logs move to the disk.
 *   <li>Once the room is nearly full, leaders record no new epoch until half of it is free. So
 *       captures come in runs.
 *   <li>A task that finds no memory abandons its node's logs of the epoch. It never waits.
 * </ol>
 *
 * <p>The fractions are of the recorder's memory, or of the room.
 */
public final class RecordingPolicy {
  /** A write that has begun keeps its memory, however long the store takes to refuse it. */
  static final double MOST_MEMORY_UPLOADING = 0.3;

  /** The rest takes what tasks log while the disk is being written. */
  static final double MOST_MEMORY_BEFORE_DISK = 0.4;

  private static final double ROOM_NEARLY_FULL = 0.9;
  private static final double ROOM_TO_SPARE = 0.5;

  private static final double SHORT_OF_MEMORY = 0.5;
  private static final double MOST_MEMORY_UNPACKED = 0.25;
  private static final double LARGEST_OBJECT = 1.0 / 16;
  private static final int LEAST_CHUNKS_AN_OBJECT = 4;
  private static final int CHUNKS_AN_OBJECT = 32;
  private static final int MOST_CHUNKS_AN_OBJECT = 256;
  private static final long GATHERING_NANOS = 400_000_000;

  private RecordingPolicy() {}

  /**
   * Whether the next epoch goes unrecorded.
   *
   * @param roomUsed on the pipeline's fullest node
   * @param ranOut whether the last one did, or lost a log
   */
  public static boolean sheds(double roomUsed, boolean ranOut) {
    return roomUsed >= (ranOut ? ROOM_TO_SPARE : ROOM_NEARLY_FULL);
  }

  /**
   * Whether logs stop giving way, and share the store with output. No record of a bounded input is
   * due at any time, and its run is not over until its captures are listed, so holding its logs
   * back until they are lost would gain nothing.
   */
  static boolean sharesTheStore(double roomUsed, boolean boundedInput) {
    return boundedInput && roomUsed >= ROOM_TO_SPARE;
  }

  /**
   * Whether there is time to compress a block.
   *
   * @param unpacked the fraction of memory that waits for the one thread that would do it
   */
  static boolean mayCompress(boolean tasksBusy, double unpacked) {
    return !tasksBusy && unpacked < MOST_MEMORY_UNPACKED;
  }

  /**
   * How many chunks make an object. An object costs the same calls at any size, so a stream that
   * fills one quickly makes it larger, unless the store is behind. Small objects free memory that
   * is only gathering.
   *
   * @param gathering the fraction of memory that is in no object yet
   * @param waiting the chunks in objects that have not landed
   * @param brief the chunks that one upload soon gets through
   */
  static long chunksAnObject(
      long budget, double gathering, long waiting, long brief, long gatheredNanos) {
    if (gathering > SHORT_OF_MEMORY) {
      return LEAST_CHUNKS_AN_OBJECT;
    }
    long largest = (long) (budget * LARGEST_OBJECT);
    long usual = Math.clamp(2 * largest, LEAST_CHUNKS_AN_OBJECT, CHUNKS_AN_OBJECT);
    boolean quick = gatheredNanos < GATHERING_NANOS && waiting < 2 * MOST_CHUNKS_AN_OBJECT;
    long wanted = quick ? Math.clamp(largest, usual, MOST_CHUNKS_AN_OBJECT) : usual;
    return Math.clamp(brief, LEAST_CHUNKS_AN_OBJECT, wanted);
  }
}
