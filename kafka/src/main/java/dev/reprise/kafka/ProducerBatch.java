package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
import static org.apache.kafka.common.utils.internals.ByteUtils.sizeOfVarint;
import static org.apache.kafka.common.utils.internals.ByteUtils.sizeOfVarlong;

import dev.reprise.api.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/** The next batch of one partition in a transaction, in Kafka's record format 2. */
final class ProducerBatch {
  private static final ByteBuffer ID_HEADER = ByteBuffer.wrap(KafkaSink.ID_HEADER.getBytes(UTF_8));
  private static final int FIRST_BYTES = 256;

  private final int keptBytes;
  private byte[] out = new byte[FIRST_BYTES];
  private int size = RECORD_BATCH_OVERHEAD;
  private int count;
  private long firstTimestamp;
  private long maxTimestamp;

  /** A buffer that has grown past {@code keptBytes} is not used again. */
  ProducerBatch(int keptBytes) {
    this.keptBytes = keptBytes;
  }

  boolean isEmpty() {
    return count == 0;
  }

  int records() {
    return count;
  }

  /**
   * Adds a record, unless that would take a batch that has some past {@code maxBytes}.
   *
   * @return the bytes that it took, or 0
   */
  int add(
      ByteBuffer id,
      long timestamp,
      @Nullable ByteBuffer key,
      List<Message.Header> headers,
      @Nullable ByteBuffer value,
      int maxBytes) {
    if (count == 0) {
      firstTimestamp = maxTimestamp = timestamp;
    }
    int length = 1 + sizeOfVarlong(timestamp - firstTimestamp) + sizeOfVarint(count);
    length += sizeOf(key) + sizeOf(value);
    length += sizeOfVarint(headers.size() + 1) + sizeOf(ID_HEADER) + sizeOf(id);
    length += headers.isEmpty() ? 0 : sizeOf(headers);
    int whole = sizeOfVarint(length) + length;
    if (count > 0 && size + whole > maxBytes) {
      return 0;
    }
    if (out.length - size < whole) {
      out = Arrays.copyOf(out, Math.max(size + whole, Math.min(2 * size, maxBytes)));
    }
    writeNumber(length);
    out[size++] = 0;
    writeNumber(timestamp - firstTimestamp);
    writeNumber(count++);
    write(key);
    write(value);
    writeNumber(headers.size() + 1L);
    if (!headers.isEmpty()) {
      write(headers);
    }
    write(ID_HEADER);
    write(id);
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    return whole;
  }

  private static int sizeOf(List<Message.Header> headers) {
    int sum = 0;
    for (Message.Header header : headers) {
      sum += sizeOf(nameOf(header)) + sizeOf(valueOf(header));
    }
    return sum;
  }

  private static int sizeOf(@Nullable ByteBuffer bytes) {
    return bytes == null ? 1 : sizeOfVarint(bytes.remaining()) + bytes.remaining();
  }

  private void write(List<Message.Header> headers) {
    for (Message.Header header : headers) {
      write(nameOf(header));
      write(valueOf(header));
    }
  }

  private void write(@Nullable ByteBuffer bytes) {
    writeNumber(bytes == null ? -1 : bytes.remaining());
    if (bytes != null) {
      bytes.get(bytes.position(), out, size, bytes.remaining());
      size += bytes.remaining();
    }
  }

  private static ByteBuffer nameOf(Message.Header header) {
    return ByteBuffer.wrap(header.name().getBytes(UTF_8));
  }

  private static @Nullable ByteBuffer valueOf(Message.Header header) {
    byte[] value = header.value();
    return value == null ? null : ByteBuffer.wrap(value);
  }

  /** Writes a zigzag varint. */
  private void writeNumber(long number) {
    long rest = (number << 1) ^ (number >> 63);
    for (; rest >>> 7 != 0; rest >>>= 7) {
      out[size++] = (byte) (rest | 0x80);
    }
    out[size++] = (byte) rest;
  }

  /** Ends the batch and starts the next. The result is valid until a record is added. */
  MemoryRecords take(long producerId, short producerEpoch, int sequence, Compression compression)
      throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(out, 0, size);
    if (compression.type() != CompressionType.NONE) {
      var packed = new ByteBufferOutputStream(bytes.limit());
      packed.position(RECORD_BATCH_OVERHEAD);
      try (var packer = compression.wrapForOutput(packed, RecordBatch.MAGIC_VALUE_V2)) {
        packer.write(out, RECORD_BATCH_OVERHEAD, size - RECORD_BATCH_OVERHEAD);
      }
      bytes = packed.buffer().flip();
    }
    DefaultRecordBatch.writeHeader(
        bytes,
        /* baseOffset= */ 0,
        /* lastOffsetDelta= */ count - 1,
        bytes.limit(),
        RecordBatch.MAGIC_VALUE_V2,
        compression.type(),
        TimestampType.CREATE_TIME,
        firstTimestamp,
        maxTimestamp,
        producerId,
        producerEpoch,
        sequence,
        /* isTransactional= */ true,
        /* isControlBatch= */ false,
        /* isDeleteHorizonSet= */ false,
        RecordBatch.NO_PARTITION_LEADER_EPOCH,
        count);
    count = 0;
    if (out.length > keptBytes) {
      out = new byte[FIRST_BYTES];
    }
    size = RECORD_BATCH_OVERHEAD;
    return MemoryRecords.readableRecords(bytes.position(0));
  }
}
