package dev.reprise.api.connect;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.reprise.api.Message;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Publishes committed output. Calls may block, and are made one at a time. If one throws, the sink
 * is closed, and a new one is given the same epoch again.
 */
public interface Sink extends TablePlace, Closeable {
  /**
   * An epoch's output, which is the same whenever it is given.
   *
   * @param publisher tells this pipeline from every other, even one that has or had its name. It
   *     changes with {@code reprise restore --republish}, after which the sink should start afresh
   * @param committed when the epoch committed, before which nobody can have published any of it
   * @param parts task by task, and each task's in order. If several tasks wrote a key, the record
   *     that wins may have been moved to an extra part at the end. So a sink that takes them in
   *     this order ends with the right value of each key
   * @param commits checks an epoch that the sink already has
   */
  record Output(
      String publisher, long epoch, Instant committed, List<Part> parts, Commits commits) {
    /** What all of one pipeline's publishers share, through its restores. */
    public static String writerOf(String publisher) {
      return publisher.replaceFirst("\\.(rewind|\\p{XDigit}{8}-\\p{XDigit}{4})$", "");
    }

    /**
     * Whether it is one by which release 0.6.0 put a place back. Its epochs are times, and none
     * builds on another.
     */
    public static boolean rewinds(String publisher) {
      return publisher.endsWith(".rewind");
    }

    /** For a test of a sink, in which every epoch is the pipeline's own. */
    public Output(String publisher, long epoch, Instant committed, List<Part> parts) {
      this(publisher, epoch, committed, parts, (_, _) -> {});
    }

    @Override
    public long epoch() {
      commits.identified();
      return epoch;
    }

    @Override
    public Instant committed() {
      commits.identified();
      return committed;
    }
  }

  /**
   * The pipeline's committed epochs. A store that is restored from a backup uses their numbers
   * again, for other records. So a sink should keep each epoch's {@code committed} with its number,
   * and check the newest that it has before it skips or writes anything. A sink must read each
   * part, or show that it has it. So the output stops if one leaves a part unread that no call has
   * read, unless it has checked that epoch or a later one with its time, or keeps {@link Marks}, or
   * the pipeline also has an output folder, whose marks vouch for it. One that has not asked for
   * the epoch's number or time, nor a part's name, just discards it, and goes on.
   */
  @FunctionalInterface
  interface Commits {
    /** Throws if the pipeline has yet to commit that epoch, or committed it at another time. */
    void check(long epoch, @Nullable Instant committed) throws IOException;

    /** How Reprise hears that the sink has asked which epoch it is given. No sink need call it. */
    default void identified() {}
  }

  /**
   * Short texts that a place keeps for Reprise, which say who wrote there last. A leader reads them
   * before it first publishes, and writes one before each epoch. So a store that was restored from
   * a backup writes nothing where a history that it has lost did, under any name or by any fork.
   */
  interface Marks {
    /** The last mark of each of the family's writers. */
    List<String> read(String family) throws IOException;

    /** The marks of every family, or none if the place can't list them. */
    default List<String> ofEveryFamily() throws IOException {
      return List.of();
    }

    /** Replaces the writer's mark, and returns once that is durable. A mark is under 1 KiB. */
    void write(String family, String writer, String mark) throws IOException;
  }

  /** Some records of one task, in its order. Any threads may read parts, side by side. */
  interface Part {
    /** How many {@link #share shares} an epoch has at most, for each node that ran it. */
    int SHARES_A_NODE = 4;

    /** A name that no other part of the pipeline has. */
    String name();

    /** The task's index in its operator. */
    int task();

    /**
     * The number of its group within the epoch, which has all its task's parts. It is the same
     * whenever the epoch is given, but may differ in the next. An epoch in which several tasks
     * wrote one key is one group.
     */
    default int share() {
      return task() % SHARES_A_NODE;
    }

    long records();

    void readInto(Receiver receiver) throws IOException;

    /**
     * Says that the sink has not hung. If a node finishes no part of its shares for 30 s, and does
     * not say this, the leader publishes them too.
     */
    default void stillWorking() {}

    /**
     * Whether its records put a place back as it was. They must be applied in order, and none may
     * be set aside, since its key would keep a value that has been undone.
     */
    default boolean rewinds() {
      return false;
    }

    /**
     * The columns of its records, which an upgrade may change between two epochs. It is null if the
     * records are not rows, as text and messages are not.
     */
    default @Nullable RowSchema schema() {
      return null;
    }

    /** Gives the same records as {@link #readInto}, as rows of its {@link #schema}. */
    default void readRows(TableRow.Receiver receiver) throws IOException {
      throw new IOException("the records of " + name() + " are not rows");
    }

