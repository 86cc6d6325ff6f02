package dev.reprise.kafka;

import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.api.connect.Source.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/** One partition, and its batches that have been fetched but not yet read. */
final class PartitionReader implements Source.Reader {
  private static final int READ_BYTES = 64 << 10;
  private static final int AHEAD_BYTES = 128 << 10;
  private static final long RETRY_NANOS = 100_000_000;

  /** How long the task waits for a backlog that does not come before it reads other partitions. */
  private static final long PATIENCE_NANOS = 1_000_000_000;

  /** How long a broker's word on where the partition ends holds, besides the waits of fetches. */
  private static final long FRESH_NANOS = 3_000_000_000L;

  /** How long it waits before it says why. An election takes less. */
  private static final long HOLD_UP_NANOS = 30_000_000_000L;

  /** What a reader needs of the source that it belongs to. */
  interface Owner {
    DecompressionBudget decompression();

    /** Whether each message gets a header that says where it lies. */
    default boolean tellsPlaces() {
      return false;
    }

    /** What it has given up of a partition, which each cursor must then say. */
    default @Nullable SkippedOffsets skipped(TopicPartition partition) {
      return null;
    }

    /** See {@link BrokerFetcher#poll}. */
    void poll(boolean wait, long now) throws IOException;

    /** Where to go on from an offset that the broker does not have. */
    long afterLoss(TopicPartition partition, long offset) throws IOException;

    /** Throws, unless the reader may go on at {@code offset} in a log that was cut before it. */
    void afterTruncation(TopicPartition partition, long cutAt, long offset) throws IOException;
  }

  /** What goes back to the buffer once its last batch has been read. */
  private record Borrowed(ByteBuffer bytes, RecordBatch last) {}

  private record Batch(RecordBatch head, ByteBuffer bytes) {}

  final TopicPartition partition;
  final Uuid topicId;
  private final Owner source;
  private final long stop;
  private final FetchBuffer fetchBuffer;
  private final Deque<Batch> batches = new ArrayDeque<>();
  private final Queue<Borrowed> borrowed = new ArrayDeque<>();
  private @Nullable BatchRecords records;
  private long queuedBytes;
  private long offset;

  /** Who leads it, as of the last poll. */
  LeaderViews.@Nullable Leader leader;

  /** Which log the offset belongs to. */
  private CursorNote log;

  /** After the last batch fetched, be it of records, of aborted records or of a marker. */
  private long fetchedTo;

  private CursorNote fetchedLog;

  /** Whether the next fetch is only to see which epoch the batch before {@code fetchedTo} has. */
  private boolean probing;

  /** Whether the leader that was last asked was confirmed then. */
  private boolean askedConfirmed;

  private long freshNanos = FRESH_NANOS;
  private @Nullable Long waitingSince;
  private long lastReadAt;
  private long fetchedAt = System.nanoTime();
  private long movedAt = fetchedAt;
  private long retryAt = fetchedAt;
  private boolean asking;

  /** How far it could be read when the broker last said, and where it then ended. */
  private long readable = Long.MAX_VALUE;

  private long highWatermark = Long.MAX_VALUE;

  /** Where it ended when the broker first said, or has since been cut to. */
  private long firstEnd = Long.MAX_VALUE;

  private long saidAt;
  private boolean saidConfirmed;

  PartitionReader(
      Owner source,
      FetchBuffer fetchBuffer,
      TopicPartition partition,
      Uuid topicId,
      Cursor from,
      long stop) {
    this.source = source;
    this.fetchBuffer = fetchBuffer;
    this.partition = partition;
    this.topicId = topicId;
    this.stop = stop;
    source.decompression().addPartition();
    this.offset = this.fetchedTo = from.offset();
    CursorNote note = CursorNote.of(from);
    this.log = this.fetchedLog = logOf(note.leaderEpoch(), note.exact());
  }

  private CursorNote logOf(int epoch, boolean exact) {
    return new CursorNote(topicId.toString(), epoch, exact);
  }

  @Override
  public Cursor cursor() {
    SkippedOffsets skipped = source.skipped(partition);
    return skipped == null ? log.at(offset) : skipped.addTo(log.at(offset));
  }

  /**
   * It counts offsets, some of which may be of markers or of records that were compacted away.
   * Those behind an open transaction count if they were there at the start, as a table awaits them.
   */
  @Override
  public OptionalLong backlog() {
    return readable == Long.MAX_VALUE
        ? OptionalLong.empty()
        : OptionalLong.of(Math.max(0, Math.min(Math.max(readable, firstEnd), stop) - offset));
  }

  void close() {
    if (records != null) {
      records.close();
    }
  }

  long fetchedAt() {
    return fetchedAt;
  }

