package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Source;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecord;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over the records of one fetched batch, which may be taken over several of a partition's
 * turns. It reads them where they lie, since Kafka's own reader makes four objects for each.
 *
 * <pre>
 * record = length | attributes: u8 | timestamp delta | offset delta | key | value
 *          | count of headers | (name | value)...
 * </pre>
 *
 * Numbers are zigzag varints, and bytes follow their length, which is -1 for null.
 */
final class BatchRecords {
  private static final int LONGEST_VARINT = 10;

  private final RecordBatch batch;
  private final DecompressionBudget decompression;
  private final long baseOffset;
  private long baseTimestamp;

  /** Whether the broker gave all the records one time. */
  private boolean oneTimestamp;

  private int unread;

  /** The whole batch, or a window on what it decompresses to. */
  private byte[] bytes = {};

  private int at;
  private int limit;
  private ByteBuffer key = ByteBuffer.wrap(bytes);
  private ByteBuffer value = key;

  private @Nullable InputStream decoder;
  private long decodedBytes;
  private boolean allDecoded = true;
  private boolean keptOpen;

  // The record that the cursor is in.
  private int end;
  private long offset;
  private long timestamp;

  /** {@code stored} has the batch's bytes, in an array. */
  BatchRecords(RecordBatch batch, ByteBuffer stored, DecompressionBudget decompression)
      throws IOException {
    this.batch = batch;
    this.decompression = decompression;
    this.baseOffset = batch.baseOffset();
    if (!(batch instanceof DefaultRecordBatch current)) {
      convertOldFormat();
      return;
    }
    oneTimestamp = batch.timestampType() == TimestampType.LOG_APPEND_TIME;
    baseTimestamp = oneTimestamp ? batch.maxTimestamp() : current.baseTimestamp();
    unread = current.countOrNull();
    check(unread >= 0);
    if (batch.isCompressed()) {
      allDecoded = false;
      use(decompression.takeWindow());
    } else {
      use(stored.array());
      at = end = stored.arrayOffset() + RECORD_BATCH_OVERHEAD;
      limit = stored.arrayOffset() + stored.limit();
    }
  }

  private void convertOldFormat() throws IOException {
    var converted = new ByteArrayOutputStream();
    var out = new DataOutputStream(converted);
    for (Record it : batch) {
      int delta = Math.toIntExact(it.offset() - baseOffset);
      DefaultRecord.writeTo(out, delta, it.timestamp(), it.key(), it.value(), it.headers());
      unread++;
    }
    use(converted.toByteArray());
    limit = bytes.length;
  }

  private void use(byte[] array) {
    bytes = array;
    key = ByteBuffer.wrap(array);
    value = ByteBuffer.wrap(array);
  }

  boolean hasNext() {
    return unread > 0;
  }

  /** Moves to the next record, which there must be, and returns its offset. */
  long next() throws IOException {
    at = end;
    fill(LONGEST_VARINT);
    end = limit;
    long length = number();
    fill(length);
    check(length > 0 && length <= limit - at);
    end = at + (int) length;
    at++;
    long delta = number();
    timestamp = oneTimestamp ? baseTimestamp : baseTimestamp + delta;
    offset = baseOffset + number();
    unread--;
    return offset;
  }

  /** Passes on the record, at most once, and returns about its size. */
  int passTo(Source.Receiver receiver) {
    return passTo(receiver, null);
  }

  /** The same, and unless {@code place} is null, adds a header with that text and the offset. */
  int passTo(Source.Receiver receiver, @Nullable String place) {
    int size = end - at;
    ByteBuffer itsKey = field(key);
    ByteBuffer itsValue = field(value);
    long count = number();
    List<Message.Header> headers = count == 0 ? List.of() : headers(count);
    check(at == end);
    if (place != null) {
      headers = new ArrayList<>(headers);
      headers.add(new Message.Header("reprise-place", (place + offset).getBytes(UTF_8)));
    }
    receiver.message(offset, timestamp, itsKey, headers, itsValue);
    return size;
  }

  private List<Message.Header> headers(long count) {
    check(count > 0 && count <= end - at);
    List<Message.Header> headers = new ArrayList<>((int) count);
    while (headers.size() < count) {
      long length = number();
      String name = new String(bytes, skip(length), (int) length, UTF_8);
      length = number();
      headers.add(
          new Message.Header(
              name, length < 0 ? null : Arrays.copyOfRange(bytes, skip(length), at)));
    }
    return headers;
  }

  private @Nullable ByteBuffer field(ByteBuffer view) {
    long length = number();
    if (length < 0) {
      return null;
    }
    int start = skip(length);
    return view.limit(at).position(start);
  }

  /** Returns where the bytes start. */
  private int skip(long length) {
    check(length >= 0 && length <= end - at);
    at += (int) length;
    return at - (int) length;
  }

  private long number() {
    long zigzag = 0;
    int shift = 0;
    byte next;
    do {
      check(at < end && shift < Long.SIZE);
      next = bytes[at++];
      zigzag |= (next & 0x7FL) << shift;
      shift += 7;
    } while (next < 0);
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private void check(boolean sound) {
    if (!sound) {
      throw new InvalidRecordException("the batch at offset " + baseOffset + " is malformed");
    }
  }

  /** Has so many bytes ready after the cursor, or else all that are left. */
  private void fill(long wanted) throws IOException {
    if (limit - at < wanted && !allDecoded) {
      decompress(wanted);
    }
  }

  private void decompress(long wanted) throws IOException {
    if (decoder == null) {
      decoder = ((DefaultRecordBatch) batch).recordInputStream(decompression.buffers);
      decoder.skipNBytes(decodedBytes);
    }
    InputStream in = decoder;
    System.arraycopy(bytes, at, bytes, 0, limit - at);
    limit -= at;
    at = end = 0;
    while (limit < wanted && !allDecoded) {
      if (limit == bytes.length) { // It grows only as bytes come, since a length may be forged.
        use(Arrays.copyOf(bytes, Math.toIntExact(Math.min(wanted, 2L * limit))));
      }
      int count = in.read(bytes, limit, bytes.length - limit);
      allDecoded = count < 0;
      limit += Math.max(0, count);
      decodedBytes += Math.max(0, count);
    }
    if (allDecoded) {
      close();
    }
  }

  /**
   * Ends the partition's turn. Unless its decompressor may stay open, it decodes ahead and closes
   * that. The rest of a batch that is too large for this is later decompressed from its start
   * again.
   */
  void pause() throws IOException {
    if (decoder == null || keptOpen) {
      return;
    }
    keptOpen = decompression.tryKeepOpen();
    if (!keptOpen) {
      at = end;
      fill(decompression.aheadBytes());
      close();
    }
  }

  /** Follows the last record, and checks that the batch has no more than it counts. */
  void finish() throws IOException {
    at = end;
    if (decodedBytes > 0) { // Compaction can leave a batch with no records, and so with no stream.
      fill(1);
      decompression.giveBack(bytes);
    }
    check(at == limit);
  }

  /** Frees the decompressor, which may hold native memory. */
  void close() {
    if (decoder != null) {
      Utils.closeQuietly(decoder, "a decompressor");
      decoder = null;
    }
    if (keptOpen) {
      keptOpen = false;
      decompression.release();
    }
  }
}
