package dev.reprise.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.reprise.api.Message;
import dev.reprise.api.connect.Source;
import dev.reprise.api.connect.Source.Cursor;
import dev.reprise.fixtures.Fuzz;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.EpochEndOffset;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a reader makes of answers that no healthy broker gives. */
class PartitionReaderTest {
  private static final Uuid TOPIC = new Uuid(1, 2);
  private static final int CRC_AT = 17;
  private static final int CHECKED_FROM = 21;
  private static final List<String> VALUES = List.of("zero", "one", "two");

  @Test
  void aCursorKeepsTheLeaderEpochOfTheLastRecordThatWasPassedOn() throws IOException {
    var reading = new Reading(TOPIC, Cursor.START);
    assertThat(reading.reader.ask(1, 0).lastFetchedEpoch).isEmpty();
    reading.answer(batch(0, 4, "none"));
    reading.answer(batch(3, 7, "none"));
    assertThat(reading.reader.ask(1, 0).lastFetchedEpoch).contains(7);

    reading.reader.read(2, reading);
    Cursor cursor = reading.reader.cursor();
    assertThat(cursor.offset()).isEqualTo(2);
    assertThat(new Reading(TOPIC, cursor).reader.ask(1, 0).lastFetchedEpoch).contains(4);
    assertThat(new Reading(Uuid.ZERO_UUID, cursor).reader.ask(1, 0).lastFetchedEpoch).isEmpty();
  }

  @Test
  void onlyAConfirmedLeaderIsBelievedAboutThePartitionsEnd() throws IOException {
    var reading = new Reading(TOPIC, new Cursor(3, ""));
    var beyond = new PartitionData().setErrorCode(Errors.OFFSET_OUT_OF_RANGE.code());
    assertThat(reading.ask(false).currentLeaderEpoch).contains(9);
    reading.answer(beyond, 0);
    reading.ask(false);
    reading.answer(endingAt(3, 3), 0);
    assertThat(reading.status()).isEqualTo(Source.Status.WAITING);
    reading.ask(true);
    reading.answer(endingAt(3, 3), 0);
    assertThat(reading.status()).isEqualTo(Source.Status.CAUGHT_UP);
  }

  @Test
  void aLongFetchWaitDoesNotKeepAPartitionFromBeingCaughtUp() throws IOException {
    var reading = new Reading(TOPIC, Cursor.START);
    reading.ask(true);
    reading.reader.ask(1, 5_000);
    reading.answer(endingAt(0, 0), 9);
    assertThat(reading.status()).isEqualTo(Source.Status.CAUGHT_UP);
    reading.answer(endingAt(0, 0), 14);
    assertThat(reading.status()).isEqualTo(Source.Status.WAITING);
  }

  @Test
  void whatLayBehindAnOpenTransactionAtTheStartIsStillToBeRead() throws IOException {
    var reading = new Reading(TOPIC, Cursor.START);
    reading.ask(true);
    reading.answer(endingAt(0, 5), 0);
    assertThat(reading.reader.backlog()).hasValue(5);
    reading.ask(true);
    reading.answer(endingAt(0, 9), 0);
    assertThat(reading.reader.backlog()).hasValue(5);
  }

