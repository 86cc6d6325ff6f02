package dev.reprise.api.connect;

import dev.reprise.api.Message;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Named partitions, each of which can be read again from any cursor that it has given.
 *
 * <p>One instance plans the pipeline, and each task has one of its own. An instance is called from
 * one thread, which also passes barriers on: while a task runs, no call should block for long. If a
 * call throws, the pipeline restarts from its last commit.
 */
public interface Source extends Closeable {
  /**
   * A place between two records.
   *
   * @param note whatever else the reader needs to carry on. It is stored, so it must hold no secret
   */
  record Cursor(long offset, String note) {
    public static final Cursor START = new Cursor(0, "");
  }

  /**
   * A sequence of records that one task reads.
   *
   * @param end where a bounded source stops, in the reader's own terms
   */
  record Partition(String name, Cursor start, long end) {}

  /** How a partition stands after a read. */
  enum Status {
    /** There may be more at once. */
    MORE,
    /** There is nothing now, and it is not known why: a server may be down. */
    WAITING,
    /** It was lately seen to have no more. Only such a partition becomes idle. */
    CAUGHT_UP,
    /**
     * It will never have more. An unbounded source's partition is still read, and must say so
     * again.
     */
    ENDED,
    /** It was read to its end and then deleted. If its name comes back, that is a new partition. */
    GONE
  }

  /** Takes what one read gives: lines, once; or any number of messages; or any number of rows. */
  interface Receiver {
    /** Whole lines of text. The array must stay as it is until the source is next called. */
    void lines(byte[] array, int from, int to);

    void message(long offset, Message message);

    /**
     * As the other, but it spares a copy of the key and the value. It has read their remaining
     * bytes when it returns, and leaves their positions as they are.
     */
    default void message(
        long offset,
        long timestamp,
        @Nullable ByteBuffer key,
        List<Message.Header> headers,
        @Nullable ByteBuffer value) {
      message(offset, Buffers.message(timestamp, key, headers, value));
    }

    /**
     * A row, with a value for each column as in {@link TableRow#values}. The pipeline reads it as a
     * JSON object, so its class may have any of the columns. The list may be used again afterwards.
     */
    default void row(RowSchema schema, List<? extends @Nullable Object> values) {
      throw new UnsupportedOperationException("this receiver takes no rows");
    }

    /** Whether this read has given about as much as one should. */
    default boolean hasEnough() {
      return false;
    }

    /** What the format needs to decode this read's records, such as a header or a schema. */
    void context(byte[] context);

    /** How many records the partition has given before this read. */
    long recordsBefore();
  }

  interface Reader {
    /** Passes on the next records: at most {@code limit}, and best about 64 KB of them. */
    Status read(int limit, Receiver into) throws IOException;

    /** The place after all that was passed on. */
    Cursor cursor();

    /**
     * About how many records follow the cursor now, if that is known without waiting. It is asked a
     * few times a second, for {@code reprise status} and for automatic scaling.
     */
    default OptionalLong backlog() {
      return OptionalLong.empty();
    }

    /**
     * Whether its records come roughly in order of time. If not, as in a table's snapshot, it holds
     * the watermark back until it has ended, so that none of them is late. It is asked once.
     */
    default boolean isOrdered() {
      return true;
    }

    /**
     * Whether it has passed on only a part of records that must be published together. No epoch of
     * the pipeline ends meanwhile, so a read that begins within such records should end with them.
     */
    default boolean isWithinTransaction() {
      return false;
    }
  }

  /**
   * Makes the decisions that concern all of a source's tasks, such as that a snapshot is whole and
   * its log may be read. Its state is a text, which is empty at first and commits with the cursors.
   * A reader that must wait for a decision returns {@link Status#WAITING}.
   */
  interface Coordinator {
    /**
     * Returns the next state, of at most 64 KiB and with no secret. One task calls this as each
     * epoch ends. The result may be rolled back, so act on it only in {@link #committed}. Epochs
     * end early after a partition has ended or the state has changed, so change it seldom.
     *
     * @param cursors where the last commit left every task's partitions
     */
    String advance(String state, Map<String, Cursor> cursors) throws IOException;

    /**
     * Gives each task the committed state: before it opens a partition, and after each change. Only
     * a step back or a restore can undo it.
     */
    void committed(String state) throws IOException;

    /**
     * Whether that state says that an unbounded source has given all that it had at the start.
     * Inputs that have {@code after=} wait for this.
     */
    boolean isLoaded(String state);
  }

  /** Null if the partitions have nothing to do with each other. */
  default @Nullable Coordinator coordinator() {
    return null;
  }

  /** Whether the input is the planned partitions up to their ends, after which it has ended. */
  boolean bounded();

  /**
   * The partitions that exist now, and where the pipeline starts in each. It is called once, and
   * its answer is committed before any record is read.
   */
  List<Partition> plan() throws IOException;

  /**
   * Fixes where the input begins, if {@link #plan} can't, as it would leave something behind should
   * the pipeline be refused. A command has this called once its pipeline is stored, if {@link
   * InputRules#mustBegin} says so, and returns only afterwards. The command may be killed first,
   * and a task may be running already, so a reader must be able to do the same.
   */
  default void begin(List<Partition> planned) throws IOException {}

  /**
   * A jar may have a file in this folder for each input, with the columns that it reads. A zero
   * byte follows each. For Parquet, it also has the fields within them, as {@code column.field}.
   */
  String COLUMNS_IN_JAR = "META-INF/reprise/columns/";

  /**
   * Says which columns those are, before any other call. The source should fail if it lacks one.
   */
  default void expect(List<String> columns) {}

  /**
   * Says, before a partition is opened, that this version of the pipeline has committed an epoch.
   * An option that excuses something once has then been used.
   */
  default void carryOn() {}

  /**
   * The names of the partitions that exist now. Each task of an unbounded source calls this a few
   * times a second, and opens its share of the new ones at {@link Cursor#START}. The first call
   * must be up to date; later ones may answer from a cache that is a second or two old.
   */
  default List<String> discover() throws IOException {
    return List.of();
  }

  /**
   * Opens a partition where it was left. Only {@link #committed} says that what comes before that
   * is no longer needed, since a task that changes nodes opens before the commit.
   *
   * @param partition as it was planned or discovered
   */
  Reader open(Partition partition, Cursor from) throws IOException;

  /**
   * The partition to read so that this one gets on. That is another of the task's if it holds
   * memory which this one needs.
   */
  default String turnOf(String partition) {
    return partition;
  }

  /**
   * What keeps records from being read, if that has lasted long enough to tell an operator. Each
   * task asks a few times a second, and {@code reprise status} shows the answer as a problem. One
   * that starts with "the input went on" holds nothing up, and gives way to any other problem.
   */
  default Optional<String> holdUp() {
    return Optional.empty();
  }

  /**
   * Says that what comes before these cursors is committed, so only a step back or an attempt that
   * has been replaced reads it again. A task tells of the commit that it starts from, once there is
   * one, and of the last before it closes, so a commit may be told of twice.
   */
  default void committed(Map<String, Cursor> cursors) throws IOException {}

  @Override
  default void close() throws IOException {}
}
