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
 *   <li>Once the room is nearly full, leaders record no new epoch until ten epochs' logs fit, or
 *       half of it is free. So captures come in runs.
 *   <li>A task that finds no memory abandons its node's logs of the epoch. It never waits.
 * </ol>
 *
 * <p>The fractions are of the recorder's memory, or of the room.
 */
public final class RecordingPolicy {
  /**
   * The most memory for each stage of logs: gathering into objects, waiting to be compressed, and
   * uploading. Once so much is in use, those that wait for the store move to the disk.
   */
  static final double STAGE_SHARE = 0.3;

  private static final double ROOM_NEARLY_FULL = 0.9;
  private static final double ROOM_TO_SPARE = 0.5;
  private static final int EPOCHS_IN_A_RUN = 10;

  /** Several objects must fit in the share that is uploading. */
  private static final int OBJECTS_IN_MEMORY = 16;

  private static final int LEAST_CHUNKS_AN_OBJECT = 4;

  private RecordingPolicy() {}

  /**
   * Whether the next epoch goes unrecorded.
   *
   * @param roomUsed on the pipeline's fullest node
   * @param epochShare how much of the room an epoch takes, if the last was shed or lost a log, and
   *     otherwise 0
   */
  public static boolean sheds(double roomUsed, double epochShare) {
    return roomUsed >= Math.max(ROOM_TO_SPARE, ROOM_NEARLY_FULL - EPOCHS_IN_A_RUN * epochShare);
  }

  /**
   * Whether there is time to compress a block.
   *
   * @param unpacked the fraction of memory that waits for the one thread that would do it
   */
  static boolean mayCompress(boolean tasksBusy, double unpacked) {
    return !tasksBusy && unpacked < STAGE_SHARE;
  }

  /**
   * The most chunks that make an object. An object costs the same calls at any size, but small ones
   * free memory that is only gathering.
   *
   * @param gathering the fraction of memory that is in no object yet
   */
  static long chunksAnObject(long budget, double gathering) {
    return Math.max(
        LEAST_CHUNKS_AN_OBJECT, gathering > STAGE_SHARE ? 0 : budget / OBJECTS_IN_MEMORY);
  }
}
