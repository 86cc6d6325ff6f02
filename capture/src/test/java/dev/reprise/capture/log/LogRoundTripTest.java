package dev.reprise.capture.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.reprise.data.bytes.ByteWriter;
import dev.reprise.data.bytes.Bytes;
import dev.reprise.data.record.Keys;
import dev.reprise.data.record.Records;
import dev.reprise.state.KeyedState;
import dev.reprise.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Entries come back as they were, from the start of a log or from any restart. */
class LogRoundTripTest {
  private final ByteWriter log = new ByteWriter();
  private final LogEncoder encoder = new LogEncoder(log::write);

  private List<LogEntry> readFrom(int offset) throws IOException {
    var reader = new LogReader(new ByteArrayInputStream(log.array(), offset, log.size() - offset));
    List<LogEntry> entries = new ArrayList<>();
    for (LogEntry entry; (entry = reader.next()) != null; ) {
      entries.add(entry);
    }
    return entries;
  }

  private static long anyTime(Random random) {
    return switch (random.nextInt(8)) {
      case 0 -> Long.MIN_VALUE;
      case 1 -> Long.MAX_VALUE;
      case 2 -> random.nextLong();
      default -> 1_800_000_000_000L + random.nextInt(1000);
    };
  }

  private static Trace anyTrace(Random random) {
    var trace = new Trace.Builder();
    int routes = 1 << random.nextInt(16);
    int outputs = random.nextInt(7);
    boolean regular = random.nextBoolean();
    int bits = List.of(8, 8, 16, 64).get(random.nextInt(4));
    for (int events = random.nextInt(1 << random.nextInt(9)); events > 0; events--) {
      for (int left = regular ? outputs : random.nextInt(outputs + 1); left > 0; left--) {
        trace.output(random.nextInt(routes));
      }
      trace.end(new Fingerprint(random.nextLong() << (Long.SIZE - bits), bits));
    }
    return trace.build();
  }

  private static LogEntry.Timers anyTimers(Random random) {
    var fired = new ByteWriter();
    int longest = 1 + random.nextInt(1 << random.nextInt(9));
    byte[] key = {};
    long time = anyTime(random);
    for (int left = random.nextInt(1 << random.nextInt(8)); left > 0; left--) {
      key = new byte[random.nextInt(longest)];
      random.nextBytes(key);
      time = random.nextInt(20) == 0 ? anyTime(random) : time + random.nextInt(3);
      Records.begin(fired, key, 0, key.length, time);
    }
    return new LogEntry.Timers(
        random.nextInt(10) == 0 ? time + 1 : time,
        random.nextInt(10) == 0 ? Bytes.of(new byte[] {1}) : Bytes.of(key),
        Bytes.of(fired.toArray()));
  }

  @Test
  void anyCausesAndResults() throws IOException {
    for (int seed = 0; seed < 300; seed++) {
      var random = new Random(seed * 7919L);
      log.clear();
      encoder.restart();
      List<LogEntry> written = new ArrayList<>();
      int restartedAt = 0;
      int before = 0;
      for (int step = 0; step < 30; step++) {
        if (random.nextInt(10) == 0) {
          restartedAt = log.size();
          before = written.size();
          encoder.restart();
        }
        LogEntry.Cause cause =
            random.nextBoolean()
                ? anyTimers(random)
                : new LogEntry.Input(
                    random.nextInt(300), anyTime(random), anyTime(random), Bytes.EMPTY);
        var result = new LogEntry.Result(anyTime(random), anyTrace(random));
        encoder.append(cause, result);
        written.addAll(List.of(cause, result));
      }

      assertThat(readFrom(0)).as("seed %d", seed).isEqualTo(written);
      assertThat(readFrom(restartedAt)).isEqualTo(written.subList(before, written.size()));
    }
  }

  @Test
  void likeEventsTakeLittleMoreThanTheirFingerprintsAndTheirKeysDigits() {
    var random = new Random(1);
    var trace = new Trace.Builder();
    var fired = new ByteWriter();
    byte[] key = {};
    for (int event = 0; event < 1000; event++) {
      trace.output(random.nextInt(4)).end(new Fingerprint(random.nextLong() << 56, 8));
      key = "parcel-0000%06d".formatted(random.nextInt(1_000_000)).getBytes(UTF_8);
      Records.begin(fired, key, 0, key.length, event / 2);
    }

    encoder.append(new LogEntry.Result(0, trace.build()));
    assertThat(log.size()).isLessThan(1000 * (8 + 2) / 8 + 30);
    log.clear();
    encoder.append(new LogEntry.Timers(499, Bytes.of(key), Bytes.of(fired)));
    assertThat(log.size()).isLessThan(1000 * (6 * 4 + 2) / 8 + 70);
  }