  @Test
  void aPartitionThatHasWaitedLongSaysWhy() throws IOException {
    var reading = new Reading(TOPIC, Cursor.START);
    long now = System.nanoTime() + 2_000_000_000L;
    reading.reader.read(1, reading, now);
    assertThat(reading.reader.holdUp(now)).isEmpty();
    now += 40_000_000_000L;
    reading.reader.read(1, reading, now);
    assertThat(reading.reader.holdUp(now).orElseThrow()).contains("topic-0", "no leader");
    reading.ask(true);
    reading.reader.answered(endingAt(0, 5), READ_COMMITTED, now, now);
    assertThat(reading.reader.holdUp(now).orElseThrow()).contains("transaction", "offset 0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEpochThatTheLogLacksIsALossOnlyIfAnotherBatchIsInItsPlace(boolean compacted)
      throws IOException {
    var reading = new Reading(TOPIC, new Cursor(3, TOPIC + " 4"));
    reading.ask(true);
    var older = new EpochEndOffset().setEpoch(2).setEndOffset(5);
    reading.answer(new PartitionData().setDivergingEpoch(older), 0);
    assertThat(reading.ask(true).fetchOffset).isEqualTo(2);
    if (compacted) {
      reading.answer(batch(5, 7, "none"));
      assertThat(reading.ask(true).fetchOffset).isEqualTo(3);
    } else {
      assertThatThrownBy(() -> reading.answer(batch(2, 2, "none"))).hasMessage("cut at 2");
    }
  }

  private static PartitionData endingAt(long stable, long end) {
    return new PartitionData()
        .setLastStableOffset(stable)
        .setHighWatermark(end)
        .setRecords(MemoryRecords.EMPTY);
  }

  @Test
  void aBrokersCorruptLogIsReportedAndNotRetriedInSilence() {
    var corrupt = new PartitionData().setErrorCode(Errors.CORRUPT_MESSAGE.code());
    var reader = new Reading(TOPIC, Cursor.START).reader;
    assertThatThrownBy(() -> reader.answered(corrupt, READ_COMMITTED, 0, 0))
        .hasMessage("reading topic-0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"none", "gzip", "snappy", "lz4", "zstd"})
  void aDamagedBatchIsRefusedOrGivesItsOwnRecords(String compression) {
    byte[] sound = batch(0, 4, compression);
    Fuzz.run(200, fuzz -> assertThat(readUntilRefused(fuzz.damage(sound))).isSubsetOf(VALUES));
  }

  @Test
  void aForgedBatchIsReadOrRefused() {
    byte[] sound = batch(0, 4, "none");
    Fuzz.run(
        500,
        fuzz -> {
          byte[] forged = fuzz.damage(sound);
          if (forged.length > CHECKED_FROM) {
            var crc = new CRC32C();
            crc.update(forged, CHECKED_FROM, forged.length - CHECKED_FROM);
            ByteBuffer.wrap(forged)
                .putInt(Long.BYTES, forged.length - Long.BYTES - Integer.BYTES)
                .putInt(CRC_AT, (int) crc.getValue());
          }
          assertThat(readUntilRefused(forged)).hasSizeLessThanOrEqualTo(VALUES.size());
        });
  }

  /** Counts the buffers that decompressors have taken and not given back. */
  private static final class CountedBuffers extends BufferSupplier {
    int taken;

    @Override
    public ByteBuffer get(int capacity) {
      taken++;
      return ByteBuffer.allocate(capacity);
    }

    @Override
    public void release(ByteBuffer buffer) {
      taken--;
    }

    @Override
    public void close() {}
  }

  @Test
  void manyHalfReadBatchesKeepFewDecompressorsAndGiveEachRecordOnce() throws IOException {
    List<String> values = IntStream.range(0, 3_000).mapToObj(String::valueOf).toList();
    var records =
        values.stream()
            .map(it -> new SimpleRecord(it.getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    byte[] batch =
        Utils.toArray(MemoryRecords.withRecords(Compression.lz4().build(), records).buffer());
    var buffers = new CountedBuffers();
    var shared = new DecompressionBudget(buffers);
    List<Reading> unread =
        new ArrayList<>(
            Stream.generate(() -> new Reading(TOPIC, Cursor.START, shared)).limit(100).toList());
    for (Reading each : unread) {
      each.answer(batch);
    }
    var random = new Random(1);
    while (!unread.isEmpty()) {
      Reading next = unread.get(random.nextInt(unread.size()));
      next.reader.read(1 + random.nextInt(500), next);
      assertThat(buffers.taken)
          .as("two decompressors, each with a block and a read buffer")
          .isLessThanOrEqualTo(4);
      if (next.reader.cursor().offset() == values.size()) {
        assertThat(next.values).isEqualTo(values);
        unread.remove(next);
      }
    }
    assertThat(buffers.taken).isZero();
  }

  private static List<String> readUntilRefused(byte[] batch) throws IOException {
    var reading = new Reading(TOPIC, Cursor.START);
    try {
      reading.answer(batch);
      reading.reader.read(Integer.MAX_VALUE, reading);
    } catch (KafkaException | IllegalArgumentException refusal) {
      assertThat(refusal.getMessage()).isNotBlank();
    }
    return reading.values;
  }

  private static byte[] batch(long offset, int leaderEpoch, String compression) {
    SimpleRecord[] records =
        IntStream.range(0, VALUES.size())
            .mapToObj(i -> new SimpleRecord(i, new byte[] {1}, VALUES.get(i).getBytes(UTF_8)))
            .toArray(SimpleRecord[]::new);
    return Utils.toArray(
        MemoryRecords.withRecords(offset, Compression.of(compression).build(), leaderEpoch, records)
            .buffer());
  }

  private static final class Reading implements PartitionReader.Owner, Source.Receiver {
    final List<String> values = new ArrayList<>();
    final PartitionReader reader;
    private final DecompressionBudget decompression;
    private final long now = System.nanoTime();

    Reading(Uuid topic, Cursor from) {
      this(topic, from, new DecompressionBudget(BufferSupplier.NO_CACHING));
    }

    Reading(Uuid topic, Cursor from, DecompressionBudget decompression) {
      this.decompression = decompression;
      var partition = new TopicPartition("topic", 0);
      reader =
          new PartitionReader(this, new FetchBuffer(1024), partition, topic, from, Long.MAX_VALUE);
    }

    FetchRequest.PartitionData ask(boolean confirmed) {
      reader.leader = new LeaderViews.Leader(new Node(1, "broker", 1), 9, confirmed);
      return reader.ask(1, 0);
    }

    void answer(PartitionData answer, long secondsAgo) throws IOException {
      reader.answered(answer, READ_COMMITTED, now - secondsAgo * 1_000_000_000L, now);
    }

    Source.Status status() throws IOException {
      return reader.read(1, this, now);
    }

    void answer(byte[] batches) throws IOException {
      var records = MemoryRecords.readableRecords(ByteBuffer.wrap(batches));
      reader.answered(new PartitionData().setRecords(records), READ_COMMITTED, 0, 0);
    }

    @Override
    public void message(long offset, Message message) {
      byte[] value = message.value();
      values.add(value == null ? "tombstone" : new String(value, UTF_8));
    }

    @Override
    public DecompressionBudget decompression() {
      return decompression;
    }

    @Override
    public void poll(boolean wait, long now) {}

    @Override
    public long afterLoss(TopicPartition partition, long offset) {
      throw new AssertionError();
    }

    @Override
    public void afterTruncation(TopicPartition partition, long cutAt, long offset) {
      throw new AssertionError("cut at " + cutAt);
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
      return values.size();
    }
  }
}
