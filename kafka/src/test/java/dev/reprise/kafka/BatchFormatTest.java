package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Source;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Holds our reader and writer of record batches to Kafka's own reader. */
class BatchFormatTest {
  private record Placed(long offset, SimpleRecord record) {}

  @ParameterizedTest
  @CsvSource({"none,2", "gzip,2", "snappy,2", "lz4,2", "zstd,2", "none,1", "gzip,1", "gzip,0"})
  void aBatchIsReadAsKafkaReadsIt(String compression, byte magic) throws IOException {
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed * 7919L);
      var times = seed % 3 == 0 ? TimestampType.LOG_APPEND_TIME : TimestampType.CREATE_TIME;
      var builder =
          MemoryRecords.builder(
              ByteBuffer.allocate(64), magic, Compression.of(compression).build(), times, 5);
      for (long offset = 5, last = 6L + random.nextInt(200);
          offset < last;
          offset += 1 + random.nextInt(3)) {
        builder.appendWithOffset(offset, record(random, magic == 2));
      }
      MemoryRecords batches = builder.build();
      List<Placed> expected = new ArrayList<>();
      batches.records().forEach(it -> expected.add(new Placed(it.offset(), new SimpleRecord(it))));

      var budget = new DecompressionBudget(BufferSupplier.NO_CACHING);
      for (int i = 0; i < 1000; i++) {
        budget.addPartition();
      }
      while (seed % 2 == 0 && budget.tryKeepOpen()) {}
      var read = new Collected();
      int at = 0;
      for (RecordBatch batch : batches.batches()) {
        var each = new BatchRecords(batch, batches.buffer().slice(at, batch.sizeInBytes()), budget);
        at += batch.sizeInBytes();
        while (each.hasNext()) {
          if (each.next() % 5 != 0) {
            each.passTo(read);
          }
          if (random.nextInt(10) == 0) {
            each.pause();
          }
        }
        each.finish();
      }
      expected.removeIf(it -> it.offset % 5 == 0);
      assertThat(read.all).as("seed %s", seed).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "lz4"})
  void kafkaReadsWhatWasWritten(String compression) throws IOException {
    var random = new Random(1);
    var batch = new ProducerBatch(1 << 16);
    for (int round = 0; round < 50; round++) {
      List<SimpleRecord> expected = new ArrayList<>();
      while (true) {
        SimpleRecord next = record(random, true);
        byte[] id = ("id" + expected.size()).getBytes(UTF_8);
        List<Header> headers = new ArrayList<>(List.of(next.headers()));
        var own = headers.stream().map(it -> new Message.Header(it.key(), it.value())).toList();
        if (batch.add(ByteBuffer.wrap(id), next.timestamp(), next.key(), own, next.value(), 50_000)
            == 0) {
          break;
        }
        headers.add(new RecordHeader(KafkaSink.ID_HEADER, id));
        expected.add(
            new SimpleRecord(
                next.timestamp(), next.key(), next.value(), headers.toArray(Header[]::new)));
      }
      MemoryRecords written = batch.take(1, (short) 0, 0, Compression.of(compression).build());
      written.batches().forEach(RecordBatch::ensureValid);
      List<SimpleRecord> read = new ArrayList<>();
      for (Record it : written.records()) {
        assertThat(it.offset()).isEqualTo(read.size());
        read.add(new SimpleRecord(it));
      }
      assertThat(read).isNotEmpty().isEqualTo(expected);
    }
  }

  private static SimpleRecord record(Random random, boolean withHeaders) {
    var headers = new Header[withHeaders ? random.nextInt(3) : 0];
    Arrays.setAll(headers, i -> new RecordHeader("é".repeat(i), bytes(random)));
    return new SimpleRecord(random.nextLong(1L << 42), bytes(random), bytes(random), headers);
  }

  private static byte[] bytes(Random random) {
    var bytes = new byte[random.nextInt(1 << random.nextInt(18))];
    random.nextBytes(bytes);
    return random.nextInt(5) == 0 ? null : bytes;
  }

  private static final class Collected implements Source.Receiver {
    final List<Placed> all = new ArrayList<>();

    @Override
    public void message(long offset, Message message) {
      Header[] headers =
          message.headers().stream()
              .map(it -> new RecordHeader(it.name(), it.value()))
              .toArray(Header[]::new);
      all.add(
          new Placed(
              offset,
              new SimpleRecord(message.timestamp(), message.key(), message.value(), headers)));
    }

    @Override
    public void lines(byte[] array, int from, int to) {
      throw new AssertionError();
    }

    @Override
    public void context(byte[] context) {
      throw new AssertionError();
    }

    @Override
    public long recordsBefore() {
      return 0;
    }
  }
}
