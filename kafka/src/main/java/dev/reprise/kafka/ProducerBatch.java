package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.record.internal.DefaultRecordBatch.RECORD_BATCH_OVERHEAD;
import static org.apache.kafka.common.utils.internals.ByteUtils.sizeOfVarint;
import static org.apache.kafka.common.utils.internals.ByteUtils.sizeOfVarlong;
import static org.apache.kafka.common.utils.internals.ByteUtils.writeVarint;
import static org.apache.kafka.common.utils.internals.ByteUtils.writeVarlong;

import dev.reprise.api.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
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
  private static final byte[] ID_HEADER = KafkaSink.ID_HEADER.getBytes(UTF_8);
  private static final int FIRST_BYTES = 256;

  private final int keptBytes;
  private ByteBufferOutputStream out = new ByteBufferOutputStream(FIRST_BYTES);
  private int count;
  private long firstTimestamp;
  private long maxTimestamp;

  /** A buffer that has grown past {@code keptBytes} is not used again. */
  ProducerBatch(int keptBytes) {
    this.keptBytes = keptBytes;
    out.position(RECORD_BATCH_OVERHEAD);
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
  int add(byte[] id, Message message, long timestamp, int maxBytes) {
    if (count == 0) {
      firstTimestamp = maxTimestamp = timestamp;
    }
    int size = 1 + sizeOfVarlong(timestamp - firstTimestamp) + sizeOfVarint(count);
    size += sizeOf(message.key()) + sizeOf(message.value());
    size += sizeOfVarint(message.headers().size() + 1) + sizeOf(ID_HEADER) + sizeOf(id);
    for (int i = 0; i < message.headers().size(); i++) {
      Message.Header header = message.headers().get(i);
      size += sizeOf(header.name().getBytes(UTF_8)) + sizeOf(header.value());
    }
    int whole = sizeOfVarint(size) + size;
    if (count > 0 && out.position() + whole > maxBytes) {
      return 0;
    }
    if (out.remaining() < whole) {
      out.ensureRemaining(Math.max(whole, out.position()));
    }
    ByteBuffer buffer = out.buffer();
    writeVarint(size, buffer);
    buffer.put((byte) 0);
    writeVarlong(timestamp - firstTimestamp, buffer);
    writeVarint(count++, buffer);
    write(message.key(), buffer);
    write(message.value(), buffer);
    writeVarint(message.headers().size() + 1, buffer);
    for (int i = 0; i < message.headers().size(); i++) {
      write(message.headers().get(i).name().getBytes(UTF_8), buffer);
      write(message.headers().get(i).value(), buffer);
    }
    write(ID_HEADER, buffer);
    write(id, buffer);
    maxTimestamp = Math.max(maxTimestamp, timestamp);
    return whole;
  }

  private static int sizeOf(byte @Nullable [] bytes) {
    return bytes == null ? 1 : sizeOfVarint(bytes.length) + bytes.length;
  }

  private static void write(byte @Nullable [] bytes, ByteBuffer buffer) {
    writeVarint(bytes == null ? -1 : bytes.length, buffer);
    if (bytes != null) {
      buffer.put(bytes);
    }
  }

  /** Ends the batch and starts the next. The result is valid until a record is added. */
  MemoryRecords take(long producerId, short producerEpoch, int sequence, Compression compression)
      throws IOException {
    ByteBuffer bytes = out.buffer().duplicate().flip();
    if (compression.type() != CompressionType.NONE) {
      var packed = new ByteBufferOutputStream(bytes.limit());
      packed.position(RECORD_BATCH_OVERHEAD);
      try (var packer = compression.wrapForOutput(packed, RecordBatch.MAGIC_VALUE_V2)) {
        packer.write(
            bytes.array(),
            bytes.arrayOffset() + RECORD_BATCH_OVERHEAD,
            bytes.limit() - RECORD_BATCH_OVERHEAD);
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
    if (out.buffer().capacity() > keptBytes) {
      out = new ByteBufferOutputStream(FIRST_BYTES);
    }
    out.position(RECORD_BATCH_OVERHEAD);
    return MemoryRecords.readableRecords(bytes.position(0));
  }
}