  @Test
  void aTimerThatLeavesNothingTakesLittleMoreThanItsKey() throws IOException {
    var random = new Random(3);
    for (int keptInTen : List.of(0, 3, 10)) {
      var trace = new Trace.Builder();
      var fired = new ByteWriter();
      byte[] key = {};
      int kept = 0;
      for (int timer = 0; timer < 1003; timer++) {
        key = new UUID(random.nextLong(), random.nextLong()).toString().getBytes(UTF_8);
        Records.begin(fired, key, 0, key.length, 7);
        long valueHash = random.nextInt(10) < keptInTen ? 1L << random.nextInt(64) : 0;
        kept += Long.bitCount(valueHash);
        long keyHash = Keys.hash(key, 0, key.length);
        trace.end(new Fingerprint(StateHash.ofState(keyHash, valueHash, KeyedState.NO_WAKE), 64));
      }
      var timers = new LogEntry.Timers(7, Bytes.of(key), Bytes.of(fired));
      var result = new LogEntry.Result(7, trace.build());
      log.clear();
      encoder.restart();

      encoder.append(timers, result);

      assertThat(readFrom(0)).containsExactly(timers, result);
      assertThat(log.size()).isLessThan(1003 * 17 + kept * 8);
    }
  }

  @Test
  void aTasksOwnTimersComeBackWithKeysOfAnyOneLength() throws IOException {
    var random = new Random(4);
    var trace = new TraceWriter(1, header());
    encoder.takeTimersFrom(trace);
    for (int length = 0; length < 140; length++) {
      var key = new ByteWriter();
      int count = 1 + random.nextInt(40);
      for (int timer = 0; timer < count; timer++) {
        key.clear();
        random.ints(length, 0, 16).forEach(it -> key.writeByte(Character.forDigit(it, 16)));
        long hash = Keys.hash(key.array(), 0, length);
        trace.timer(key, hash, timer);
        trace.endEvent(trace.hashState(hash, random.nextInt(2), KeyedState.NO_WAKE));
      }
      var timers = new LogEntry.Timers(count - 1, Bytes.of(key), trace.fired());
      var result = new LogEntry.Result(7, trace.trace());
      var unaided = new ByteWriter();
      var other = new LogEncoder(unaided::write);
      other.restart();
      other.append(timers, result);
      log.clear();
      encoder.restart();

      encoder.append(timers, result);

      assertThat(readFrom(0)).as("length %d", length).containsExactly(timers, result);
      assertThat(log.toArray()).isEqualTo(unaided.toArray());
      trace.clear();
    }
  }

  private static LogHeader header() {
    var code = new StoredObject("none", 0, 0);
    return new LogHeader(
        "p",
        1,
        1,
        "o",
        0,
        code,
        Map.of(),
        0,
        0,
        List.of(),
        Set.of(),
        Map.of(),
        null,
        LogHeader.RULES);
  }

  @Test
  void aValuesHashDependsOnEachOfItsBitsAndOnNothingAroundIt() {
    var random = new Random(2);
    for (int length = 0; length < 70; length++) {
      byte[] roomy = new byte[length + 40];
      random.nextBytes(roomy);
      long hash = StateHash.ofValue(roomy, 3, 3 + length);
      byte[] exact = new Bytes(roomy, 3, 3 + length).toArray();
      assertThat(StateHash.ofValue(exact, 0, length)).isEqualTo(hash);

      // Flipping any two bits must not cancel out, nor may a zero at the end go unseen.
      List<Long> hashes = new ArrayList<>(List.of(hash));
      for (int first = 0; first < 8 * length && length % 8 == 1; first++) {
        for (int second = first; second < 8 * length; second++) {
          byte[] changed = exact.clone();
          Stream.of(first, second)
              .distinct()
              .forEach(it -> changed[it / 8] ^= (byte) (1 << (it % 8)));
          hashes.add(StateHash.ofValue(changed, 0, length));
        }
      }
      roomy[3 + length] = 0;
      hashes.add(StateHash.ofValue(roomy, 3, 4 + length));
      assertThat(hashes.stream().distinct().count()).isEqualTo(hashes.size());
    }
  }
}