  private boolean wantsMore() {
    return queuedBytes < AHEAD_BYTES && fetchedTo < stop;
  }

  boolean mayAsk(long now) {
    return wantsMore() && !asking && now - retryAt >= 0;
  }

  /**
   * Returns what to fetch. One of the next two methods must follow. Given the epoch, a broker says
   * if its log is no longer the one that was read; one too old for topic ids may not take it.
   */
  FetchRequest.PartitionData ask(int maxBytes, int longestWaitMillis) {
    asking = true;
    askedConfirmed = isConfirmed();
    // The word is dated from its question, and the next answer comes up to two waits later.
    freshNanos = FRESH_NANOS + 2_000_000L * longestWaitMillis;
    boolean checked = !probing && !topicId.equals(Uuid.ZERO_UUID);
    return new FetchRequest.PartitionData(
        topicId,
        probing ? fetchedTo - 1 : fetchedTo,
        FetchRequest.INVALID_LOG_START_OFFSET,
        maxBytes,
        Optional.of(leaderEpoch()).filter(it -> it >= 0),
        Optional.of(fetchedLog.leaderEpoch()).filter(it -> checked && it >= 0));
  }

  private boolean isConfirmed() {
    return leader != null && leader.confirmed();
  }

  private int leaderEpoch() {
    return leader == null ? RecordBatch.NO_PARTITION_LEADER_EPOCH : leader.epoch();
  }

  void unanswered(long now) {
    asking = false;
    retryAt = now + RETRY_NANOS;
  }

  void answered(
      FetchResponseData.PartitionData answer, IsolationLevel isolation, long askedAt, long now)
      throws IOException {
    Errors error = Errors.forCode(answer.errorCode());
    if (error != Errors.NONE) {
      unanswered(now);
      if (error == Errors.OFFSET_OUT_OF_RANGE) {
        if (askedConfirmed) { // A deposed leader lacks what its successor has taken.
          goOnAt(probing ? fetchedTo : source.afterLoss(partition, fetchedTo));
        }
      } else if (error == Errors.CORRUPT_MESSAGE // It counts as retriable, but only to producers.
          || !(error.exception() instanceof RetriableException)) {
        throw new IOException("reading " + partition, error.exception());
      }
      return;
    }
    asking = false;
    if (FetchResponse.isDivergingEpoch(answer) || probing) {
      if (askedConfirmed) {
        checkSameLog(answer);
      } else {
        unanswered(now);
      }
      return;
    }
    saidAt = askedAt;
    saidConfirmed = askedConfirmed;
    highWatermark = answer.highWatermark();
    firstEnd = Math.min(firstEnd, highWatermark);
    readable =
        isolation == IsolationLevel.READ_COMMITTED ? answer.lastStableOffset() : highWatermark;
    ByteBuffer bytes = ((MemoryRecords) FetchResponse.recordsOrFail(answer)).buffer();
    ByteBuffer copy = fetchBuffer.copyOf(bytes);
    int before = batches.size();
    queue(
        MemoryRecords.readableRecords(copy),
        Objects.requireNonNullElse(answer.abortedTransactions(), List.of()),
        now);
    if (batches.size() > before) {
      borrowed.add(new Borrowed(copy, batches.getLast().head));
    }
  }

  /**
   * A replica that was copied from a compacted log lacks the epochs whose batches have all gone. So
   * unless the log was cut before the position, only another batch just before it shows a loss.
   */
  private void checkSameLog(FetchResponseData.PartitionData answer) throws IOException {
    if (probing) {
      var first = FetchResponse.recordsOrFail(answer).batches().iterator();
      RecordBatch before = first.hasNext() ? first.next() : null;
      if (before != null
          && before.baseOffset() < fetchedTo
          && before.partitionLeaderEpoch() != fetchedLog.leaderEpoch()) {
        source.afterTruncation(partition, before.baseOffset(), fetchedTo);
      }
    } else if (answer.divergingEpoch().endOffset() < fetchedTo) {
      source.afterTruncation(partition, answer.divergingEpoch().endOffset(), fetchedTo);
      fetchedLog = logOf(RecordBatch.NO_PARTITION_LEADER_EPOCH, false); // It may be shorter still.
      return;
    } else if (fetchedLog.exact() && fetchedTo > 0) {
      probing = true;
      return;
    }
    goOnAt(fetchedTo);
  }

  /** From here on, the log is the present leader's. */
  private void goOnAt(long next) {
    probing = false;
    fetchedTo = next;
    fetchedLog = logOf(leaderEpoch(), false);
  }