    /**
     * Gives the rows of {@link #readRows}, but may save time by leaving out a row if the part has a
     * later one of its key.
     */
    default void readLastRows(TableRow.Receiver receiver) throws IOException {
      readRows(receiver);
    }

    /**
     * Notes in Reprise's store, until the epoch is published, that the sink is about to write it to
     * a place which may forget that. The sink chooses the place's name.
     */
    default void noteBegun(String place) throws IOException {}

    /**
     * Whether any node has made that note for this epoch. A store that was full may lack it, and so
     * may one that was restored from a backup.
     */
    default boolean wasBegun(String place) throws IOException {
      return false;
    }

    /**
     * Records in Reprise's store, until the epoch is published, what the sink is about to commit to
     * a place. Unlike a note, an intent is durable if this returns. It throws if another intent has
     * the same place and number, so of two nodes that go on from one intent, only one succeeds.
     *
     * @param number from 0 to {@link Integer#MAX_VALUE}
     */
    default void recordIntent(String place, long number, String intent) throws IOException {}

    /**
     * The place's intent with the highest number in this epoch, or null if no node has recorded
     * any. It throws once the epoch is published, since its intents may then have been deleted.
     * Shut earlier writers out of the place before you ask.
     */
    default @Nullable String lastIntent(String place) throws IOException {
      return null;
    }

    /** Whether release 0.4.0 or an earlier one, which kept no intents, may have begun the epoch. */
    default boolean predatesIntents() {
      return false;
    }
  }

  @FunctionalInterface
  interface Receiver {
    /**
     * Takes the next record.
     *
     * @param id names this record for ever, among those of the pipeline and its relatives by forks;
     *     {@code reprise fetch --output} takes it
     */
    void accept(String id, Message message) throws IOException;

    /**
     * As the other, with the id in UTF-8. Each buffer's remaining bytes last until it returns, and
     * it leaves them and their positions as they are.
     */
    default void accept(
        ByteBuffer id,
        long timestamp,
        @Nullable ByteBuffer key,
        List<Message.Header> headers,
        @Nullable ByteBuffer value)
        throws IOException {
      accept(new String(Buffers.copy(id), UTF_8), Buffers.message(timestamp, key, headers, value));
    }
  }

  /** A receiver that reads each record where it lies, which spares five objects for each. */
  @FunctionalInterface
  interface BufferReceiver extends Receiver {
    @Override
    void accept(
        ByteBuffer id,
        long timestamp,
        @Nullable ByteBuffer key,
        List<Message.Header> headers,
        @Nullable ByteBuffer value)
        throws IOException;

    @Override
    default void accept(String id, Message message) throws IOException {
      accept(
          ByteBuffer.wrap(id.getBytes(UTF_8)),
          message.timestamp(),
          Buffers.wrap(message.key()),
          message.headers(),
          Buffers.wrap(message.value()));
    }
  }

  /** Sends one task's records as they are made, before they are committed. */
  interface Writer extends Receiver {
    /** Returns once all that was accepted is durable. */
    void flush() throws IOException;
  }

  /** Refuses, as the pipeline is submitted, an output that could not be published. */
  default void check() throws IOException {}

  /**
   * Refuses an output of these rows that could not be published. It is also called for an upgrade.
   *
   * @param schema as in {@link Part#schema}
   */
  default void check(@Nullable RowSchema schema) throws IOException {
    check();
  }

  /** What a place holds that an output did not write. */
  enum Contents {
    NOTHING,
    OTHER_RECORDS,

    /** Its rows have columns that the output does not write, even if it has no row yet. */
    OTHER_COLUMNS
  }

  /**
   * Returns once the output is durable. Epochs come in order, but after a failure one may come
   * again, even later than its successors and while another node is publishing too. So it is
   * exactly once only if the sink skips or overwrites what it already has. An overwrite must be
   * atomic, as a rename is: a late call may be killed halfway, and nobody gives its epoch again.
   */
  void publish(Output output) throws IOException;

  /** Null if the place keeps no marks, and then a restore can't tell whether it has been used. */
  default @Nullable Marks marks() {
    return null;
  }

  /** For {@code delivery=at-least-once}, where each task has a sink, and nothing is published. */
  default Writer writer() throws IOException {
    throw new IllegalArgumentException("this kind of output has no delivery=at-least-once");
  }

  /**
   * As {@link #writer()}, for a place that can note whose each record is.
   *
   * @param family names the pipeline and its relatives by forks, as in {@link Marks}
   */
  default Writer writer(String family) throws IOException {
    return writer();
  }

  @Override
  default void close() throws IOException {}
}