  /** A producer's batches are aborted from the first offset that the broker names to its marker. */
  private void queue(MemoryRecords fetched, List<AbortedTransaction> aborted, long now) {
    var ahead = new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
    ahead.addAll(aborted);
    Set<Long> aborting = new HashSet<>();
    int at = 0;
    for (RecordBatch batch : fetched.batches()) {
      batch.ensureValid();
      while (!ahead.isEmpty() && ahead.element().firstOffset() <= batch.lastOffset()) {
        aborting.add(ahead.remove().producerId());
      }
      if (batch.isControlBatch()) {
        var marker = batch.iterator();
        if (marker.hasNext()
            && ControlRecordType.parse(marker.next().key()) == ControlRecordType.ABORT) {
          aborting.remove(batch.producerId());
        }
      } else if (!batch.isTransactional() || !aborting.contains(batch.producerId())) {
        batches.add(new Batch(batch, fetched.buffer().slice(at, batch.sizeInBytes())));
        queuedBytes += batch.sizeInBytes();
      }
      at += batch.sizeInBytes();
      fetchedTo = Math.max(fetchedTo, Math.min(batch.nextOffset(), stop));
      fetchedLog = logOf(batch, fetchedLog);
      fetchedAt = movedAt = now;
    }
  }

  private CursorNote logOf(RecordBatch batch, CursorNote last) {
    int epoch = batch.partitionLeaderEpoch();
    return last.exact() && last.leaderEpoch() == epoch ? last : logOf(epoch, true);
  }

  @Override
  public Status read(int limit, Source.Receiver into) throws IOException {
    return read(limit, into, System.nanoTime());
  }

  Status read(int limit, Source.Receiver into, long now) throws IOException {
    long before = offset;
    Status status = passOn(limit, into, now);
    if (status != Status.WAITING || offset > before) {
      waitingSince = null;
    } else if (waitingSince == null) {
      waitingSince = now;
    }
    lastReadAt = now;
    return status;
  }

  /** Why it has given nothing for a long time, though it is not known to be caught up. */
  Optional<String> holdUp(long now) {
    if (waitingSince == null || lastReadAt - waitingSince < HOLD_UP_NANOS) {
      return Optional.empty();
    }
    String why =
        leader == null
            ? "it has no leader"
            : now - saidAt >= freshNanos || highWatermark == Long.MAX_VALUE
                ? "its leader, broker " + leader.node().id() + ", does not answer"
                : offset < highWatermark
                    ? "a transaction that began at offset " + readable + " is still open"
                    : "no other replica confirms that broker " + leader.node().id() + " leads it";
    return Optional.of("the Kafka partition " + partition + " waits, as " + why);
  }

  private Status passOn(int limit, Source.Receiver into, long now) throws IOException {
    if (wantsMore()) {
      source.poll(batches.isEmpty() && expectsMore(now), now);
    }
    if (passRecords(limit, into)) {
      movedAt = now;
      return Status.MORE;
    }
    offset = fetchedTo;
    log = fetchedLog;
    if (offset >= stop) {
      return Status.ENDED;
    }
    if (expectsMore(now)) {
      return Status.MORE;
    }
    // Up to the high watermark: the records of an open transaction are still to come.
    return offset >= highWatermark && now - saidAt < freshNanos && saidConfirmed && isConfirmed()
        ? Status.CAUGHT_UP
        : Status.WAITING;
  }

  private String placeOf(RecordBatch batch) {
    return partition.topic()
        + " "
        + partition.partition()
        + " "
        + batch.partitionLeaderEpoch()
        + " "
        + batch.timestampType()
        + " ";
  }

  /** Returns whether it has left some for the next turn. */
  private boolean passRecords(int limit, Source.Receiver into) throws IOException {
    for (int count = 0, bytes = 0; !batches.isEmpty(); dropBatch()) {
      Batch batch = batches.element();
      if (records == null) {
        records = new BatchRecords(batch.head, batch.bytes, source.decompression());
      }
      BatchRecords each = records;
      CursorNote itsLog = logOf(batch.head, log);
      while (each.hasNext()) {
        if (count == limit || bytes >= READ_BYTES) {
          each.pause();
          return true;
        }
        long next = each.next();
        // A batch comes whole, even if it starts before the cursor or ends after the stop.
        if (next >= offset && next < stop) {
          bytes += each.passTo(into, source.tellsPlaces() ? placeOf(batch.head) : null);
          offset = next + 1;
          log = itsLog;
          count++;
        }
      }
      each.finish();
      records = null;
    }
    return false;
  }

  @SuppressWarnings("ReferenceEquality")
  private void dropBatch() {
    RecordBatch batch = batches.remove().head;
    queuedBytes -= batch.sizeInBytes();
    if (borrowed.element().last == batch) {
      fetchBuffer.giveBack(borrowed.remove().bytes);
    }
  }

  private boolean expectsMore(long now) {
    return fetchedTo < readable && now - movedAt < PATIENCE_NANOS;
  }
}
